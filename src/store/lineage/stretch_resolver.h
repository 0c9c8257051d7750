// Gives the readers of one snapshot the resolved copy of each span in an era's doubted stretch.
// Immutable, and every call blocks.
#pragma once

#include "store/lineage/doubt.h"
#include "store/lineage/resolved_spans.h"

namespace weir::storage {

struct StretchResolver {
  // As Stretch::resolve.
  Result<Stored> resolve(const Stored& span, Position limit, const Progress& progress) const;
  // Resolves each file of the stretch, and removes the copies of all other spans.
  void resolve_files() const;

  uint64_t key_of(const Stored& span, Position limit) const;

  SnapshotParts parts;  // as `find_doubt` left them
  Doubt doubt;
  uint64_t stages = 0;  // changes whenever `expired` may, in this doubt or an earlier one
  std::shared_ptr<ResolvedSpans> copies;
};

}  // namespace weir::storage

// Gives the readers of one snapshot the resolved copy of each span in an era's stretch.
// Immutable, and every call blocks.
#pragma once

#include "compat/store/doubt.h"
#include "store/lineage/resolved_spans.h"
#include "store/lineage/seam.h"

namespace weir::storage {

struct StretchResolver {
  // As Stretch::resolve.
  Result<Stored> resolve(const Stored& span, Position limit, const Progress& progress) const;
  // Resolves each file of the stretch, and removes the copies of all other spans.
  void resolve_files() const;

  // As those of Stretch, and only for a seam.
  Result<SeamPlace> locate(const Progress& progress) const {
    return seam->locate(parts, doubt, progress);
  }
  Result<Stretch::Expired> expired(const Progress& progress) const;

  // Where the last span that needs a copy may begin, at the latest.
  Result<Position> end(const Progress& progress) const;
  Result<RowJudge> judge_for(const Stored& span, Position limit, const Progress& progress) const;
  uint64_t key_of(const Stored& span, Position limit) const;

  SnapshotParts parts;  // as `find_seam` or `find_doubt` left them
  Doubt doubt;
  uint64_t stages = 0;  // changes whenever `expired` may, in this doubt or an earlier one
  std::shared_ptr<ResolvedSpans> copies;
  std::shared_ptr<SeamFinder> seam;  // null for a break without one
};

}  // namespace weir::storage

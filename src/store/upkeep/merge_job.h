// One merge of adjacent spans: a seal, a bundle, a compaction or a thinning.
#pragma once

#include <functional>

#include "store/common/catalog.h"
#include "store/disk/segment_folder.h"
#include "store/read/make_rollup.h"

namespace weir::storage {

struct MergedDraft {
  Draft draft;
  uint64_t fingerprint = 0;
};

struct MergeJob {
  // Blocks. A file is read back, decoded and compared with the inputs before it gets its name,
  // since from then on a restart removes them. If it differs, the error is `refused`.
  Result<Stored> perform(SegmentFolder& folder, const Catalog& catalog, const IdMap& ids) const;
  // The same for a file, but stops short of naming it. The caller publishes or discards it.
  Result<MergedDraft> make_draft(SegmentFolder& folder, const Catalog& catalog,
                                 const IdMap& ids) const;
  Range range() const { return {inputs.front().range().after, inputs.back().range().last}; }

  std::vector<Stored> inputs;
  SpanKind kind = SpanKind::sealed;  // a live merger is a bundle, and stays in memory
  uint64_t thinned = 0;              // for the new file's SpanFileName
  // For thinning: the series to leave out.
  std::function<bool(const SeriesView&)> expired;
  int64_t ahead_after_ns = std::numeric_limits<int64_t>::max();  // as in MergeOptions
  std::function<bool(const SeriesView&)> keeps_rollups;          // of those series; may be null
  Surroundings around;                                           // for those rollups
};

}  // namespace weir::storage

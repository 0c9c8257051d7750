// Which series a retention rule has taken out of a span, as the span itself shows.
//
// A rule takes out all of a series' rows, and leaves its name. Release 0.1.0 left the name only in
// the span that registered the series.
#pragma once

#include <set>
#include <vector>

#include "span/span.h"

namespace weir {

// Of series that a span names.
struct ThinnedSeries {
  std::vector<NamedSeries> kept;  // these have rows
  std::vector<NamedSeries> lost;
  std::vector<NamedSeries> doubted;  // no rows, but these may be named only for a deletion's sake
};

// For the series that `asked` picks. Reads the blocks that may have one of them.
Result<ThinnedSeries> thinned_series(const SpanPtr& span,
                                     absl::FunctionRef<bool(const NamedSeries&)> asked);

// Finds the series that a run of thinned spans has lost. They are thinned oldest first, so the
// first that names a series tells for all the rest. It goes by names: each lineage has ids of its
// own.
class LostSeries {
 public:
  // For each span in order. Only the series that `asked` picks count.
  Status look_at(const SpanPtr& span, absl::FunctionRef<bool(const SeriesName&)> asked);

  const std::set<SeriesName>& lost() const { return lost_; }
  // As in ThinnedSeries, of the last span.
  const std::vector<NamedSeries>& doubted() const { return doubted_; }
  size_t decided_count() const { return lost_.size() + kept_.size(); }

 private:
  std::set<SeriesName> lost_;
  std::set<SeriesName> kept_;
  std::vector<NamedSeries> doubted_;
};

}  // namespace weir

// The summaries of one series in one rollup, and their bytes (docs/internals/formats/rollup.md).
#pragma once

#include "base/status.h"
#include "store/rollup/summary.h"

namespace weir::storage {

struct Track {
  // They stand for all the series' samples, in time order. The first PollingPeriod::kGaps are
  // single ones, since only the samples before them tell how long those last.
  std::vector<Summary> summaries;
  // As PollingPeriod::last_times_ns. Empty if all samples are single.
  std::vector<int64_t> last_times_ns;

  bool operator==(const Track&) const = default;
};

// These take summaries in any order.
std::string encode_track(Track track);
Result<Track> decode_track(std::string_view bytes);

// Stands for one or more consecutive summaries.
Summary hole_for(std::span<const Summary> summaries);

}  // namespace weir::storage

// For tests, simulations and benchmarks. A query always says what it wants.
#pragma once

#include <numeric>

#include "store/read/snapshot.h"

namespace weir {

inline Selection everything(const Snapshot& snapshot) {
  Selection all{.series = std::vector<SeriesId>(snapshot.series_count())};
  std::iota(all.series.begin(), all.series.end(), 0);
  return all;
}

}  // namespace weir

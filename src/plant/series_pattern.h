#pragma once

#include <string>
#include <vector>

#include "store/common/catalog.h"

namespace weir {

// The series that a delete is about.
struct SeriesPattern {
  std::string db;
  std::string key;    // series of this measurement that have at least these tags
  std::string field;  // empty for all
};

// Those of the series from `first` up to `end` that match, in order.
std::vector<SeriesId> matching_series(const SeriesPattern& pattern, const Catalog& catalog,
                                      SeriesId first, SeriesId end);

}  // namespace weir

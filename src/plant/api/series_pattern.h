#pragma once

#include <vector>

#include "span/delete_pattern.h"
#include "store/common/catalog.h"

namespace weir {

// Those of the series from `first` up to `end` that match, in order.
std::vector<SeriesId> matching_series(const SeriesPattern& pattern, const Catalog& catalog,
                                      SeriesId first, SeriesId end);

}  // namespace weir

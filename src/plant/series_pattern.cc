#include "plant/series_pattern.h"

#include <algorithm>

#include "span/series_key.h"

namespace weir {

std::vector<SeriesId> matching_series(const SeriesPattern& pattern, const Catalog& catalog,
                                      SeriesId first, SeriesId end) {
  const KeyParts wanted = split_key(pattern.key);
  std::vector<SeriesId> series;
  for (SeriesId id = first; id < end; ++id) {
    const SeriesView name = catalog.name(id);
    if (name.db != pattern.db || (!pattern.field.empty() && name.field != pattern.field)) continue;
    const KeyParts key = split_key(name.key);
    const auto has = [&](const Tag& tag) { return std::ranges::count(key.tags, tag) > 0; };
    if (key.measurement == wanted.measurement && std::ranges::all_of(wanted.tags, has)) {
      series.push_back(id);
    }
  }
  return series;
}

}  // namespace weir

#include "plant/api/series_pattern.h"

namespace weir {

std::vector<SeriesId> matching_series(const SeriesPattern& pattern, const Catalog& catalog,
                                      SeriesId first, SeriesId end) {
  const KeyParts wanted = split_key(pattern.key);
  std::vector<SeriesId> series;
  for (SeriesId id = first; id < end; ++id) {
    const SeriesView name = catalog.name(id);
    if (pattern.admits(name.db, name.field) && includes(split_key(name.key), wanted)) {
      series.push_back(id);
    }
  }
  return series;
}

}  // namespace weir

// After a lineage break each replica numbers the series in its own way. A scan that moves to
// another replica keeps the worker's numbers, and sends their names along.
#pragma once

#include <functional>

#include "base/bytes.h"
#include "query/page.h"
#include "store/common/catalog.h"

namespace weir {

// The ids of one catalog, and the names of those that a scan selects.
struct Numbering {
  uint64_t catalog_id = 0;
  std::function<SeriesView(SeriesId)> name;
};

// Its db, key and field, each after its length.
void append_name(std::string& bytes, const SeriesView& name);

using ScanOwnSeries = std::function<Status(std::vector<SeriesId>, PageSink&)>;

// Has `scan` read the series that `names` has for the ids in `series`, and gives `sink` their rows
// under those ids and in their order. A name that the catalog lacks has no rows.
Status scan_by_name(const Catalog& catalog, const std::vector<SeriesId>& series,
                    std::string_view names, const ScanOwnSeries& scan, PageSink& sink);

}  // namespace weir

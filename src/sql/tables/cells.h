#pragma once

#include "sql/tables/scan_use.h"

namespace weir {

// Shows rows [begin, begin + count) of `page` in `out`. The column must not be a name.
void show_cells(const Page& page, size_t begin, size_t count, const ScanColumn& column,
                duckdb::Vector& out);

}  // namespace weir

// Mends DuckDB's aggregates. A sum or mean of finite doubles fails rather than give an infinity,
// and a median of decimals keeps the digits that lie between two of them.
#pragma once

#include <duckdb.hpp>

namespace weir {

void mend_aggregates(duckdb::DatabaseInstance& database);

}  // namespace weir

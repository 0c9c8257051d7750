#pragma once

#include <duckdb.hpp>

namespace weir {

// Before DuckDB's optimizer: folds each projection that only picks columns of a scan, as the views
// do, into that scan. DuckDB moves no condition that might fail (a cast, `%`, a regular expression)
// through a projection, so the scan would never be offered those.
void fold_views_into_scans(duckdb::LogicalOperator& plan);

}  // namespace weir

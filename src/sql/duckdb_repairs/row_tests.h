// Mends `(a, b) IN (SELECT ...)`. DuckDB keeps one flag for all NULLs of the subquery, so that one
// of them makes the test NULL for every row without a match, and NOT IN then gives no row.
//
// The test is now false if the subquery has no such row, true if it has, and NULL if it has but the
// row holds a NULL. To PostgreSQL, a NULL can also make it NULL where this gives false. So with
// `refuses_nulls`, one is an error, unless the test only decides whether a row passes.
#pragma once

#include <duckdb.hpp>

namespace weir {

void mend_row_tests(duckdb::LogicalOperator& plan, bool refuses_nulls);

}  // namespace weir

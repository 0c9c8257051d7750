// Mends what DuckDB's binder makes of comparisons, set operations and the casts that it adds.
//
// - It casts one operand to the type of the other, even if that rounds it, or makes text of a time:
//   `tags['kv'] = 10` would hold for '10.4', and `(key, time) = ($1, $2)` for no row.
// - It binds some casts apart from the session, which then take each local time for one in UTC.
//
// It also applies row_tests.h and set_operations.h.
#pragma once

#include <duckdb.hpp>

namespace weir {

// Whether its text orders and compares otherwise than it does itself.
bool suffers_as_text(const duckdb::LogicalType& type);

// Of a bound plan. Throws for what it cannot mend. A second call changes nothing.
void mend_comparisons(duckdb::ClientContext& context, duckdb::LogicalOperator& plan);
// That for each plan.
void add_comparison_rules(duckdb::DBConfig& config);

}  // namespace weir

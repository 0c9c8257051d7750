// Mends what DuckDB's binder makes of comparisons, set operations and the casts that it adds.
//
// - It casts one operand to the type of the other, even if that rounds it, or makes text of a time:
//   `tags['kv'] = 10` would hold for '10.4', and `(key, time) = ($1, $2)` for no row.
// - It binds some casts apart from the session, which then take each local time for one in UTC.
// - `(a, b) NOT IN (SELECT ...)` would hold for no row once the subquery has a NULL anywhere.
#pragma once

#include <duckdb.hpp>

namespace weir {

// Of a bound plan. Throws for what it cannot mend. A second call changes nothing.
void mend_comparisons(duckdb::ClientContext& context, duckdb::LogicalOperator& plan);
// That for each plan.
void add_comparison_rules(duckdb::DBConfig& config);

}  // namespace weir

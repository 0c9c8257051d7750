// Respells the parsed forms that mean something else in PostgreSQL, with the functions of
// postgresql.h, or refuses them.
#pragma once

#include <duckdb.hpp>

namespace weir {

// Once for each expression, after its operands.
void rewrite_as_postgresql(duckdb::unique_ptr<duckdb::ParsedExpression>& expression,
                           bool in_select_list);
// In the query's own ORDER BY, NULL is the greatest value.
void order_nulls_as_postgresql(duckdb::QueryNode& query);

}  // namespace weir

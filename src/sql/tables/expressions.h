// Looks into DuckDB's bound expressions.
#pragma once

#include <duckdb.hpp>
#include <optional>
#include <set>

namespace weir {

using ExpressionPtr = duckdb::unique_ptr<duckdb::Expression>;

// Rewrites an expression over a scan's output into one over its table, whose columns are then
// BoundReferenceExpressions. Null if it uses anything else, or is volatile.
ExpressionPtr over_table(const duckdb::Expression& expression, const duckdb::LogicalGet& get);

// The table's column, if that is all there is to `expression`.
std::optional<size_t> column_of(const duckdb::Expression& expression);
// Null unless `expression` is a constant other than NULL.
const duckdb::Value* constant_of(const duckdb::Expression& expression);
// Nothing if `expression` needs a row, is volatile, fails or is NULL.
std::optional<duckdb::Value> value_of(duckdb::ClientContext& context,
                                      const duckdb::Expression& expression);
// The table's columns that `expression` uses.
std::set<size_t> columns_in(const duckdb::Expression& expression);

}  // namespace weir

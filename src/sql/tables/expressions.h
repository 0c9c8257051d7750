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
// Null unless `expression` is a call, or a cast.
const duckdb::BoundFunctionExpression* call_of(const duckdb::Expression& expression);
const duckdb::Expression* operand_of_cast(const duckdb::Expression& expression);
// The table's columns that `expression` uses.
std::set<size_t> columns_in(const duckdb::Expression& expression);

using ExpressionVisitor = std::function<void(const duckdb::Expression&)>;
// Shows the children of `expression`, and the body of a lambda that it takes.
void visit_operands(const duckdb::Expression& expression, const ExpressionVisitor& visit);
// Shows every expression of a plan, each after its operands. `visit` may replace those.
void visit_all(duckdb::LogicalOperator& plan,
               const std::function<void(duckdb::Expression&)>& visit);
// Shows the outermost expressions of each operator.
void visit_expressions(duckdb::LogicalOperator& plan, const ExpressionVisitor& visit);

}  // namespace weir

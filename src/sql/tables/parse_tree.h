// Walks a statement as DuckDB has parsed it.
#pragma once

#include <duckdb.hpp>
#include <duckdb/parser/query_node/select_node.hpp>
#include <duckdb/parser/tableref/table_function_ref.hpp>

namespace weir {

// Of a SELECT, or of an EXPLAIN of one.
duckdb::QueryNode& query_of(duckdb::SQLStatement& statement);

// Such as COLUMNS(*), which stands for several expressions.
bool has_star(const duckdb::ParsedExpression& expression);

// A column without a name is named by its expression. This names those so for good in which `test`
// finds a part, which the caller may then change.
void keep_names(duckdb::QueryNode& query,
                const std::function<bool(const duckdb::ParsedExpression&)>& test);

// Shows each SELECT and each call of a table function once, those of subqueries too.
void visit_parse_tree(duckdb::QueryNode& query,
                      const std::function<void(duckdb::SelectNode&)>& on_select,
                      const std::function<void(duckdb::TableFunctionRef&)>& on_table_function);

// Shows each expression, perhaps twice, and before its operands. `visit` may replace it.
void visit_parsed_expressions(
    duckdb::QueryNode& query,
    const std::function<void(duckdb::unique_ptr<duckdb::ParsedExpression>&)>& visit);

}  // namespace weir

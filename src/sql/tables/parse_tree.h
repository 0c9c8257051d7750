// Walks a statement as DuckDB has parsed it.
#pragma once

#include <duckdb.hpp>
#include <duckdb/parser/query_node/select_node.hpp>
#include <duckdb/parser/tableref/table_function_ref.hpp>

namespace weir {

// Of a SELECT, or of an EXPLAIN of one.
duckdb::QueryNode& query_of(duckdb::SQLStatement& statement);

// Shows each SELECT and each call of a table function once, those of subqueries too.
void visit_parse_tree(duckdb::QueryNode& query,
                      const std::function<void(duckdb::SelectNode&)>& on_select,
                      const std::function<void(duckdb::TableFunctionRef&)>& on_table_function);

// Shows each expression, perhaps twice, and before its operands. `visit` may replace it.
void visit_parsed_expressions(
    duckdb::QueryNode& query,
    const std::function<void(duckdb::unique_ptr<duckdb::ParsedExpression>&)>& visit);

}  // namespace weir

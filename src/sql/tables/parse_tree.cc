#include "sql/tables/parse_tree.h"

#include <duckdb/parser/expression/subquery_expression.hpp>
#include <duckdb/parser/parsed_expression_iterator.hpp>
#include <duckdb/parser/query_node/list.hpp>
#include <duckdb/parser/statement/explain_statement.hpp>
#include <duckdb/parser/tableref/list.hpp>
#include <set>

namespace weir {
namespace {

using namespace duckdb;

// DuckDB's iterator goes through every query but those in expressions, DESCRIBE, SUMMARIZE and
// the ON of a PIVOT, and shows only their expressions and tables. A query with a WITH clause may
// hold another's parts again, hence the sets.
struct Parts {
  std::set<SelectNode*> selects;
  std::set<TableFunctionRef*> table_functions;
  std::function<void(unique_ptr<ParsedExpression>&)> on_expression = [](auto&) {};

  void add(QueryNode& query) {
    add_selects(query);
    ParsedExpressionIterator::EnumerateQueryNodeChildren(
        query, [this](unique_ptr<ParsedExpression>& expression) { add(expression); },
        [this](TableRef& table) { add(table); });
  }

  void add(unique_ptr<ParsedExpression>& expression) {
    on_expression(expression);
    if (expression->GetExpressionClass() == ExpressionClass::SUBQUERY) {
      add(*expression->Cast<SubqueryExpression>().subquery->node);
    }
    ParsedExpressionIterator::EnumerateChildren(
        *expression, [this](unique_ptr<ParsedExpression>& child) { add(child); });
  }

  void add(TableRef& table) {
    if (table.type == TableReferenceType::TABLE_FUNCTION) {
      table_functions.insert(&table.Cast<TableFunctionRef>());
    } else if (table.type == TableReferenceType::SUBQUERY) {
      add_selects(*table.Cast<SubqueryRef>().subquery->node);
    } else if (table.type == TableReferenceType::SHOW_REF && table.Cast<ShowRef>().query) {
      add(*table.Cast<ShowRef>().query);
    } else if (table.type == TableReferenceType::PIVOT) {
      for (PivotColumn& pivot : table.Cast<PivotRef>().pivots) add(pivot);
    }
  }

  void add(PivotColumn& pivot) {
    for (unique_ptr<ParsedExpression>& expression : pivot.pivot_expressions) add(expression);
    for (PivotColumnEntry& entry : pivot.entries) {
      if (entry.expr) add(entry.expr);
    }
    if (pivot.subquery) add(*pivot.subquery);
  }

  void add_selects(QueryNode& query) {
    for (auto& [name, definition] : query.cte_map.map) add_selects(*definition->query->node);
    if (query.type == QueryNodeType::SELECT_NODE) {
      selects.insert(&query.Cast<SelectNode>());
    } else if (query.type == QueryNodeType::CTE_NODE) {
      add_selects(*query.Cast<CTENode>().query);
      add_selects(*query.Cast<CTENode>().child);
    } else if (query.type == QueryNodeType::RECURSIVE_CTE_NODE) {
      add_selects(*query.Cast<RecursiveCTENode>().left);
      add_selects(*query.Cast<RecursiveCTENode>().right);
    } else if (query.type == QueryNodeType::SET_OPERATION_NODE) {
      add_selects(*query.Cast<SetOperationNode>().left);
      add_selects(*query.Cast<SetOperationNode>().right);
    }
  }
};

}  // namespace

QueryNode& query_of(SQLStatement& statement) {
  if (statement.type == StatementType::EXPLAIN_STATEMENT) {
    return query_of(*statement.Cast<ExplainStatement>().stmt);
  }
  return *statement.Cast<SelectStatement>().node;
}

bool has_star(const ParsedExpression& expression) {
  bool found = expression.GetExpressionClass() == ExpressionClass::STAR;
  ParsedExpressionIterator::EnumerateChildren(
      expression, [&](const ParsedExpression& child) { found = found || has_star(child); });
  return found;
}

void keep_names(QueryNode& query, const std::function<bool(const ParsedExpression&)>& test) {
  // An item's name spells out those of its subqueries, so none is set until all are known.
  std::vector<std::pair<ParsedExpression*, std::string>> names;
  const auto name_items = [&](SelectNode& select) {
    for (unique_ptr<ParsedExpression>& item : select.select_list) {
      if (!item->GetAlias().empty() || has_star(*item)) continue;
      bool found = false;
      Parts{.on_expression = [&](const auto& part) { found = found || test(*part); }}.add(item);
      if (found) names.emplace_back(item.get(), item->ToString());
    }
  };
  visit_parse_tree(query, name_items, [](TableFunctionRef&) {});
  for (auto& [item, name] : names) item->SetAlias(std::move(name));
}

void visit_parse_tree(QueryNode& query, const std::function<void(SelectNode&)>& on_select,
                      const std::function<void(TableFunctionRef&)>& on_table_function) {
  Parts parts;
  parts.add(query);
  for (SelectNode* select : parts.selects) on_select(*select);
  for (TableFunctionRef* table : parts.table_functions) on_table_function(*table);
}

void visit_parsed_expressions(QueryNode& query,
                              const std::function<void(unique_ptr<ParsedExpression>&)>& visit) {
  Parts{.on_expression = visit}.add(query);
}

}  // namespace weir

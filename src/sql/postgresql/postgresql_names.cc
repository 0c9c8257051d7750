#include "sql/postgresql/postgresql_names.h"

#include <duckdb/parser/expression/list.hpp>
#include <duckdb/parser/parsed_expression_iterator.hpp>
#include <duckdb/parser/query_node/list.hpp>
#include <duckdb/parser/tableref/list.hpp>
#include <span>

#include "sql/postgresql/postgresql_forms.h"
#include "sql/postgresql/postgresql_scopes.h"
#include "sql/tables/parse_tree.h"

namespace weir {
namespace {

using namespace duckdb;
using Parsed = unique_ptr<ParsedExpression>;
using Column = Scope::Column;

// `order` and `group` are for a name that is a whole key. DuckDB `prefers_items` of the select list
// to columns in HAVING, and in a key with COLLATE.
enum class Clause : uint8_t { item, order, group, prefers_items, other };

struct Outputs {
  struct Output {
    std::string name;
    std::optional<Column> column;  // if that is all that it is
    const Parsed* item = nullptr;  // null for a part of a star
  };

  // As DuckDB looks for one.
  std::optional<size_t> last(const std::string& name, Spelling spelling) const {
    for (size_t index = all.size(); index-- > 0;) {
      if (is_named(all[index].name, name, spelling)) return index;
    }
    return {};
  }

  std::vector<Output> all;
  bool is_open = false;
};

[[noreturn]] void refuse(const ParsedExpression& name) {
  throw BinderException(name, "\"%s\" could mean more than one column: give them other names",
                        name.GetName());
}

std::optional<Column> find(const Scope& scope, const ColumnRefExpression& name, Spelling spelling) {
  const std::vector<std::string>& parts = name.column_names;
  if (parts.size() == 1) return scope.find_column(parts[0], spelling);
  const Relation* table = parts.size() == 2 ? scope.find_table(parts[0], spelling) : nullptr;
  for (size_t index = 0; table != nullptr && index < table->columns.size(); ++index) {
    if (is_named(table->columns[index], parts[1], spelling)) return Column{nullptr, table, index};
  }
  return {};
}

bool is_same(const std::optional<Column>& one, const std::optional<Column>& other) {
  return one && other && one->table == other->table && one->index == other->index;
}

// Puts the column's table before its name.
void qualify(const Scope& scope, ColumnRefExpression& name, const Column& column) {
  if (name.IsQualified() || column.scope->merged.contains(name.GetColumnName())) refuse(name);
  name.column_names.insert(name.column_names.begin(), column.table->name);
  if (!is_same(find(scope, name, Spelling::any_case), column)) refuse(name);
}

// False if no output has the name. With `by_place`, DuckDB would otherwise take a column.
bool bind_to_output(const Outputs& outputs, Parsed& key, bool by_place) {
  const std::string& name = key->Cast<ColumnRefExpression>().GetColumnName();
  const std::optional<size_t> place = outputs.last(name, Spelling::exact);
  if (!place) return false;
  const auto& [unused, column, item] = outputs.all[*place];
  for (const Outputs::Output& other : std::span(outputs.all).first(*place)) {
    const bool is_equal = item != nullptr && other.item != nullptr && (*item)->Equals(**other.item);
    if (other.name == name && !is_equal && !is_same(other.column, column)) refuse(*key);
  }
  if (!by_place && place == outputs.last(name, Spelling::any_case)) return true;
  if (outputs.is_open) refuse(*key);
  key = make_uniq<ConstantExpression>(Value::INTEGER(static_cast<int32_t>(*place + 1)));
  return true;
}

void bind_name(const Scope& scope, const Outputs& outputs, Clause clause, Parsed& expression) {
  auto& name = expression->Cast<ColumnRefExpression>();
  const std::optional<Column> meant = find(scope, name, Spelling::exact);
  const std::optional<Column> taken = find(scope, name, Spelling::any_case);
  const bool is_local = meant && meant->scope == &scope;
  if (!name.IsQualified()) {
    if (clause == Clause::order && bind_to_output(outputs, expression, false)) return;
    const bool hides_output = taken && taken->scope == &scope;
    if (clause == Clause::group && !is_local && bind_to_output(outputs, expression, hides_output))
      return;
  }
  if (!meant) return;
  if (std::ranges::count(meant->table->columns, name.GetColumnName()) > 1) refuse(name);
  if (!is_same(meant, taken)) return qualify(scope, name, *meant);
  if (name.IsQualified()) return;
  const auto is_rival = [&](const std::string& item) {
    return is_named(item, name.GetColumnName(), Spelling::any_case);
  };
  for (const Scope* inner = &scope; inner != meant->scope; inner = inner->outer) {
    if (std::ranges::any_of(inner->items, is_rival)) return qualify(scope, name, *meant);
  }
  if (clause != Clause::order && clause != Clause::prefers_items) return;
  const std::optional<size_t> rival = outputs.last(name.GetColumnName(), Spelling::any_case);
  if (rival && !is_same(outputs.all[*rival].column, meant)) qualify(scope, name, *meant);
}

// `b IS NULL` of a table's whole row asks about each column.
void spell_out_tested_row(const Scope& scope, ParsedExpression& test) {
  if (test.GetExpressionType() != ExpressionType::OPERATOR_IS_NULL &&
      test.GetExpressionType() != ExpressionType::OPERATOR_IS_NOT_NULL) {
    return;
  }
  Parsed& operand = test.Cast<OperatorExpression>().children[0];
  const auto* name = dynamic_cast<const ColumnRefExpression*>(operand.get());
  if (name == nullptr || name->IsQualified() || find(scope, *name, Spelling::any_case)) return;
  const Relation* table = scope.find_table(name->GetColumnName(), Spelling::any_case);
  if (table == nullptr) return;
  if (table->is_open) throw BinderException(test, "to test this row for NULL, name its columns");
  vector<std::string> columns(table->columns.begin(), table->columns.end());
  QueryResult::DeduplicateColumns(columns);
  vector<Parsed> fields;
  for (const std::string& column : columns) {
    fields.push_back(make_uniq<ColumnRefExpression>(column, table->name));
  }
  operand = make_uniq<FunctionExpression>("row", std::move(fields));
}

void add_star(const Scope& scope, const ParsedExpression& item, Outputs& outputs) {
  const auto* star = dynamic_cast<const StarExpression*>(&item);
  if (star == nullptr || star->columns || !star->exclude_list.empty() ||
      !star->replace_list.empty() || !star->rename_list.empty()) {
    outputs.is_open = true;
    return;
  }
  const std::string& only = star->relation_name;
  std::set<std::string> given;
  bool found = false;
  for (const Relation& table : scope.tables) {
    if (!only.empty() && !is_named(table.name, only, Spelling::any_case)) continue;
    found = true;
    outputs.is_open |= table.is_open;
    for (size_t index = 0; index < table.columns.size(); ++index) {
      const std::string& name = table.columns[index];
      if (scope.merged.contains(name) && !given.insert(name).second) continue;
      outputs.all.push_back({name, Column{&scope, &table, index}});
    }
  }
  outputs.is_open |= !found;
}

// DuckDB would take `current_date` for the item that is called so.
bool is_keyword_function(const std::string& name) {
  return name.starts_with("current_") || name.starts_with("localtime") || name == "user";
}

Outputs name_items(const Scope& scope, SelectNode& select) {
  Outputs outputs;
  for (Parsed& item : select.select_list) {
    if (has_star(*item)) {
      add_star(scope, *item, outputs);
      continue;
    }
    std::string name = postgresql_name_of(*item);
    const auto* plain = dynamic_cast<const ColumnRefExpression*>(item.get());
    const auto column = plain != nullptr ? find(scope, *plain, Spelling::exact) : std::nullopt;
    if (item->GetAlias().empty() && plain == nullptr &&
        item->GetExpressionClass() != ExpressionClass::POSITIONAL_REFERENCE) {
      if (is_keyword_function(name) && !scope.find_column(name, Spelling::any_case))
        name = "?column?";
      item->SetAlias(name);
    }
    if (column && plain->IsQualified()) item->SetAlias(name);  // or DuckDB has no name for it
    outputs.all.push_back({std::move(name), column, &item});
  }
  return outputs;
}

Relation renamed(Relation relation, const std::string& name, std::span<const std::string> columns) {
  if (!name.empty()) relation.name = name;
  relation.columns.resize(std::max(relation.columns.size(), columns.size()));
  std::ranges::copy(columns, relation.columns.begin());
  return relation;
}

class NameBinder {
 public:
  explicit NameBinder(ClientContext& context) : context_(context) {}

  // DuckDB's parser makes a chain of nodes of a WITH clause, and gives each a copy of all its
  // definitions. `before` is the scope around that chain.
  Relation visit(QueryNode& query, const Scope& outer, const Scope* before = nullptr) {
    if (before == nullptr) before = &outer;
    Scope defined{.outer = before};
    for (auto& [name, definition] : query.cte_map.map) {
      Relation cte = visit(*definition->query->node, defined);
      defined.ctes.push_back(renamed(std::move(cte), name, definition->aliases));
    }
    Scope scope{.outer = query.cte_map.map.empty() || before != &outer ? &outer : &defined};
    switch (query.type) {
      case QueryNodeType::SELECT_NODE:
        return visit_select(query.Cast<SelectNode>(), scope);
      case QueryNodeType::CTE_NODE: {
        auto& with = query.Cast<CTENode>();
        scope.outer = &outer;
        scope.ctes.push_back(renamed(visit(*with.query, outer), with.ctename, with.aliases));
        return visit(*with.child, scope, before);
      }
      case QueryNodeType::RECURSIVE_CTE_NODE: {
        auto& steps = query.Cast<RecursiveCTENode>();
        scope.ctes.push_back(renamed(visit(*steps.left, scope), steps.ctename, steps.aliases));
        visit(*steps.right, scope);
        return scope.ctes.back();
      }
      default:
        return visit_branches(query.Cast<SetOperationNode>(), scope);
    }
  }

 private:
  Relation visit_branches(SetOperationNode& branches, const Scope& scope) {
    Relation first = visit(*branches.left, scope);
    visit(*branches.right, scope);
    first.is_open |= branches.setop_type == SetOperationType::UNION_BY_NAME;
    Outputs outputs;
    for (const std::string& name : first.columns) outputs.all.push_back({name});
    order_nulls_as_postgresql(branches);
    ParsedExpressionIterator::EnumerateQueryNodeModifiers(branches, [&](Parsed& key) {
      const auto* name = dynamic_cast<const ColumnRefExpression*>(key.get());
      if (name == nullptr) return visit(key, scope, {}, Clause::other);
      if (!name->IsQualified() && !first.is_open) bind_to_output(outputs, key, true);
    });
    return first;
  }

  Relation visit_select(SelectNode& select, Scope& scope) {
    add_tables(*select.from_table, scope);
    const Outputs outputs = name_items(scope, select);
    for (const Outputs::Output& output : outputs.all) scope.items.push_back(output.name);
    const auto each = [&](Parsed& expression, Clause clause) {
      if (expression) visit(expression, scope, outputs, clause);
    };
    for (Parsed& item : select.select_list) each(item, Clause::item);
    for (Parsed& key : select.groups.group_expressions) each(key, Clause::group);
    each(select.where_clause, Clause::other);
    each(select.having, Clause::prefers_items);
    each(select.qualify, Clause::other);
    order_nulls_as_postgresql(select);
    ParsedExpressionIterator::EnumerateQueryNodeModifiers(
        select, [&](Parsed& key) { each(key, Clause::order); });
    return {.columns = scope.items, .is_open = outputs.is_open};
  }

  void add_tables(TableRef& table, Scope& scope) {
    if (table.type == TableReferenceType::EMPTY_FROM) return;
    auto* join = dynamic_cast<JoinRef*>(&table);
    if (join == nullptr) {
      // So that its columns can be qualified.
      if (table.type == TableReferenceType::SUBQUERY && table.alias.empty()) {
        table.alias = "unnamed_subquery" + (++unnamed_ > 1 ? std::to_string(unnamed_) : "");
      }
      scope.tables.push_back(
          renamed(relation_of(table, scope), table.alias, table.column_name_alias));
      return;
    }
    add_tables(*join->left, scope);
    const size_t first_right = scope.tables.size();
    add_tables(*join->right, scope);
    scope.merged.insert(join->using_columns.begin(), join->using_columns.end());
    for (size_t at = first_right;
         join->ref_type == JoinRefType::NATURAL && at < scope.tables.size(); ++at) {
      for (const std::string& name : scope.tables[at].columns) {
        if (scope.find_column(name, Spelling::exact)->table != &scope.tables[at])
          scope.merged.insert(name);
      }
    }
    if (join->condition) visit(join->condition, scope, {}, Clause::other);
    // The right side of these gives no columns.
    if (join->type == JoinType::SEMI || join->type == JoinType::ANTI)
      scope.tables.resize(first_right);
  }

  Relation relation_of(TableRef& table, Scope& scope) {
    const auto each = [&](Parsed& expression) { visit(expression, scope, {}, Clause::other); };
    switch (table.type) {
      case TableReferenceType::BASE_TABLE:
        return named_relation(table.Cast<BaseTableRef>(), scope);
      case TableReferenceType::SUBQUERY:
        return visit(*table.Cast<SubqueryRef>().subquery->node, scope);
      case TableReferenceType::TABLE_FUNCTION:
        ParsedExpressionIterator::EnumerateChildren(*table.Cast<TableFunctionRef>().function, each);
        return catalog_relation(context_, table);
      case TableReferenceType::EXPRESSION_LIST: {
        auto& list = table.Cast<ExpressionListRef>();
        for (vector<Parsed>& row : list.values) std::ranges::for_each(row, each);
        for (size_t at = list.expected_names.size(); at < list.values[0].size(); ++at) {
          list.expected_names.push_back("column" + std::to_string(at + 1));
        }
        return {.columns = list.expected_names};
      }
      case TableReferenceType::PIVOT: {
        Scope inner{.outer = &scope};
        auto& pivot = table.Cast<PivotRef>();
        add_tables(*pivot.source, inner);
        const auto inside = [&](Parsed& expression) {
          visit(expression, inner, {}, Clause::other);
        };
        std::ranges::for_each(pivot.aggregates, inside);
        for (PivotColumn& key : pivot.pivots) std::ranges::for_each(key.pivot_expressions, inside);
        return {.is_open = true};
      }
      default:
        if (auto* show = dynamic_cast<ShowRef*>(&table); show != nullptr && show->query) {
          visit(*show->query, scope);
        }
        return {.is_open = true};
    }
  }

  Relation named_relation(const BaseTableRef& table, const Scope& scope) {
    const std::string& name = table.table_name;
    const Relation* cte =
        table.schema_name.empty() ? scope.find_cte(name, Spelling::any_case) : nullptr;
    if (cte == nullptr) return catalog_relation(context_, table);
    if (cte->name != name && (scope.find_cte(name, Spelling::exact) != nullptr ||
                              !catalog_relation(context_, table).is_open)) {
      throw BinderException("\"%s\" and \"%s\" differ only in case: give one another name", name,
                            cte->name);
    }
    return *cte;
  }

  void visit(Parsed& expression, const Scope& scope, const Outputs& outputs, Clause clause) {
    if (expression->GetExpressionClass() == ExpressionClass::COLUMN_REF) {
      return bind_name(scope, outputs, clause, expression);
    }
    Clause within = clause == Clause::order || clause == Clause::group ? Clause::other : clause;
    if (clause == Clause::order && expression->GetExpressionClass() == ExpressionClass::COLLATE) {
      within = Clause::prefers_items;
    }
    if (auto* lambda = dynamic_cast<LambdaExpression*>(expression.get())) {
      const Scope of_parameters{.outer = &scope, .tables = {{.is_open = true}}};
      return visit(lambda->expr, of_parameters, {}, Clause::other);
    }
    if (auto* subquery = dynamic_cast<SubqueryExpression*>(expression.get())) {
      visit(*subquery->subquery->node, scope);
    }
    ParsedExpressionIterator::EnumerateChildren(
        *expression, [&](Parsed& child) { visit(child, scope, outputs, within); });
    spell_out_tested_row(scope, *expression);
    rewrite_as_postgresql(expression, clause == Clause::item);
  }

  ClientContext& context_;
  size_t unnamed_ = 0;
};

}  // namespace

void bind_names_as_postgresql(ClientContext& context, QueryNode& query) {
  NameBinder(context).visit(query, {});
}

}  // namespace weir

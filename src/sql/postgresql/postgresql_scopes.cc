#include "sql/postgresql/postgresql_scopes.h"

#include <absl/strings/match.h>

#include <duckdb/parser/expression/list.hpp>
#include <duckdb/parser/query_node/list.hpp>
#include <duckdb/parser/statement/select_statement.hpp>
#include <duckdb/parser/tableref/list.hpp>
#include <duckdb/planner/binder.hpp>
#include <map>

namespace weir {
namespace {

using namespace duckdb;

const Relation* find_in(const Scope* scope, std::deque<Relation> Scope::* list,
                        const std::string& name, Spelling spelling) {
  for (; scope != nullptr; scope = scope->outer) {
    for (const Relation& relation : scope->*list) {
      if (is_named(relation.name, name, spelling)) return &relation;
    }
  }
  return nullptr;
}

// Empty if it does not bind.
std::vector<std::string> bind_columns(ClientContext& context, unique_ptr<TableRef> table) {
  auto select = make_uniq<SelectNode>();
  select->select_list.push_back(make_uniq<StarExpression>());
  select->from_table = std::move(table);
  SelectStatement statement;
  statement.node = std::move(select);
  std::vector<std::string> columns;
  const auto bind = [&] {
    try {
      columns = Binder::CreateBinder(context)->Bind(static_cast<SQLStatement&>(statement)).names;
    } catch (const Exception&) {
      columns.clear();  // binding the statement itself gives the error
    }
  };
  context.transaction.HasActiveTransaction() ? bind() : context.RunFunctionInTransaction(bind);
  return columns;
}

std::string name_of_type(const LogicalType& type) {
  using Id = LogicalTypeId;
  static const std::map<Id, const char*> kNames{{Id::BOOLEAN, "bool"},
                                                {Id::SMALLINT, "int2"},
                                                {Id::INTEGER, "int4"},
                                                {Id::BIGINT, "int8"},
                                                {Id::FLOAT, "float4"},
                                                {Id::DOUBLE, "float8"},
                                                {Id::VARCHAR, "text"},
                                                {Id::DECIMAL, "numeric"},
                                                {Id::BLOB, "bytea"},
                                                {Id::TIME_TZ, "timetz"},
                                                {Id::TIMESTAMP_TZ, "timestamptz"}};
  if (type.id() == Id::LIST) return name_of_type(ListType::GetChildType(type));
  if (const auto known = kNames.find(type.id()); known != kNames.end()) return known->second;
  const std::string name = type.id() == Id::USER ? UserType::GetTypeName(type) : type.ToString();
  return StringUtil::Lower(name.substr(0, name.find('(')));
}

// Empty for an operator, which DuckDB's parser may have made a call of.
std::string name_of_call(const FunctionExpression& call) {
  static const std::map<std::string, const char*> kOwnNames{
      {"count_star", "count"}, {"like_escape", ""},      {"not_like_escape", ""},
      {"ilike_escape", ""},    {"not_ilike_escape", ""}, {"regexp_full_match", ""}};
  const std::string& name = call.function_name;
  if (call.is_operator) return "";
  if (const auto own = kOwnNames.find(name); own != kOwnNames.end()) return own->second;
  const bool is_syntax = call.schema == DEFAULT_SCHEMA;
  if (is_syntax && name == "date_part") return "extract";
  if (is_syntax && name == "trim") return "btrim";
  const bool is_ordered = call.order_bys && !call.order_bys->orders.empty();
  return is_ordered && name.starts_with("quantile_") ? "percentile_" + name.substr(9) : name;
}

const ParsedExpression* first_item_of(const QueryNode& query) {
  if (query.type == QueryNodeType::CTE_NODE) return first_item_of(*query.Cast<CTENode>().child);
  if (query.type == QueryNodeType::SET_OPERATION_NODE) {
    return first_item_of(*query.Cast<SetOperationNode>().left);
  }
  const auto* select = dynamic_cast<const SelectNode*>(&query);
  return select != nullptr && !select->select_list.empty() ? select->select_list[0].get() : nullptr;
}

// Empty if it has none of its own.
std::string own_name_of(const ParsedExpression& item) {
  switch (item.GetExpressionType()) {
    case ExpressionType::COLUMN_REF:
      return item.Cast<ColumnRefExpression>().GetColumnName();
    case ExpressionType::FUNCTION:
      return name_of_call(item.Cast<FunctionExpression>());
    case ExpressionType::OPERATOR_CAST:
      return own_name_of(*item.Cast<CastExpression>().child);
    case ExpressionType::COLLATE:
      return own_name_of(*item.Cast<CollateExpression>().child);
    case ExpressionType::CASE_EXPR:
      return own_name_of(*item.Cast<CaseExpression>().else_expr);
    case ExpressionType::ARRAY_EXTRACT:
    case ExpressionType::ARRAY_SLICE:
      return own_name_of(*item.Cast<OperatorExpression>().children[0]);
    case ExpressionType::ARRAY_CONSTRUCTOR:
      return "array";
    case ExpressionType::OPERATOR_COALESCE:
      return "coalesce";
    case ExpressionType::GROUPING_FUNCTION:
      return "grouping";
    default:
      break;
  }
  if (const auto* window = dynamic_cast<const WindowExpression*>(&item)) {
    return window->function_name == "count_star" ? "count" : window->function_name;
  }
  const auto* subquery = dynamic_cast<const SubqueryExpression*>(&item);
  if (subquery == nullptr || subquery->subquery_type == SubqueryType::ANY) return "";
  if (subquery->subquery_type != SubqueryType::SCALAR) return "exists";
  const ParsedExpression* first = first_item_of(*subquery->subquery->node);
  return first != nullptr ? postgresql_name_of(*first) : "";
}

}  // namespace

bool is_named(const std::string& name, const std::string& wanted, Spelling spelling) {
  return spelling == Spelling::exact ? name == wanted : absl::EqualsIgnoreCase(name, wanted);
}

const Relation* Scope::find_table(const std::string& name, Spelling spelling) const {
  return find_in(this, &Scope::tables, name, spelling);
}

const Relation* Scope::find_cte(const std::string& name, Spelling spelling) const {
  return find_in(this, &Scope::ctes, name, spelling);
}

std::optional<Scope::Column> Scope::find_column(const std::string& name, Spelling spelling) const {
  for (const Relation& table : tables) {
    for (size_t index = 0; index < table.columns.size(); ++index) {
      if (is_named(table.columns[index], name, spelling)) return Column{this, &table, index};
    }
  }
  if (outer == nullptr || std::ranges::any_of(tables, &Relation::is_open)) return {};
  return outer->find_column(name, spelling);
}

// The catalog never changes, and the columns of Weir's functions do not depend on their arguments.
Relation catalog_relation(ClientContext& context, const TableRef& table) {
  thread_local std::map<std::string, std::vector<std::string>> known;
  Relation relation;
  std::string key;
  unique_ptr<TableRef> bare;
  if (const auto* view = dynamic_cast<const BaseTableRef*>(&table)) {
    relation.name = view->table_name;
    key = view->schema_name + "." + relation.name;
    auto copy = make_uniq<BaseTableRef>();
    copy->schema_name = view->schema_name;
    copy->table_name = view->table_name;
    bare = std::move(copy);
  } else {
    const auto& call = table.Cast<TableFunctionRef>().function->Cast<FunctionExpression>();
    relation.name = call.function_name;
    if (relation.name == "generate_series" || relation.name == "unnest") {
      relation.columns = {table.alias.empty() ? relation.name : table.alias};
      relation.is_open =
          table.Cast<TableFunctionRef>().with_ordinality == OrdinalityType::WITH_ORDINALITY;
      return relation;
    }
    vector<unique_ptr<ParsedExpression>> nulls;
    for (const auto& argument : call.children) {
      if (argument->GetAlias().empty()) nulls.push_back(make_uniq<ConstantExpression>(Value()));
    }
    key = relation.name + "/" + std::to_string(nulls.size());
    auto copy = make_uniq<TableFunctionRef>();
    copy->function = make_uniq<FunctionExpression>(relation.name, std::move(nulls));
    bare = std::move(copy);
  }
  key = StringUtil::Lower(key);
  const auto found = known.find(key);
  relation.columns = found != known.end() ? found->second : bind_columns(context, std::move(bare));
  relation.is_open = relation.columns.empty();
  if (!relation.is_open && found == known.end()) known.emplace(key, relation.columns);
  return relation;
}

std::string postgresql_name_of(const ParsedExpression& item) {
  std::string name = item.GetAlias().empty() ? own_name_of(item) : item.GetAlias();
  if (!name.empty()) return name;
  if (item.GetExpressionType() == ExpressionType::ARRAY_EXTRACT ||
      item.GetExpressionType() == ExpressionType::ARRAY_SLICE) {
    return postgresql_name_of(*item.Cast<OperatorExpression>().children[0]);
  }
  // DuckDB's parser makes a cast of `true` too, which has no place in the text.
  const auto* cast = dynamic_cast<const CastExpression*>(&item);
  if (cast != nullptr &&
      (cast->cast_type != LogicalType::BOOLEAN || cast->GetQueryLocation().IsValid())) {
    return name_of_type(cast->cast_type);
  }
  return item.GetExpressionClass() == ExpressionClass::CASE ? "case" : "?column?";
}

}  // namespace weir

#include "sql/duckdb_repairs/null_lists.h"

#include <duckdb/main/extension/extension_loader.hpp>
#include <duckdb/parser/expression/list.hpp>
#include <duckdb/planner/expression/list.hpp>

#include "sql/tables/expressions.h"
#include "sql/tables/parse_tree.h"

namespace weir {
namespace {

using namespace duckdb;

constexpr const char* kOrOneNull = "or_one_null";

// The parser's own call of `unnest` has no place in the statement's text.
FunctionExpression* unnest_in(const ParsedExpression& expression) {
  const auto* test = dynamic_cast<const SubqueryExpression*>(&expression);
  if (test == nullptr || test->subquery_type != SubqueryType::ANY) return nullptr;
  const auto* select = dynamic_cast<const SelectNode*>(test->subquery->node.get());
  if (select == nullptr || select->select_list.size() != 1) return nullptr;
  auto* call = dynamic_cast<FunctionExpression*>(select->select_list[0].get());
  const bool is_parsers =
      call != nullptr && call->function_name == "unnest" && !call->GetQueryLocation().IsValid();
  return is_parsers ? call : nullptr;
}

void mend_test(unique_ptr<ParsedExpression>& expression) {
  FunctionExpression* unnest = unnest_in(*expression);
  if (unnest == nullptr) return;
  unnest->SetQueryLocation(0);  // so that it is mended only once
  auto list = make_uniq<FunctionExpression>(kOrOneNull, std::move(unnest->children));
  unnest->children.clear();
  unnest->children.push_back(std::move(list));
}

ExpressionPtr bind_or_one_null(FunctionBindExpressionInput& input) {
  ExpressionPtr list = std::move(input.children[0]);
  LogicalType type = list->return_type;
  if (type.id() == LogicalTypeId::ARRAY) type = LogicalType::LIST(ArrayType::GetChildType(type));
  if (type.id() == LogicalTypeId::SQLNULL) type = LogicalType::LIST(type);
  if (type.id() != LogicalTypeId::LIST || value_of(input.context, *list)) return list;
  const LogicalType& element = ListType::GetChildType(type);
  auto either = make_uniq<BoundOperatorExpression>(ExpressionType::OPERATOR_COALESCE, type);
  either->children.push_back(
      BoundCastExpression::AddCastToType(input.context, std::move(list), type));
  either->children.push_back(
      make_uniq<BoundConstantExpression>(Value::LIST(element, {Value(element)})));
  return either;
}

}  // namespace

void register_null_lists(ExtensionLoader& loader) {
  ScalarFunction function(kOrOneNull, {LogicalType::ANY}, LogicalType::BOOLEAN, nullptr);
  function.bind_expression = bind_or_one_null;
  function.null_handling = FunctionNullHandling::SPECIAL_HANDLING;
  loader.RegisterFunction(std::move(function));
}

void mend_null_lists(QueryNode& query) {
  keep_names(query, unnest_in);
  visit_parsed_expressions(query, mend_test);
}

}  // namespace weir

#include "sql/tables/open_conditions.h"

#include <duckdb/main/extension/extension_loader.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <span>

#include "sql/tables/expressions.h"

namespace weir {
namespace {

using namespace duckdb;

constexpr const char* kOrOpen = "weir_or_open";

// An OR that the optimizer leaves whole, so that a scan can still take a bound on time from it.
ScalarFunction or_open() {
  ScalarFunction function(kOrOpen, vector<LogicalType>(2, LogicalType::BOOLEAN),
                          LogicalType::BOOLEAN,
                          [](DataChunk& given, ExpressionState&, Vector& out) {
                            VectorOperations::Or(given.data[0], given.data[1], out, given.size());
                          });
  function.null_handling = FunctionNullHandling::SPECIAL_HANDLING;
  return function;
}

bool may_use(const Expression& expression, std::span<const ExpressionPtr> columns) {
  const auto* subquery = dynamic_cast<const BoundSubqueryExpression*>(&expression);
  bool found =
      (subquery != nullptr && subquery->IsCorrelated()) ||
      std::ranges::any_of(columns, [&](auto& column) { return column->Equals(expression); });
  visit_operands(expression,
                 [&](const Expression& part) { found = found || may_use(part, columns); });
  return found;
}

ExpressionPtr negated(ExpressionPtr test) {
  auto opposite =
      make_uniq<BoundOperatorExpression>(ExpressionType::OPERATOR_NOT, LogicalType::BOOLEAN);
  opposite->children.push_back(std::move(test));
  return opposite;
}

// `rest` is IS_OPEN and the columns.
void open_tests(ExpressionPtr& test, bool is_negated, std::span<const ExpressionPtr> rest) {
  if (auto* several = dynamic_cast<BoundConjunctionExpression*>(test.get())) {
    for (ExpressionPtr& part : several->children) open_tests(part, is_negated, rest);
  } else if (test->GetExpressionType() == ExpressionType::OPERATOR_NOT) {
    open_tests(test->Cast<BoundOperatorExpression>().children[0], !is_negated, rest);
  } else if (may_use(*test, rest.subspan(1))) {
    vector<ExpressionPtr> operands;
    operands.push_back(is_negated ? negated(std::move(test)) : std::move(test));
    operands.push_back(rest[0]->Copy());
    test = make_uniq<BoundFunctionExpression>(LogicalType::BOOLEAN, or_open(), std::move(operands),
                                              nullptr);
    if (is_negated) test = negated(std::move(test));
  }
}

}  // namespace

void register_open_conditions(ExtensionLoader& loader) {
  ScalarFunction may_hold("weir_may_hold", vector<LogicalType>(2, LogicalType::BOOLEAN),
                          LogicalType::BOOLEAN, nullptr);
  may_hold.varargs = LogicalType::ANY;
  may_hold.null_handling = FunctionNullHandling::SPECIAL_HANDLING;
  may_hold.bind_expression = [](FunctionBindExpressionInput& input) {
    for (ExpressionPtr& test : std::span(input.children).first(2)) {
      test =
          BoundCastExpression::AddCastToType(input.context, std::move(test), LogicalType::BOOLEAN);
    }
    open_tests(input.children[0], false, std::span(input.children).subspan(1));
    return std::move(input.children[0]);
  };
  loader.RegisterFunction(std::move(may_hold));
  loader.RegisterFunction(or_open());
}

const Expression* without_opening(const Expression& condition) {
  const BoundFunctionExpression* call = call_of(condition);
  return call != nullptr && call->function.name == kOrOpen ? call->children[0].get() : nullptr;
}

}  // namespace weir

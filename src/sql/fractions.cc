#include "sql/fractions.h"

#include <absl/strings/numbers.h>

#include <cmath>
#include <duckdb/optimizer/optimizer_extension.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/planner.hpp>

#include "sql/containment.h"
#include "sql/conversion.h"

namespace weir {
namespace {

using namespace duckdb;
using Visit = std::function<void(const std::string& text)>;

bool is_fraction(const std::string& text) {
  double number = 0;
  return absl::SimpleAtod(text, &number) && std::isfinite(number) && number != std::trunc(number);
}

bool is_untyped_fraction(const Parameter& parameter) {
  const bool untyped = parameter.type == SqlType::unknown || parameter.type == SqlType::text;
  return untyped && parameter.text && is_fraction(*parameter.text);
}

void visit_rounded(const Expression& expression, const Visit& visit) {
  ExpressionIterator::EnumerateChildren(
      expression, [&](const Expression& child) { visit_rounded(child, visit); });
  if (expression.GetExpressionClass() != ExpressionClass::BOUND_CAST) return;
  const auto& cast = expression.Cast<BoundCastExpression>();
  if (cast.try_cast || !cast.return_type.IsIntegral() ||
      cast.child->GetExpressionClass() != ExpressionClass::BOUND_CONSTANT) {
    return;
  }
  const Value& value = cast.child->Cast<BoundConstantExpression>().value;
  if (value.type().id() == LogicalTypeId::VARCHAR && is_fraction(value.ToString())) {
    visit(value.ToString());
  }
}

void visit_rounded(LogicalOperator& plan, const Visit& visit) {
  LogicalOperatorVisitor::EnumerateExpressions(
      plan, [&](unique_ptr<Expression>* expression) { visit_rounded(**expression, visit); });
  for (const auto& child : plan.children) visit_rounded(*child, visit);
}

}  // namespace

WorkerRequest with_fractions_as_numbers(ClientContext& context, WorkerRequest request) {
  std::vector<Parameter>& parameters = request.parameters;
  if (std::ranges::none_of(parameters, is_untyped_fraction)) return request;
  // A parameter is bound as a plain constant, so each gets a value by which to know it again.
  std::map<std::string, size_t> index_of_probe;
  Planner planner(context);
  for (size_t index = 0; index < parameters.size(); ++index) {
    Parameter parameter = parameters[index];
    if (is_untyped_fraction(parameter)) {
      parameter.text = fmt::format("0.5{:05}", index);
      index_of_probe[*parameter.text] = index;
    }
    planner.parameter_data[std::to_string(index + 1)] =
        BoundParameterData(parameter_value(context, parameter));
  }
  try {
    context.RunFunctionInTransaction(
        [&] { planner.CreatePlan(parse_query(context, request.statement)); });
  } catch (const Exception&) {
    return request;  // running it gives the error, with the true values in it
  }
  if (!planner.plan) return request;
  visit_rounded(*planner.plan, [&](const std::string& text) {
    if (index_of_probe.contains(text)) parameters[index_of_probe[text]].type = SqlType::numeric;
  });
  return request;
}

void refuse_rounded_texts(DBConfig& config) {
  OptimizerExtension extension;
  extension.pre_optimize_function = [](OptimizerExtensionInput&,
                                       unique_ptr<LogicalOperator>& plan) {
    visit_rounded(*plan, [](const std::string& text) {
      throw BinderException("'%s' would be rounded to a whole number: leave out its quotes", text);
    });
  };
  config.optimizer_extensions.push_back(extension);
}

}  // namespace weir

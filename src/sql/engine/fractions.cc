#include "sql/engine/fractions.h"

#include <absl/strings/numbers.h>

#include <cmath>
#include <duckdb/optimizer/optimizer_extension.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/planner.hpp>

#include "sql/engine/containment.h"
#include "sql/tables/conversion.h"

namespace weir {
namespace {

using namespace duckdb;
using ExpressionPtr = unique_ptr<Expression>;
// `constant` is what `cast` casts.
using Visit = std::function<void(ExpressionPtr& cast, const Value& constant)>;

bool is_fraction(const std::string& text) {
  double number = 0;
  return absl::SimpleAtod(text, &number) && std::isfinite(number) && number != std::trunc(number);
}

bool is_untyped_fraction(const Parameter& parameter) {
  const bool untyped = parameter.type == SqlType::unknown || parameter.type == SqlType::text;
  return untyped && parameter.text && is_fraction(*parameter.text);
}

void visit_casts_of_constants(ExpressionPtr& expression, const Visit& visit) {
  ExpressionIterator::EnumerateChildren(
      *expression, [&](ExpressionPtr& child) { visit_casts_of_constants(child, visit); });
  if (expression->GetExpressionClass() != ExpressionClass::BOUND_CAST) return;
  const Expression& child = *expression->Cast<BoundCastExpression>().child;
  if (child.GetExpressionClass() != ExpressionClass::BOUND_CONSTANT) return;
  const Value constant = child.Cast<BoundConstantExpression>().value;
  if (!constant.IsNull()) visit(expression, constant);
}

void visit_casts_of_constants(LogicalOperator& plan, const Visit& visit) {
  LogicalOperatorVisitor::EnumerateExpressions(
      plan, [&](ExpressionPtr* expression) { visit_casts_of_constants(*expression, visit); });
  for (const auto& child : plan.children) visit_casts_of_constants(*child, visit);
}

bool rounds_text(const Expression& cast, const Value& constant) {
  return cast.return_type.IsIntegral() && !cast.Cast<BoundCastExpression>().try_cast &&
         constant.type().id() == LogicalTypeId::VARCHAR && is_fraction(constant.ToString());
}

void mend(ExpressionPtr& cast, const Value& constant) {
  if (rounds_text(*cast, constant)) {
    throw BinderException("%s would be rounded to a whole number: leave out its quotes",
                          constant.ToSQLString());
  }
  if (constant.type().id() == LogicalTypeId::DECIMAL && cast->return_type == LogicalType::DOUBLE) {
    const Value nearest = Value(constant.ToString()).DefaultCastAs(LogicalType::DOUBLE);
    cast = make_uniq<BoundConstantExpression>(nearest);
  }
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
  visit_casts_of_constants(*planner.plan, [&](const ExpressionPtr& cast, const Value& constant) {
    const auto probe = index_of_probe.find(constant.ToString());
    if (probe == index_of_probe.end() || !rounds_text(*cast, constant)) return;
    parameters[probe->second].type = SqlType::numeric;
  });
  return request;
}

void add_fraction_rules(DBConfig& config) {
  OptimizerExtension extension;
  extension.pre_optimize_function = [](OptimizerExtensionInput&,
                                       unique_ptr<LogicalOperator>& plan) {
    visit_casts_of_constants(*plan, mend);
  };
  config.optimizer_extensions.push_back(extension);
}

}  // namespace weir

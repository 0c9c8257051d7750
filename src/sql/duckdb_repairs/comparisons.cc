#include "sql/duckdb_repairs/comparisons.h"

#include <duckdb/common/types/decimal.hpp>
#include <duckdb/function/cast/cast_function_set.hpp>
#include <duckdb/optimizer/optimizer_extension.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/list.hpp>

#include "sql/duckdb_repairs/overloads.h"
#include "sql/duckdb_repairs/row_tests.h"
#include "sql/duckdb_repairs/set_operations.h"
#include "sql/tables/expressions.h"
#include "sql/tables/filters.h"
#include "sql/tables/literals.h"

namespace weir {
namespace {

using namespace duckdb;
using Id = LogicalTypeId;
using Operands = std::vector<ExpressionPtr*>;

constexpr uint8_t kTextScale = 10;

LogicalType type_for_texts() {
  return LogicalType::DECIMAL(Decimal::MAX_WIDTH_DECIMAL, kTextScale);
}

uint8_t scale_of(const LogicalType& type) {
  return type.id() == Id::DECIMAL ? DecimalType::GetScale(type) : 0;
}

bool is_exact(const LogicalType& type) { return type.IsIntegral() || type.id() == Id::DECIMAL; }
bool is_coarse(const LogicalType& type) { return is_exact(type) && scale_of(type) < kTextScale; }

// The type in which to compare, if this operand would be rounded in its present one.
std::optional<LogicalType> wider_type_for(const Expression& operand) {
  if (!is_implicit_cast(operand)) return {};
  const Expression& given = *operand_of_cast(operand);
  const LogicalType& type = operand.return_type;
  if (type == LogicalType::FLOAT && given.return_type.IsIntegral()) return LogicalType::DOUBLE;
  if (!is_coarse(type) || given.return_type != LogicalType::VARCHAR || given.IsFoldable())
    return {};
  return type_for_texts();
}

// The same for rows and lists, part by part: `chosen`, changed where it does not hold `given`.
LogicalType holding(const LogicalType& chosen, const LogicalType& given) {
  if (chosen.id() == Id::LIST && given.id() == Id::LIST) {
    return LogicalType::LIST(
        holding(ListType::GetChildType(chosen), ListType::GetChildType(given)));
  }
  if (chosen.id() == Id::STRUCT && given.id() == Id::STRUCT) {
    child_list_t<LogicalType> fields = StructType::GetChildTypes(chosen);
    const bool by_place = StructType::IsUnnamed(chosen) || StructType::IsUnnamed(given);
    for (size_t place = 0; auto& [name, type] : fields) {
      for (size_t other = 0; const auto& field : StructType::GetChildTypes(given)) {
        if (by_place ? other == place : field.first == name) type = holding(type, field.second);
        ++other;
      }
      ++place;
    }
    return LogicalType::STRUCT(std::move(fields));
  }
  if (chosen == LogicalType::VARCHAR && suffers_as_text(given)) {
    return is_coarse(given) ? type_for_texts() : given;
  }
  if (is_exact(chosen) && scale_of(given) > scale_of(chosen)) {
    return LogicalType::DECIMAL(Decimal::MAX_WIDTH_DECIMAL, scale_of(given));
  }
  return chosen;
}

// DuckDB takes any cast of a row for one that it may undo on the other side, and so would round a
// constant there.
void hide_cast(ExpressionPtr& operand) {
  if (operand_of_cast(*operand) == nullptr || operand->IsFoldable()) return;
  const LogicalType type = operand->return_type;
  operand =
      call_unlisted({"as_cast", {type}, type, ScalarFunction::NopFunction}, std::move(operand));
}

void widen_nested(ClientContext& context, const Operands& operands) {
  const LogicalType chosen = (*operands[0])->return_type;
  LogicalType type = chosen;
  for (const ExpressionPtr* operand : operands) {
    if (is_implicit_cast(**operand)) type = holding(type, operand_of_cast(**operand)->return_type);
  }
  for (ExpressionPtr* operand : operands) {
    if (type != chosen && is_implicit_cast(**operand)) {
      *operand = ExpressionPtr(std::move((*operand)->Cast<BoundCastExpression>().child));
    }
    *operand = BoundCastExpression::AddCastToType(context, std::move(*operand), type);
    hide_cast(*operand);
  }
}

void widen(ClientContext& context, const Operands& operands) {
  if ((*operands[0])->return_type.IsNested()) return widen_nested(context, operands);
  std::optional<LogicalType> type;
  for (const ExpressionPtr* operand : operands) type = type ? type : wider_type_for(**operand);
  if (!type) return;
  for (ExpressionPtr* operand : operands) {
    if (wider_type_for(**operand)) {
      *operand = ExpressionPtr(std::move((*operand)->Cast<BoundCastExpression>().child));
    }
    *operand = BoundCastExpression::AddCastToType(context, std::move(*operand), *type);
  }
}

// The default of `lead` and `lag` is cast to the type of the values.
void check_default(const BoundWindowExpression& window) {
  const Expression* given = window.default_expr && is_implicit_cast(*window.default_expr)
                                ? operand_of_cast(*window.default_expr)
                                : nullptr;
  if (given == nullptr || given->IsFoldable() || !is_exact(window.return_type)) return;
  if (given->return_type.IsFloating() ||
      scale_of(given->return_type) > scale_of(window.return_type)) {
    throw BinderException("the default %s would be rounded to fit %s: cast one of them",
                          given->ToString(), window.return_type.ToString());
  }
}

void mend(ClientContext& context, Expression& expression) {
  if (auto* cast = dynamic_cast<BoundCastExpression*>(&expression)) {
    GetCastFunctionInput input(context);
    input.query_location = cast->GetQueryLocation();
    cast->bound_cast = CastFunctionSet::Get(context).GetCastFunction(cast->source_type(),
                                                                     cast->return_type, input);
  } else if (const auto* window = dynamic_cast<const BoundWindowExpression*>(&expression)) {
    check_default(*window);
  } else if (expression.GetExpressionClass() == ExpressionClass::BOUND_COMPARISON ||
             expression.GetExpressionClass() == ExpressionClass::BOUND_BETWEEN ||
             expression.GetExpressionType() == ExpressionType::COMPARE_IN ||
             expression.GetExpressionType() == ExpressionType::COMPARE_NOT_IN) {
    Operands operands;
    ExpressionIterator::EnumerateChildren(expression,
                                          [&](ExpressionPtr& each) { operands.push_back(&each); });
    widen(context, operands);
  }
}

void widen_joins(ClientContext& context, LogicalOperator& plan) {
  if (auto* join = dynamic_cast<LogicalComparisonJoin*>(&plan)) {
    for (JoinCondition& each : join->conditions) widen(context, {&each.left, &each.right});
  }
  for (const auto& child : plan.children) widen_joins(context, *child);
}

}  // namespace

bool suffers_as_text(const LogicalType& type) {
  return type.IsNumeric() || type.IsTemporal() || type == LogicalType::BOOLEAN;
}

void mend_comparisons(ClientContext& context, LogicalOperator& plan) {
  check_branches(context, plan);
  widen_joins(context, plan);
  mend_row_tests(plan, speaks_postgresql(context));
  visit_all(plan, [&](Expression& expression) { mend(context, expression); });
}

void add_comparison_rules(DBConfig& config) {
  OptimizerExtension extension;
  extension.pre_optimize_function = [](OptimizerExtensionInput& input,
                                       unique_ptr<LogicalOperator>& plan) {
    mend_comparisons(input.context, *plan);
  };
  config.optimizer_extensions.push_back(extension);
}

}  // namespace weir

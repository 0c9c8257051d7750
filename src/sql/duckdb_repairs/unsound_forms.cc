#include "sql/duckdb_repairs/unsound_forms.h"

#include <duckdb/common/type_visitor.hpp>
#include <duckdb/optimizer/optimizer_extension.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/operator/list.hpp>
#include <regex>

#include "sql/duckdb_repairs/nan_keys.h"
#include "sql/tables/expressions.h"

namespace weir {
namespace {

using namespace duckdb;

// As in `rank(ORDER BY x) OVER (...)`. These take the wrong peers, or rows from outside the frame.
void check_own_order(const BoundWindowExpression& call) {
  const ExpressionType type = call.GetExpressionType();
  const bool takes_an_end =
      type == ExpressionType::WINDOW_FIRST_VALUE || type == ExpressionType::WINDOW_LAST_VALUE;
  if (call.arg_orders.empty() || call.aggregate || (takes_an_end && !call.ignore_nulls)) {
    return;
  }
  throw BinderException("in %s, put the order into the window's ORDER BY", call.GetName());
}

// `fill` has no frame, so an order in its call means the same as its window's.
void move_order_to_window(BoundWindowExpression& call) {
  if (call.GetExpressionType() != ExpressionType::WINDOW_FILL || call.arg_orders.empty()) return;
  std::ranges::move(call.orders, std::back_inserter(call.arg_orders));
  call.orders = std::exchange(call.arg_orders, {});
  call.start = WindowBoundary::UNBOUNDED_PRECEDING;
  call.end = WindowBoundary::CURRENT_ROW_RANGE;
  call.start_expr = nullptr;
  call.end_expr = nullptr;
}

// In a correlated subquery, LIMIT and OFFSET are added up to bound a row number, which may wrap.
void unwrap_limit(BoundComparisonExpression& test) {
  const Value* bound = constant_of(*test.right);
  if (test.GetExpressionType() == ExpressionType::COMPARE_LESSTHANOREQUALTO &&
      test.left->GetAlias() == "limit_rownum" && bound != nullptr &&
      bound->type() == LogicalType::BIGINT && BigIntValue::Get(*bound) < 0) {
    test.right = make_uniq<BoundConstantExpression>(Value::BIGINT(INT64_MAX));
  }
}

// With a thousands separator, a negative integer passes for a huge one where a float is wanted.
void check_printf(const BoundFunctionExpression& call) {
  static const std::regex kField(R"(%%|%[^a-zA-Z%]{0,20}([a-zA-Z]))");
  const Value* format = constant_of(*call.children[0]);
  if (format == nullptr) return;
  const std::string text = format->ToString();
  size_t index = 0;
  for (std::sregex_iterator field(text.begin(), text.end(), kField), end; field != end; ++field) {
    if (field->str().find_first_of("$*") != std::string::npos) return;  // not one argument each
    if (!(*field)[1].matched || ++index >= call.children.size()) continue;
    if (field->str(1).find_first_of("aefgAEFG") == 0 &&
        call.children[index]->return_type.IsIntegral()) {
      throw BinderException("%s takes a float: use d for an integer, or cast it", field->str());
    }
  }
}

// Each repeat of a bound loses counts.
void check_bins(ClientContext& context, const BoundAggregateExpression& call) {
  const std::optional<Value> bins =
      call.children.size() == 2 ? value_of(context, *call.children[1]) : std::nullopt;
  if (!bins || bins->type().id() != LogicalTypeId::LIST) return;
  std::set<std::string> seen;
  for (const Value& bound : ListValue::GetChildren(*bins)) {
    if (!seen.insert(bound.ToString()).second) {
      throw BinderException("a histogram's bounds have %s twice", bound.ToString());
    }
  }
}

bool holds_variants(const LogicalType& type) {
  return TypeVisitor::Contains(type, LogicalTypeId::VARIANT);
}

// VARIANTs are compared by their bytes, so that 256 is less than 1.
[[noreturn]] void refuse_variant() {
  throw BinderException("cast a VARIANT to another type before you compare, sort or group it");
}

void check_variant_operands(const Expression& expression) {
  static const std::set<std::string> kCarriers{"variant_extract", "variant_typeof", "typeof",
                                               "list_value",      "list_extract",   "array_extract",
                                               "struct_pack",     "struct_extract", "row"};
  static const std::set<ExpressionType> kCarryingTypes{
      ExpressionType::OPERATOR_CAST,     ExpressionType::CASE_EXPR,
      ExpressionType::OPERATOR_COALESCE, ExpressionType::BOUND_UNNEST,
      ExpressionType::OPERATOR_IS_NULL,  ExpressionType::OPERATOR_IS_NOT_NULL};
  visit_operands(expression, [&](const Expression& operand) {
    if (!holds_variants(operand.return_type)) return;
    const BoundFunctionExpression* call = call_of(expression);
    if (call != nullptr ? !kCarriers.contains(call->function.name)
                        : !kCarryingTypes.contains(expression.GetExpressionType())) {
      refuse_variant();
    }
  });
}

void check_variant_keys(LogicalOperator& step) {
  using Type = LogicalOperatorType;
  for (const auto& child : step.children) check_variant_keys(*child);
  if (step.type == Type::LOGICAL_PROJECTION || step.type == Type::LOGICAL_EXPRESSION_GET ||
      step.type == Type::LOGICAL_UNNEST) {
    return;
  }
  LogicalOperatorVisitor::EnumerateExpressions(step, [](ExpressionPtr* key) {
    if (holds_variants((*key)->return_type)) refuse_variant();
  });
  const auto* both = dynamic_cast<const LogicalSetOperation*>(&step);
  const auto* recursion = dynamic_cast<const LogicalRecursiveCTE*>(&step);
  if ((both != nullptr && (step.type != Type::LOGICAL_UNION || !both->setop_all)) ||
      (recursion != nullptr && !recursion->union_all)) {
    step.ResolveOperatorTypes();
    if (std::ranges::any_of(step.types, holds_variants)) refuse_variant();
  }
}

void check(ClientContext& context, Expression& expression) {
  check_variant_operands(expression);
  refuse_nan_keys(expression);
  const BoundFunctionExpression* call = call_of(expression);
  const auto* total = dynamic_cast<const BoundAggregateExpression*>(&expression);
  if (auto* window = dynamic_cast<BoundWindowExpression*>(&expression)) {
    move_order_to_window(*window);
    check_own_order(*window);
  } else if (auto* test = dynamic_cast<BoundComparisonExpression*>(&expression)) {
    unwrap_limit(*test);
  } else if (call != nullptr && call->function.name == "printf") {
    check_printf(*call);
  } else if (total != nullptr && total->function.name.starts_with("histogram")) {
    check_bins(context, *total);
  }
}

}  // namespace

void refuse_unsound_forms(DBConfig& config) {
  OptimizerExtension extension;
  extension.pre_optimize_function = [](OptimizerExtensionInput& input,
                                       unique_ptr<LogicalOperator>& plan) {
    visit_all(*plan, [&](Expression& expression) { check(input.context, expression); });
    check_variant_keys(*plan);
  };
  config.optimizer_extensions.push_back(extension);
}

}  // namespace weir

#include "sql/engine/unsound_forms.h"

#include <duckdb/optimizer/optimizer_extension.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <regex>

#include "sql/tables/expressions.h"

namespace weir {
namespace {

using namespace duckdb;

// As in `rank(ORDER BY x) OVER (...)`. These take the wrong peers, or rows from outside the frame.
void check_own_order(const BoundWindowExpression& call) {
  const ExpressionType type = call.GetExpressionType();
  const bool takes_an_end =
      type == ExpressionType::WINDOW_FIRST_VALUE || type == ExpressionType::WINDOW_LAST_VALUE;
  if (call.arg_orders.empty() || call.aggregate || type == ExpressionType::WINDOW_FILL ||
      (takes_an_end && !call.ignore_nulls)) {
    return;
  }
  throw BinderException("in %s, put the order into the window's ORDER BY", call.GetName());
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

void check(ClientContext& context, const Expression& expression) {
  const BoundFunctionExpression* call = call_of(expression);
  const auto* total = dynamic_cast<const BoundAggregateExpression*>(&expression);
  if (const auto* window = dynamic_cast<const BoundWindowExpression*>(&expression)) {
    check_own_order(*window);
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
    visit_all(*plan, [&](const Expression& expression) { check(input.context, expression); });
  };
  config.optimizer_extensions.push_back(extension);
}

}  // namespace weir

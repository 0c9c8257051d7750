#include "sql/tables/literals.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <duckdb/optimizer/optimizer_extension.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>

#include "sql/tables/filters.h"
#include "sql/tables/time_text.h"

namespace weir {
namespace {

using namespace duckdb;
using Id = LogicalTypeId;

const BoundFunctionExpression* call_of(const Expression& expression) {
  if (expression.GetExpressionClass() != ExpressionClass::BOUND_FUNCTION) return nullptr;
  return &expression.Cast<BoundFunctionExpression>();
}

const Expression* operand_of_cast(const Expression& expression) {
  if (expression.GetExpressionClass() != ExpressionClass::BOUND_CAST) return nullptr;
  return expression.Cast<BoundCastExpression>().child.get();
}

const LogicalType& element_of(const LogicalType& type) {
  return type.id() == Id::LIST ? ListType::GetChildType(type) : type;
}

// Such a timestamp shows the clock of UTC, but its type does not say so.
bool is_utc_clock(const Expression& expression) {
  if (expression.return_type.id() == Id::TIMESTAMP_TZ) return false;
  if (const Expression* operand = operand_of_cast(expression)) {
    const Value* text = constant_of(*operand);
    if (text == nullptr) return is_utc_clock(*operand);
    const Result<TimeText> time = read_time_text(text->ToString());
    return expression.return_type.id() == Id::TIMESTAMP_NS && time.ok() && time->has_zone;
  }
  const BoundFunctionExpression* call = call_of(expression);
  if (call == nullptr) return false;
  const std::string& name = call->function.name;
  if (name == "+" || name == "-") {
    return std::ranges::any_of(call->children,
                               [](const auto& each) { return is_utc_clock(*each); });
  }
  return call->children.size() == 1 && call->children[0]->return_type.IsIntegral() &&
         (name == "epoch_ms" || name.starts_with("make_timestamp"));
}

Status check_rounding(const BoundCastExpression& cast, const std::string& text) {
  const LogicalType& type = element_of(cast.return_type);
  // A cast to a decimal that the statement spells out asks for rounding.
  if (!type.IsIntegral() && (type.id() != Id::DECIMAL || !is_implicit_cast(cast))) return ok();
  const size_t scale = type.IsIntegral() ? 0 : DecimalType::GetScale(type);
  for (const absl::string_view number : absl::StrSplit(text, absl::ByAnyChar("[],'\""))) {
    if (decimals_in({number.data(), number.size()}) > scale) {
      return invalid("'{}' would be rounded to fit {}: leave out any quotes, or cast what it meets",
                     std::string(number), type.ToString());
    }
  }
  return ok();
}

bool is_utc(std::string_view zone) {
  if (zone.starts_with("Etc/")) zone.remove_prefix(4);
  return zone == "UTC" || zone == "GMT" || zone == "UCT" || zone == "Universal" || zone == "Zulu";
}

Status check_cast(ClientContext& context, const BoundCastExpression& cast) {
  if (cast.return_type.id() == Id::TIMESTAMP_TZ && is_utc_clock(*cast.child) &&
      !is_utc(time_zone_of(context))) {
    return invalid("{} is a time in UTC, and would be taken for one in {}: add AT TIME ZONE 'UTC'",
                   cast.child->ToString(), time_zone_of(context));
  }
  const bool of_text = element_of(cast.child->return_type) == LogicalType::VARCHAR;
  const bool of_number = cast.child->return_type.IsNumeric() && is_implicit_cast(cast);
  const std::optional<Value> given =
      !cast.try_cast && (of_text || of_number) ? value_of(context, *cast.child) : std::nullopt;
  if (!given) return ok();
  WEIR_TRY(check_time_text(given->ToString(), cast.return_type));
  // PostgreSQL drops the clock too, and its drivers count on that.
  if (cast.return_type == LogicalType::DATE && is_implicit_cast(cast) &&
      !speaks_postgresql(context) && is_past_midnight(given->ToString())) {
    return invalid("'{}' meets a date, and would lose its clock: cast it to DATE or to TIMESTAMPTZ",
                   given->ToString());
  }
  return check_rounding(cast, given->ToString());
}

// The parser writes INTERVAL (n) HOUR as to_hours(trunc(n)), and so for most units.
Status check_count(ClientContext& context, const BoundFunctionExpression& call) {
  const Expression* whole = operand_of_cast(*call.children[0]);
  const BoundFunctionExpression* truncation = whole != nullptr ? call_of(*whole) : nullptr;
  if (truncation == nullptr || truncation->function.name != "trunc") return ok();
  const std::optional<Value> count = value_of(context, *truncation->children[0]);
  if (!count || decimals_in(count->ToString()) == 0) return ok();
  return invalid(
      "INTERVAL would drop the fraction of {0}: write to_seconds({0} * 3600), or the like",
      count->ToString());
}

Status check_call(ClientContext& context, const BoundFunctionExpression& call) {
  const std::string& name = call.function.name;
  const bool counts = name.starts_with("to_") && call.return_type == LogicalType::INTERVAL;
  return counts ? check_count(context, call) : ok();
}

void check_plan(ClientContext& context, LogicalOperator& plan) {
  LogicalOperatorVisitor::EnumerateExpressions(plan, [&](unique_ptr<Expression>* expression) {
    const Status clear = check_literals(context, **expression);
    if (!clear.ok()) throw BinderException("%s", message_of(clear));
  });
  for (const auto& child : plan.children) check_plan(context, *child);
}

}  // namespace

size_t decimals_in(std::string_view number) {
  const std::string plain = absl::StrReplaceAll(
      absl::StripAsciiWhitespace(absl::string_view(number.data(), number.size())), {{"_", ""}});
  if (double unused = 0; !absl::SimpleAtod(plain, &unused)) return 0;
  const size_t end = std::min(plain.find_first_of("eE"), plain.size());
  const size_t point = std::min(plain.find('.'), end);
  const size_t last = std::string_view(plain).substr(0, end).find_last_of("123456789");
  int32_t exponent = 0;
  if (last == plain.npos || plain.find_first_of("xX") != plain.npos ||
      (end < plain.size() && !absl::SimpleAtoi(plain.substr(end + 1), &exponent))) {
    return 0;
  }
  const int64_t place = int64_t(last) - int64_t(point) + (last < point ? 1 : 0);
  return std::max<int64_t>(place - exponent, 0);
}

Status check_time_text(const std::string& text, const LogicalType& type) {
  switch (type.id()) {
    case Id::INTERVAL:
      return check_length_text(text);
    case Id::DATE:
    case Id::TIMESTAMP:
    case Id::TIMESTAMP_SEC:
    case Id::TIMESTAMP_MS:
    case Id::TIMESTAMP_NS:
    case Id::TIMESTAMP_TZ:
      return check_time_literal(text);
    default:
      return ok();
  }
}

// The binder gives its own casts their operand's place in the statement.
bool is_implicit_cast(const Expression& expression) {
  const Expression* operand = operand_of_cast(expression);
  return operand != nullptr && operand->GetQueryLocation() == expression.GetQueryLocation();
}

Status check_literals(ClientContext& context, const Expression& expression) {
  Status clear;
  ExpressionIterator::EnumerateChildren(
      expression, [&](const Expression& child) { clear.Update(check_literals(context, child)); });
  WEIR_TRY(clear);
  if (const BoundFunctionExpression* call = call_of(expression)) return check_call(context, *call);
  if (operand_of_cast(expression) == nullptr) return ok();
  return check_cast(context, expression.Cast<BoundCastExpression>());
}

void add_literal_checks(DBConfig& config) {
  OptimizerExtension extension;
  extension.pre_optimize_function = [](OptimizerExtensionInput& input,
                                       unique_ptr<LogicalOperator>& plan) {
    check_plan(input.context, *plan);
  };
  config.optimizer_extensions.push_back(extension);
}

}  // namespace weir

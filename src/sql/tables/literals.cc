#include "sql/tables/literals.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <duckdb/optimizer/optimizer_extension.hpp>
#include <duckdb/planner/expression/list.hpp>

#include "sql/protocol/numerics.h"
#include "sql/tables/filters.h"
#include "sql/tables/time_text.h"
#include "sql/tables/utc_clocks.h"

namespace weir {
namespace {

using namespace duckdb;
using Id = LogicalTypeId;

LogicalType element_of(const LogicalType& type) {
  return type.id() == Id::LIST ? ListType::GetChildType(type) : type;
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

// A client's decimals may have more digits than a bare `numeric`, so a parameter may be rounded to
// one. But it must keep nine digits, as must any other constant.
Status check_tiny_constant(ClientContext& context, const BoundCastExpression& cast) {
  constexpr double kNineDigitsMin = 1e-10;
  if (cast.return_type != LogicalType::DECIMAL(38, kNumericScale) || cast.try_cast ||
      !speaks_postgresql(context))
    return ok();
  const std::string text = value_of(context, *cast.child).value_or(Value()).ToString();
  double number = 0;
  if (!absl::SimpleAtod(text, &number) || std::abs(number) >= kNineDigitsMin ||
      decimals_in(text) <= kNumericScale)
    return ok();
  return invalid("a bare numeric has {} decimals here, and {} has more: cast it to float",
                 kNumericScale, text);
}

Status check_cast(ClientContext& context, const BoundCastExpression& cast) {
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

bool drops_decimals(const Expression& expression) {
  const LogicalType& type = expression.return_type;
  if (expression.GetExpressionClass() != ExpressionClass::BOUND_FUNCTION ||
      type.id() != Id::DECIMAL || DecimalType::GetScale(type) >= kNumericScale)
    return false;
  const std::string& name = expression.Cast<BoundFunctionExpression>().function.name;
  return name == "round" || name == "trunc";
}

// `is_rounded`: the statement asks for fewer digits anyway, as PostgreSQL's users round a float.
Status check_casts(ClientContext& context, const Expression& expression, bool is_rounded = false) {
  Status clear;
  visit_operands(expression, [&](const Expression& child) {
    clear.Update(check_casts(context, child, drops_decimals(expression)));
  });
  WEIR_TRY(clear);
  if (operand_of_cast(expression) == nullptr) return ok();
  const auto& cast = expression.Cast<BoundCastExpression>();
  if (!is_rounded) WEIR_TRY(check_tiny_constant(context, cast));
  return check_cast(context, cast);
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
  WEIR_TRY(check_utc_clocks(context, expression));
  return check_casts(context, expression);
}

void add_literal_checks(DBConfig& config) {
  OptimizerExtension extension;
  extension.pre_optimize_function = [](OptimizerExtensionInput& input,
                                       unique_ptr<LogicalOperator>& plan) {
    Status clear = check_utc_clocks(input.context, *plan);
    visit_expressions(*plan, [&](const Expression& expression) {
      clear.Update(check_casts(input.context, expression));
    });
    if (!clear.ok()) throw BinderException("%s", message_of(clear));
  };
  config.optimizer_extensions.push_back(extension);
}

}  // namespace weir

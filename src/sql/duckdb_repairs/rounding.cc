#include "sql/duckdb_repairs/rounding.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <charconv>
#include <cmath>
#include <duckdb/common/types/decimal.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>

#include "sql/duckdb_repairs/arithmetic.h"
#include "sql/duckdb_repairs/overloads.h"
#include "sql/tables/expressions.h"

namespace weir {
namespace {

using namespace duckdb;

// Nothing if the error of the product could decide the result.
template <Rounding kRounding>
std::optional<double> round_by_product(double number, int32_t decimals) {
  constexpr int kExactPowerMax = 18;
  if (decimals < 0 || decimals > kExactPowerMax) return {};
  const auto power = static_cast<double>(Hugeint::POWERS_OF_TEN[decimals].lower);
  const double scaled = number * power;
  const auto whole = [](double units) {
    return kRounding == Rounding::nearest ? std::round(units) : std::trunc(units);
  };
  const double rounded = whole(scaled * (1 - 1e-15));
  if (rounded != whole(scaled * (1 + 1e-15)) || std::isinf(rounded)) return {};
  return rounded / power;
}

template <class Float, Rounding kRounding>
Float round_by_digits(Float number, int32_t decimals) {
  if constexpr (std::is_same_v<Float, double>) {
    if (const auto plain = round_by_product<kRounding>(number, decimals)) return *plain;
  }
  constexpr int kScaleMax = 400;  // no float has a digit further from the point
  const int scale = std::clamp(decimals, -kScaleMax, kScaleMax);
  const auto units = units_of(number, Decimal::MAX_WIDTH_DECIMAL, scale, kRounding);
  if (!units) return number;
  const std::string text = fmt::format("{}e{}", units->ToString(), -scale);
  Float rounded = 0;
  if (std::from_chars(text.data(), text.data() + text.size(), rounded).ec != std::errc()) {
    throw OutOfRangeException("%s does not fit a float", text);
  }
  return std::copysign(rounded, number);
}

template <class Float, Rounding kRounding>
void replace(ExtensionLoader& loader, const char* name, const LogicalType& type) {
  overload_of(loader, name, {type, LogicalType::INTEGER}).function =
      [](DataChunk& given, ExpressionState&, Vector& result) {
        BinaryExecutor::Execute<Float, int32_t, Float>(
            given.data[0], given.data[1], result, given.size(), round_by_digits<Float, kRounding>);
      };
}

// DuckDB gives 0 for `round(567.5, -3)`, since its type has no digit for thousands.
void make_room_for_carry(ScalarFunction& overload) {
  static const bind_scalar_function_t kBind = overload.bind;
  overload.bind = [](ClientContext& context, ScalarFunction& function,
                     vector<ExpressionPtr>& operands) {
    const LogicalType type = operands[0]->return_type;
    const std::optional<Value> decimals = value_of(context, *operands[1]);
    if (type.id() == LogicalTypeId::DECIMAL && decimals && decimals->GetValue<int64_t>() < 0) {
      operands[0] = BoundCastExpression::AddCastToType(
          context, std::move(operands[0]),
          LogicalType::DECIMAL(Decimal::MAX_WIDTH_DECIMAL, DecimalType::GetScale(type)));
    }
    return kBind(context, function, operands);
  };
}

}  // namespace

template <class Float>
std::optional<hugeint_t> units_of(Float number, int width, int scale, Rounding rounding) {
  std::array<char, 32> text{};
  constexpr auto kFormat = std::chars_format::scientific;
  constexpr int kDecimals = std::numeric_limits<Float>::digits10 - 1;
  char* const end = rounding == Rounding::as_postgresql
                        ? std::to_chars(text.begin(), text.end(), number, kFormat, kDecimals).ptr
                        : std::to_chars(text.begin(), text.end(), number, kFormat).ptr;
  char* const exponent = std::find(text.begin(), end, 'e');
  if (exponent == end) return {};
  const int kept = std::stoi(std::string(exponent + 1, end)) + 1 + scale;  // digits
  std::string digits;
  std::copy_if(text.begin(), exponent, std::back_inserter(digits), absl::ascii_isdigit);
  if (kept < 0 || number == 0) return 0;
  if (kept > width) return {};
  digits.resize(std::max<size_t>(digits.size(), kept + 1), '0');
  __int128 units = 0;
  for (int index = 0; index < kept; ++index) units = units * 10 + (digits[index] - '0');
  if (digits[kept] >= '5' && rounding != Rounding::toward_zero) units += 1;
  if (units >= units_in(Hugeint::POWERS_OF_TEN[width])) return {};
  return stored(number < 0 ? -units : units);
}
template std::optional<hugeint_t> units_of(float, int, int, Rounding);
template std::optional<hugeint_t> units_of(double, int, int, Rounding);

void mend_rounding(ExtensionLoader& loader) {
  make_room_for_carry(overload_of(loader, "round", {LogicalTypeId::DECIMAL, LogicalType::INTEGER}));
  replace<float, Rounding::nearest>(loader, "round", LogicalType::FLOAT);
  replace<double, Rounding::nearest>(loader, "round", LogicalType::DOUBLE);
  replace<float, Rounding::toward_zero>(loader, "trunc", LogicalType::FLOAT);
  replace<double, Rounding::toward_zero>(loader, "trunc", LogicalType::DOUBLE);
}

// DuckDB's own tells a half by a product too. `roundbankers` calls this one.
const char* const kRoundingMacrosSql = R"sql(
CREATE MACRO round_even(x, n) AS CASE
  WHEN round(x, n + 1) = x AND round(abs(x) * power(10, n + 1)) % 10 = 5 THEN round(x / 2, n) * 2
  ELSE round(x, n) END;
)sql";

}  // namespace weir

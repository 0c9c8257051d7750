// Arithmetic for PostgreSQL's clients. A quotient or a mean of exact numbers is a decimal with the
// digits that PostgreSQL gives it, as far as kQuotientScale has room for them.
#include <boost/multiprecision/cpp_int.hpp>
#include <cmath>
#include <duckdb/common/types/decimal.hpp>

#include "sql/duckdb_repairs/aggregates.h"
#include "sql/duckdb_repairs/arithmetic.h"
#include "sql/duckdb_repairs/overloads.h"
#include "sql/postgresql/postgresql.h"
#include "sql/tables/expressions.h"
#include "sql/tables/filters.h"

namespace weir {
namespace {

using namespace duckdb;
using Units = __int128;
using Wide = boost::multiprecision::int512_t;

constexpr int kDigitsMax = Decimal::MAX_WIDTH_DECIMAL;
constexpr int kQuotientScale = 20;  // what PostgreSQL gives one from 0.0001 to 1

constexpr std::array<Units, kDigitsMax + 1> kPowers = [] {
  std::array<Units, kDigitsMax + 1> powers{1};
  for (size_t at = 1; at < powers.size(); ++at) powers[at] = powers[at - 1] * 10;
  return powers;
}();

Units size_of(Units units) { return units < 0 ? -units : units; }

struct Number {
  Units units = 0;
  int scale = 0;

  // Without the zeros that only its type has.
  Number trimmed() const {
    Number rest = *this;
    for (int step = 16; scale >= kNumericScale && step > 0; step /= 2) {
      if (rest.scale >= step && rest.units % kPowers[step] == 0)
        rest = {rest.units / kPowers[step], rest.scale - step};
    }
    return rest;
  }

  // In base 10,000: the power of the first digit, and that digit.
  std::pair<int, Units> lead() const {
    if (units == 0) return {0, 0};
    const int digits =
        static_cast<int>(std::ranges::upper_bound(kPowers, size_of(units)) - kPowers.begin());
    const int power = (digits - 1 - scale) >> 2;
    const int shift = scale + 4 * power;
    return {power, shift >= 0 ? size_of(units) / kPowers[shift] : size_of(units) * kPowers[-shift]};
  }
};

[[noreturn]] void refuse_size(int scale) {
  throw OutOfRangeException(
      "an exact result here has at most %d digits before its point: round an operand, or cast it "
      "to float",
      kDigitsMax - scale);
}

// Whether rounding to these units would leave too few digits.
bool is_coarse(Units units) { return size_of(units) < kPowers[8]; }

[[noreturn]] void refuse_smallness(int scale) {
  throw OutOfRangeException(
      "this result is too small for the %d decimals of an exact one: cast an operand to float",
      scale);
}

// With halves away from zero.
template <class Integer>
Integer rounded(const Integer& dividend, const Integer& divisor) {
  Integer whole = dividend / divisor;
  const Integer rest = dividend - whole * divisor;
  const auto size = [](const Integer& number) { return number < 0 ? Integer(-number) : number; };
  if (size(rest) < size(divisor) - size(rest)) return whole;
  return (dividend < 0) == (divisor < 0) ? Integer(whole + 1) : Integer(whole - 1);
}

// One for a negative exponent.
Wide power(int exponent) {
  return Wide(kPowers[std::max(exponent, 0) / 2]) * kPowers[(std::max(exponent, 0) + 1) / 2];
}

// left * right / (divisor * 10^shift). Nothing if that has over kDigitsMax digits.
std::optional<Units> scaled(Units left, Units right, Units divisor, int shift) {
  Units above = 0;
  Units below = 0;
  if (std::abs(shift) <= kDigitsMax && !__builtin_mul_overflow(left, right, &above) &&
      !__builtin_mul_overflow(above, kPowers[std::max(-shift, 0)], &above) &&
      !__builtin_mul_overflow(divisor, kPowers[std::max(shift, 0)], &below)) {
    const Units units = below == 1 ? above : rounded(above, below);
    return size_of(units) < kPowers[kDigitsMax] ? std::optional(units) : std::nullopt;
  }
  const Wide units =
      rounded<Wide>(Wide(left) * right * power(-shift), Wide(divisor) * power(shift));
  return abs(units) < kPowers[kDigitsMax] ? std::optional(static_cast<Units>(units)) : std::nullopt;
}

// In units of 10^-scale.
Units quotient_of(Number dividend, Number divisor, int scale) {
  constexpr int kSignificant = 16;
  if (divisor.units == 0) throw OutOfRangeException("division by zero");
  dividend = dividend.trimmed();
  divisor = divisor.trimmed();
  const auto [weight, digit] = dividend.lead();
  const auto [own_weight, own_digit] = divisor.lead();
  const int wanted = kSignificant - 4 * (weight - own_weight - (digit <= own_digit ? 1 : 0));
  const int decimals = std::min(std::max({wanted, dividend.scale, divisor.scale}), scale);
  const int shift = dividend.scale - divisor.scale - decimals;
  const std::optional<Units> units = scaled(dividend.units, 1, divisor.units, shift);
  if (!units || size_of(*units) >= kPowers[kDigitsMax - scale + decimals]) refuse_size(scale);
  if (is_coarse(*units) && dividend.units != 0 &&
      power(shift) * *units * divisor.units != power(-shift) * dividend.units)
    refuse_smallness(scale);
  return *units * kPowers[scale - decimals];
}

bool is_exact(const LogicalType& type) {
  return type.IsIntegral() || type.id() == LogicalTypeId::DECIMAL;
}
int scale_of(const LogicalType& type) {
  return type.id() == LogicalTypeId::DECIMAL ? DecimalType::GetScale(type) : 0;
}
LogicalType decimal(int scale) { return LogicalType::DECIMAL(kDigitsMax, scale); }

// One whose units have 128 bits. A quoted number or a parameter is a bare `numeric`.
LogicalType widened_type(const LogicalType& type) {
  if (type == LogicalType::VARCHAR) return decimal(kNumericScale);
  return is_exact(type) && type.InternalType() == PhysicalType::INT128 ? type
                                                                       : decimal(scale_of(type));
}

template <class Operation>
void take_exactly(ScalarFunction& function, const char* name, const Operands& operands, int scale,
                  Operation operation) {
  function = ScalarFunction(
      name, {widened_type(operands[0]->return_type), widened_type(operands[1]->return_type)},
      decimal(scale), [operation, scale](DataChunk& given, ExpressionState&, Vector& result) {
        const int left_scale = scale_of(given.data[0].GetType());
        const int right_scale = scale_of(given.data[1].GetType());
        BinaryExecutor::Execute<hugeint_t, hugeint_t, hugeint_t>(
            given.data[0], given.data[1], result, given.size(),
            [&](hugeint_t left, hugeint_t right) {
              return stored(
                  operation({units_in(left), left_scale}, {units_in(right), right_scale}, scale));
            });
      });
  BaseScalarFunction::SetReturnsError(function);
  forbid_copies(function);
}

template <class Left, class Right>
void check_divisors(DataChunk& given) {
  std::array<UnifiedVectorFormat, 2> cells;
  given.data[1].ToUnifiedFormat(given.size(), cells[1]);
  const Right* divisors = UnifiedVectorFormat::GetData<Right>(cells[1]);
  if (given.data[1].GetVectorType() == VectorType::CONSTANT_VECTOR && divisors[0] != Right(0))
    return;
  given.data[0].ToUnifiedFormat(given.size(), cells[0]);
  for (idx_t row = 0; row < given.size(); ++row) {
    const idx_t left = cells[0].sel->get_index(row);
    const idx_t right = cells[1].sel->get_index(row);
    if (divisors[right] != Right(0) || !cells[0].validity.RowIsValid(left) ||
        !cells[1].validity.RowIsValid(right))
      continue;
    if constexpr (std::is_floating_point_v<Left>) {
      if (std::isnan(UnifiedVectorFormat::GetData<Left>(cells[0])[left])) continue;
    }
    throw OutOfRangeException("division by zero");
  }
}

void refuse_zero(DataChunk& given) {
  const bool of_floats = given.data[0].GetType().IsFloating();
  switch (GetTypeIdSize(given.data[1].GetType().InternalType())) {
    case 1:
      return check_divisors<int8_t, int8_t>(given);
    case 2:
      return check_divisors<int16_t, int16_t>(given);
    case 4:
      return of_floats ? check_divisors<float, float>(given)
                       : check_divisors<int32_t, int32_t>(given);
    case 8:
      if (of_floats) return check_divisors<double, double>(given);
      return given.data[1].GetType().IsFloating() ? check_divisors<interval_t, double>(given)
                                                  : check_divisors<int64_t, int64_t>(given);
    default:
      return check_divisors<hugeint_t, hugeint_t>(given);
  }
}

BoundData bind_checked(BoundCall& call) {
  BoundData bound = call.own();
  check_first(call.function, refuse_zero);
  return bound;
}

BoundData bind_quotient(BoundCall& call) {
  const LogicalType& left = call.operands[0]->return_type;
  const LogicalType& right = call.operands[1]->return_type;
  const auto fits = [](const LogicalType& type) {
    return is_exact(type) || type == LogicalType::VARCHAR || type == LogicalType::SQLNULL;
  };
  if (!fits(left) || !fits(right) || !(is_exact(left) || is_exact(right)))
    return bind_checked(call);
  take_exactly(call.function, kExactQuotient, call.operands, kQuotientScale, quotient_of);
  return nullptr;
}

// DuckDB's product has the decimals of both factors, which soon leaves no room before the point.
BoundData bind_product(BoundCall& call) {
  const int left = scale_of(call.operands[0]->return_type);
  const int right = scale_of(call.operands[1]->return_type);
  const bool is_cut = left + right > kQuotientScale;
  const auto is_wide = [](const ExpressionPtr& factor) {
    return factor->return_type.InternalType() == PhysicalType::INT128;
  };
  if (!is_cut && std::ranges::none_of(call.operands, is_wide)) return call.own();
  // A row's value may be noise, which the statement is about to round away.
  const bool is_literal = std::ranges::all_of(
      call.operands, [](const ExpressionPtr& factor) { return factor->IsFoldable(); });
  take_exactly(call.function, "exact_product", call.operands,
               is_cut ? std::max({left, right, int{kNumericScale}}) : left + right,
               [is_literal](Number one, Number other, int scale) {
                 const int shift = one.scale + other.scale - scale;
                 const auto units = scaled(one.units, other.units, 1, shift);
                 if (!units) refuse_size(scale);
                 if (is_literal && is_coarse(*units) &&
                     power(shift) * *units != Wide(one.units) * other.units)
                   refuse_smallness(scale);
                 return *units;
               });
  return nullptr;
}

// DuckDB would take a decimal and a quoted number, or a parameter without a type, as floats.
template <char kOperator>
BoundData bind_with_quoted(BoundCall& call) {
  const auto count = [&](LogicalTypeId type) {
    return std::ranges::count_if(call.operands,
                                 [&](const auto& each) { return each->return_type.id() == type; });
  };
  if (count(LogicalTypeId::DECIMAL) != 1 || count(LogicalTypeId::VARCHAR) != 1) return call.own();
  for (size_t at = 0; at < call.operands.size(); ++at) {
    call.function.arguments[at] = widened_type(call.operands[at]->return_type);
  }
  call.function.bind_expression = [](FunctionBindExpressionInput& input) {
    return bind_call(input.context, std::array{kOperator, '\0'}.data(), std::move(input.children));
  };
  return nullptr;
}

// `//` of other numbers would keep the fraction.
BoundData refuse_fractions(BoundCall& call) {
  throw BinderException("%s takes integers: cast its operands, or write floor(a / b)",
                        call.function.name);
}

template <class Float>
BoundData bind_round_to_even(BoundCall& call) {
  call.function.function = [](DataChunk& given, ExpressionState&, Vector& result) {
    UnaryExecutor::Execute<Float, Float>(given.data[0], result, given.size(),
                                         [](Float number) { return std::nearbyint(number); });
  };
  return nullptr;
}

Units rounded_down(const Units& dividend, const Units& divisor) {
  return (dividend < 0 ? dividend - divisor + 1 : dividend) / divisor;
}

Units rounded_up(const Units& dividend, const Units& divisor) {
  return -rounded_down(-dividend, divisor);
}
Units cut_off(const Units& dividend, const Units& divisor) { return dividend / divisor; }

// The same digits as DuckDB's own, which takes a microsecond to drop those of a quotient.
template <Units (*kDivide)(const Units&, const Units&)>
BoundData bind_cut(BoundCall& call) {
  const std::optional<Value> decimals =
      call.operands.size() > 1 ? value_of(call.context, *call.operands[1]) : Value(0);
  BoundData bound = call.own();
  const int dropped = scale_of(call.operands[0]->return_type) - scale_of(call.function.return_type);
  if (call.operands[0]->return_type.InternalType() != PhysicalType::INT128 || dropped <= 0 ||
      !decimals || decimals->GetValue<int64_t>() < 0)
    return bound;
  call.function.function = [power = kPowers[dropped]](DataChunk& given, ExpressionState&,
                                                      Vector& result) {
    UnaryExecutor::Execute<hugeint_t, hugeint_t>(
        given.data[0], result, given.size(),
        [&](hugeint_t units) { return stored(kDivide(units_in(units), power)); });
  };
  return bound;
}

bool cast_shorter(Vector& numbers, Vector& result, idx_t count, CastParameters& parameters) {
  const int scale = scale_of(result.GetType());
  const Units power = kPowers[scale_of(numbers.GetType()) - scale];
  Vector shorter(result.GetType().IsIntegral() ? LogicalType::HUGEINT : decimal(scale), count);
  UnaryExecutor::Execute<hugeint_t, hugeint_t>(numbers, shorter, count, [&](hugeint_t units) {
    return stored(rounded(units_in(units), power));
  });
  return VectorOperations::DefaultTryCast(shorter, result, count, parameters.error_message);
}

struct MeanScale final : FunctionData {
  explicit MeanScale(int given) : scale(given) {}
  unique_ptr<FunctionData> Copy() const override { return make_uniq<MeanScale>(scale); }
  bool Equals(const FunctionData& other) const override {
    return scale == other.Cast<MeanScale>().scale;
  }
  int scale;  // of the operand
};

struct Sum {
  hugeint_t units;
  int64_t count;

  void add(Units more, int64_t rows) {
    if (__builtin_add_overflow(units_in(units), more, &more)) refuse_size(0);
    units = stored(more);
    count += rows;
  }
};

// NOLINTBEGIN(readability-identifier-naming): DuckDB calls these by name
struct Mean {
  static bool IgnoreNull() { return true; }
  template <class State>
  static void Initialize(State& sum) {
    sum = {0, 0};
  }
  template <class Input, class State, class>
  static void Operation(State& sum, const Input& value, AggregateUnaryInput&) {
    sum.add(units_in(value), 1);
  }
  template <class Input, class State, class>
  static void ConstantOperation(State& sum, const Input& value, AggregateUnaryInput&, idx_t count) {
    for (idx_t row = 0; row < count; ++row) sum.add(units_in(value), 1);
  }
  template <class State, class>
  static void Combine(const State& part, State& sum, AggregateInputData&) {
    sum.add(units_in(part.units), part.count);
  }
  template <class Result, class State>
  static void Finalize(State& sum, Result& mean, AggregateFinalizeData& data) {
    if (sum.count == 0) return data.ReturnNull();
    const Number total{units_in(sum.units), data.input.bind_data->Cast<MeanScale>().scale};
    mean = stored(quotient_of(total, {sum.count, 0}, scale_of(data.result.GetType())));
  }
};

struct Total : Mean {
  template <class Result, class State>
  static void Finalize(State& sum, Result& total, AggregateFinalizeData& data) {
    if (sum.count == 0) return data.ReturnNull();
    if (!Hugeint::TryCast(sum.units, total)) throw OutOfRangeException("bigint out of range");
  }
};
// NOLINTEND(readability-identifier-naming)

BoundData bind_as_duckdb(ClientContext& context, AggregateFunction& function, Operands& operands) {
  function.bind = static_cast<OwnBind&>(*function.function_info).bind;
  return function.bind != nullptr ? function.bind(context, function, operands) : nullptr;
}

// A sum of short integers is a `bigint`, and so is divided as an integer.
BoundData bind_total(ClientContext& context, AggregateFunction& function, Operands& operands) {
  if (!speaks_postgresql(context)) return bind_as_duckdb(context, function, operands);
  function = AggregateFunction::UnaryAggregate<Sum, hugeint_t, int64_t, Total>(LogicalType::HUGEINT,
                                                                               LogicalType::BIGINT);
  function.name = "whole_sum";
  forbid_copies(function);
  return nullptr;
}

unique_ptr<FunctionData> bind_mean(ClientContext& context, AggregateFunction& function,
                                   Operands& operands) {
  const LogicalType type = operands[0]->return_type;
  if (!is_exact(type) || !speaks_postgresql(context))
    return bind_as_duckdb(context, function, operands);
  // A mean of `time_ns` has 19 digits before its point.
  const int scale = type == LogicalType::BIGINT ? kNumericScale : kQuotientScale;
  function = AggregateFunction::UnaryAggregate<Sum, hugeint_t, hugeint_t, Mean>(widened_type(type),
                                                                                decimal(scale));
  function.name = "exact_mean";
  forbid_copies(function);
  return make_uniq<MeanScale>(scale_of(type));
}

}  // namespace

cast_function_t postgresql_cast_to_number(const LogicalType& source, const LogicalType& target) {
  const bool shortens = is_exact(target) && scale_of(source) > scale_of(target);
  return shortens && source.InternalType() == PhysicalType::INT128 ? cast_shorter : nullptr;
}

void mend_postgresql_numbers(ExtensionLoader& loader) {
  for (ScalarFunction& overload : loader.GetFunction("/").functions.functions) {
    bind_for_postgresql(overload, bind_quotient, Nulls::bound);
  }
  for (const char* name : {"%", "mod"}) {
    for (ScalarFunction& overload : loader.GetFunction(name).functions.functions) {
      bind_for_postgresql(overload, bind_checked);
    }
  }
  bind_for_postgresql(overload_of(loader, "*", {LogicalTypeId::DECIMAL, LogicalTypeId::DECIMAL}),
                      bind_product);
  for (const auto& [name, bind] : {std::pair("floor", &bind_cut<rounded_down>),
                                   {"ceil", &bind_cut<rounded_up>},
                                   {"ceiling", &bind_cut<rounded_up>},
                                   {"trunc", &bind_cut<cut_off>},
                                   {"round", &bind_cut<rounded<Units>>}}) {
    for (ScalarFunction& overload : loader.GetFunction(name).functions.functions) {
      if (overload.arguments[0].id() == LogicalTypeId::DECIMAL) bind_for_postgresql(overload, bind);
    }
  }
  const vector<LogicalType> doubles(2, LogicalType::DOUBLE);
  bind_for_postgresql(overload_of(loader, "+", doubles), bind_with_quoted<'+'>);
  bind_for_postgresql(overload_of(loader, "-", doubles), bind_with_quoted<'-'>);
  bind_for_postgresql(overload_of(loader, "*", doubles), bind_with_quoted<'*'>);
  for (const LogicalTypeId type : {LogicalType::FLOAT, LogicalType::DOUBLE}) {
    bind_for_postgresql(overload_of(loader, "//", {type, type}), refuse_fractions);
    bind_for_postgresql(overload_of(loader, "round", {type}), type == LogicalType::FLOAT
                                                                  ? bind_round_to_even<float>
                                                                  : bind_round_to_even<double>);
  }
  for (AggregateFunction& overload : overloads_of(loader.GetDatabaseInstance(), "avg")) {
    if (!is_exact(overload.arguments[0])) continue;
    overload.function_info = make_shared_ptr<OwnBind>(overload.bind);
    overload.bind = bind_mean;
  }
  for (AggregateFunction& overload : overloads_of(loader.GetDatabaseInstance(), "sum")) {
    if (overload.arguments[0] != LogicalType::SMALLINT &&
        overload.arguments[0] != LogicalType::INTEGER)
      continue;
    overload.function_info = make_shared_ptr<OwnBind>(overload.bind);
    overload.bind = bind_total;
  }
}

}  // namespace weir

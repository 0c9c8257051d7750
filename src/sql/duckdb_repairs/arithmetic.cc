#include "sql/duckdb_repairs/arithmetic.h"

#include <cmath>
#include <duckdb/common/types/decimal.hpp>
#include <duckdb/function/function_binder.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <numeric>
#include <span>

#include "sql/duckdb_repairs/overloads.h"
#include "sql/tables/expressions.h"
#include "sql/tables/literals.h"

namespace weir {
namespace {

using namespace duckdb;

void divide(DataChunk& arguments, ExpressionState&, Vector& result) {
  const int shift = DecimalType::GetScale(arguments.data[1].GetType()) -
                    DecimalType::GetScale(arguments.data[0].GetType());
  const long double up = widened(Hugeint::POWERS_OF_TEN[std::max(shift, 0)]);
  const long double down = widened(Hugeint::POWERS_OF_TEN[std::max(-shift, 0)]);
  BinaryExecutor::Execute<hugeint_t, hugeint_t, double>(
      arguments.data[0], arguments.data[1], result, arguments.size(),
      [&](hugeint_t dividend, hugeint_t divisor) {
        return static_cast<double>(widened(dividend) * up / (widened(divisor) * down));
      });
}

// Both get units of 128 bits.
unique_ptr<FunctionData> bind(ClientContext&, ScalarFunction& function,
                              vector<ExpressionPtr>& operands) {
  for (size_t index = 0; index < operands.size(); ++index) {
    const LogicalType& type = operands[index]->return_type;
    const bool is_decimal = type.id() == LogicalTypeId::DECIMAL;
    function.arguments[index] =
        is_decimal && type.InternalType() == PhysicalType::INT128
            ? type
            : LogicalType::DECIMAL(Decimal::MAX_WIDTH_DECIMAL,
                                   is_decimal ? DecimalType::GetScale(type) : 0);
  }
  return nullptr;
}

// Null leaves the division of doubles as it is.
ExpressionPtr bind_division(FunctionBindExpressionInput& input) {
  vector<ExpressionPtr> operands;
  bool has_decimal = false;
  for (const ExpressionPtr& operand : input.children) {
    if (!is_implicit_cast(*operand)) return nullptr;
    const LogicalType& type = operand->Cast<BoundCastExpression>().child->return_type;
    if (type.id() != LogicalTypeId::DECIMAL && !type.IsIntegral()) return nullptr;
    has_decimal = has_decimal || type.id() == LogicalTypeId::DECIMAL;
  }
  if (!has_decimal) return nullptr;
  for (ExpressionPtr& operand : input.children) {
    operands.push_back(std::move(operand->Cast<BoundCastExpression>().child));
  }
  ErrorData error;
  ExpressionPtr quotient =
      FunctionBinder(input.context)
          .BindScalarFunction(DEFAULT_SCHEMA, kExactQuotient, std::move(operands), error);
  if (!quotient) error.Throw();
  return quotient;
}

// DuckDB falls back on doubles if the operands' common type could overflow. This fails if it does.
void keep_remainders_exact(ScalarFunction& overload) {
  static const bind_scalar_function_t kBind = overload.bind;
  overload.bind = [](ClientContext& context, ScalarFunction& function,
                     vector<ExpressionPtr>& operands) {
    unique_ptr<FunctionData> bound = kBind(context, function, operands);
    if (function.return_type != LogicalType::DOUBLE) return bound;
    uint8_t scale = 0;
    for (const ExpressionPtr& operand : operands) {
      const LogicalType& type = operand->return_type;
      if (type.id() == LogicalTypeId::DECIMAL) scale = std::max(scale, DecimalType::GetScale(type));
    }
    for (ExpressionPtr& operand : operands) {
      operand = BoundCastExpression::AddCastToType(
          context, std::move(operand), LogicalType::DECIMAL(Decimal::MAX_WIDTH_DECIMAL, scale));
    }
    return kBind(context, function, operands);
  };
}

ExpressionPtr bind_rounding(FunctionBindExpressionInput& input) {
  if (!is_implicit_cast(*input.children[0])) return nullptr;
  ExpressionPtr& given = input.children[0]->Cast<BoundCastExpression>().child;
  return given->return_type == LogicalType::HUGEINT ? std::move(given) : nullptr;
}

// NaN if either list has a NaN, or only zeros. A long double holds the square of any double.
long double cosine_of(std::span<const double> left, std::span<const double> right) {
  const auto product = [](std::span<const double> one, std::span<const double> other) {
    return std::inner_product(one.begin(), one.end(), other.begin(), 0.0L, std::plus(),
                              std::multiplies<long double>());
  };
  return product(left, right) / std::sqrt(product(left, left) * product(right, right));
}

// Flat, and so are its elements.
Vector as_lists_of_doubles(Vector& given, idx_t count) {
  Vector cast(LogicalType::LIST(LogicalType::DOUBLE), count);
  VectorOperations::DefaultCast(given, cast, count);
  Vector flat(cast.GetType(), count);
  VectorOperations::Copy(cast, flat, count, 0, 0);
  return flat;
}

std::span<const double> list_at(Vector& lists, idx_t row) {
  const list_entry_t list = FlatVector::GetData<list_entry_t>(lists)[row];
  return {FlatVector::GetData<double>(ListVector::GetEntry(lists)) + list.offset, list.length};
}

// DuckDB gives -1, as of opposites, wherever its quotient is NaN. It still checks the arguments.
void mend_cosines(ScalarFunction& overload, bool is_distance) {
  overload.function = [is_distance, original = overload.function](
                          DataChunk& arguments, ExpressionState& state, Vector& result) {
    original(arguments, state, result);
    Vector left = as_lists_of_doubles(arguments.data[0], arguments.size());
    Vector right = as_lists_of_doubles(arguments.data[1], arguments.size());
    const bool is_constant = result.GetVectorType() == VectorType::CONSTANT_VECTOR;
    for (idx_t row = 0; row < (is_constant ? 1 : arguments.size()); ++row) {
      if (result.GetValue(row).IsNull()) continue;
      const auto cosine = static_cast<double>(cosine_of(list_at(left, row), list_at(right, row)));
      result.SetValue(row, Value::DOUBLE(is_distance ? 1 - cosine : cosine));
    }
  };
}

}  // namespace

void mend_arithmetic(ExtensionLoader& loader) {
  for (const std::string name : {"list_cosine_similarity", "array_cosine_similarity",
                                 "list_cosine_distance", "array_cosine_distance", "<=>"}) {
    for (ScalarFunction& overload : loader.GetFunction(name).functions.functions) {
      mend_cosines(overload, !name.ends_with("similarity"));
    }
  }
  for (const char* name : {"%", "mod"}) {
    keep_remainders_exact(
        overload_of(loader, name, {LogicalTypeId::DECIMAL, LogicalTypeId::DECIMAL}));
  }
  for (const char* name : {"floor", "ceil", "ceiling"}) {
    overload_of(loader, name, {LogicalType::DOUBLE}).bind_expression = bind_rounding;
  }
  loader.RegisterFunction(ScalarFunction(kExactQuotient, {LogicalType::ANY, LogicalType::ANY},
                                         LogicalType::DOUBLE, divide, bind));
  overload_of(loader, "/", {LogicalType::DOUBLE, LogicalType::DOUBLE}).bind_expression =
      bind_division;
}

}  // namespace weir

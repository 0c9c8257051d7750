#include "sql/duckdb_repairs/exact_formulas.h"

#include <cmath>
#include <duckdb/common/types/decimal.hpp>
#include <duckdb/function/function_binder.hpp>
#include <duckdb/planner/expression/list.hpp>

#include "sql/duckdb_repairs/arithmetic.h"
#include "sql/duckdb_repairs/overloads.h"
#include "sql/tables/expressions.h"
#include "sql/tables/literals.h"

namespace weir {
namespace {

using namespace duckdb;

// `a / b * c` is exact_formula('xx/x*', a, b, c): each x takes the next operand.
constexpr const char* kName = "exact_formula";
// Of 16 operands. Each adds at most 76 digits, and a long double reaches 1e4932.
constexpr size_t kStepsMax = 31;

// Exact while both parts fit a long double's 64 bits, and beyond that better than doubles.
struct Fraction {
  long double above = 0;
  long double below = 1;  // never negative
};

// A fraction for each row, in units of 10^-scale.
struct Fractions {
  std::vector<Fraction> rows;
  int scale = 0;

  void rescale(int to) {
    const long double power = std::pow(10.0L, std::abs(to - scale));
    for (Fraction& row : rows) (to > scale ? row.above : row.below) *= power;
    scale = to;
  }
};

int scale_of(const LogicalType& type) {
  return type.id() == LogicalTypeId::DECIMAL ? DecimalType::GetScale(type) : 0;
}

Fractions read_operand(Vector& operand, idx_t count, ValidityMask& valid) {
  if (operand.GetType().InternalType() != PhysicalType::INT128) {
    throw InvalidInputException("%s takes numbers of 128 bits", kName);
  }
  UnifiedVectorFormat cells;
  operand.ToUnifiedFormat(count, cells);
  Fractions read{std::vector<Fraction>(count), scale_of(operand.GetType())};
  for (idx_t row = 0; row < count; ++row) {
    const idx_t index = cells.sel->get_index(row);
    if (cells.validity.RowIsValid(index)) {
      read.rows[row].above = widened(UnifiedVectorFormat::GetData<hugeint_t>(cells)[index]);
    } else {
      valid.SetInvalid(row);
    }
  }
  return read;
}

Fraction combined(char step, Fraction left, Fraction right) {
  if (step == '*') return {left.above * right.above, left.below * right.below};
  if (step == '/') {
    return {left.above * std::copysign(right.below, right.above),
            left.below * std::abs(right.above)};
  }
  if (step == '-') right.above = -right.above;
  if (left.below == 0 && right.below == 0) {
    // Each is infinite or NaN. The parts stay finite, so that a later division can give zero.
    const auto sum = left.above / left.below + right.above / right.below;
    return {std::isnan(sum) ? 0.0 : sum > 0 ? 1.0 : -1.0, 0};
  }
  if (left.below == right.below) return {left.above + right.above, left.below};
  return {left.above * right.below + right.above * left.below, left.below * right.below};
}

void combine(char step, Fractions& left, Fractions right) {
  if (step == '*' || step == '/') {
    left.scale += step == '*' ? right.scale : -right.scale;
  } else {
    (left.scale < right.scale ? left : right).rescale(std::max(left.scale, right.scale));
  }
  for (size_t row = 0; row < left.rows.size(); ++row) {
    left.rows[row] = combined(step, left.rows[row], right.rows[row]);
  }
}

void evaluate(DataChunk& arguments, ExpressionState&, Vector& result) {
  const bool is_constant = arguments.AllConstant();
  const idx_t count = is_constant ? 1 : arguments.size();
  const std::string steps = arguments.data[0].GetValue(0).ToString();
  result.SetVectorType(VectorType::FLAT_VECTOR);
  FlatVector::Validity(result).Reset();
  std::vector<Fractions> stack;
  bool is_sound = steps.size() <= kStepsMax;
  for (size_t at = 0, next = 1; is_sound && at < steps.size(); ++at) {
    if (steps[at] == 'x' && next < arguments.ColumnCount()) {
      stack.push_back(read_operand(arguments.data[next++], count, FlatVector::Validity(result)));
    } else if (stack.size() >= 2) {
      combine(steps[at], stack[stack.size() - 2], std::move(stack.back()));
      stack.pop_back();
    } else {
      is_sound = false;
    }
  }
  if (!is_sound || stack.size() != 1) throw InvalidInputException("%s has wrong steps", kName);
  stack[0].rescale(0);
  for (idx_t row = 0; row < count; ++row) {
    const auto [above, below] = stack[0].rows[row];
    FlatVector::GetData<double>(result)[row] = static_cast<double>(above / below);
  }
  if (is_constant) result.SetVectorType(VectorType::CONSTANT_VECTOR);
}

struct Formula {
  std::string steps;
  std::vector<ExpressionPtr*> operands;

  // False unless the double is an exact number that was cast, or a formula of such.
  bool add(Expression& term) {
    if (is_implicit_cast(term)) {
      ExpressionPtr& operand = term.Cast<BoundCastExpression>().child;
      const LogicalType& type = operand->return_type;
      operands.push_back(&operand);
      steps += 'x';
      return type.id() == LogicalTypeId::DECIMAL ||
             (type.IsIntegral() && type != LogicalType::UHUGEINT);
    }
    const BoundFunctionExpression* call = call_of(term);
    if (call == nullptr) return false;
    vector<ExpressionPtr>& parts = term.Cast<BoundFunctionExpression>().children;
    if (call->function.name == "/") return add_step('/', parts);
    const Value* own = call->function.name == kName ? constant_of(*parts[0]) : nullptr;
    if (own == nullptr && call->function.name != kExactQuotient) return false;
    steps += own != nullptr ? own->ToString() : "xx/";
    for (size_t at = own != nullptr ? 1 : 0; at < parts.size(); ++at) {
      operands.push_back(&parts[at]);
    }
    return true;
  }

  bool add_step(char step, const vector<ExpressionPtr>& terms) {
    if (!add(*terms[0]) || !add(*terms[1])) return false;
    steps += step;
    return steps.size() <= kStepsMax;
  }
};

// Null leaves the operator of doubles as it is.
template <char kStep>
ExpressionPtr bind_step(FunctionBindExpressionInput& input) {
  Formula formula;
  if (!formula.add_step(kStep, input.children) || formula.operands.size() < 3) return nullptr;
  vector<ExpressionPtr> arguments;
  arguments.push_back(make_uniq<BoundConstantExpression>(Value(formula.steps)));
  for (ExpressionPtr* operand : formula.operands) {
    const int scale = scale_of((*operand)->return_type);
    arguments.push_back(BoundCastExpression::AddCastToType(
        input.context, std::move(*operand),
        scale > 0 ? LogicalType::DECIMAL(Decimal::MAX_WIDTH_DECIMAL, scale)
                  : LogicalType::HUGEINT));
  }
  ErrorData error;
  ExpressionPtr bound = FunctionBinder(input.context)
                            .BindScalarFunction(DEFAULT_SCHEMA, kName, std::move(arguments), error);
  if (!bound) error.Throw();
  return bound;
}

}  // namespace

void keep_formulas_exact(ExtensionLoader& loader) {
  ScalarFunction formula(kName, {LogicalType::VARCHAR}, LogicalType::DOUBLE, evaluate);
  formula.varargs = LogicalType::ANY;
  loader.RegisterFunction(std::move(formula));
  const auto of_doubles = [&](const char* name) -> ScalarFunction& {
    return overload_of(loader, name, {LogicalType::DOUBLE, LogicalType::DOUBLE});
  };
  of_doubles("+").bind_expression = bind_step<'+'>;
  of_doubles("-").bind_expression = bind_step<'-'>;
  of_doubles("*").bind_expression = bind_step<'*'>;
  static const function_bind_expression_t kBindQuotient = of_doubles("/").bind_expression;
  of_doubles("/").bind_expression = [](FunctionBindExpressionInput& input) {
    ExpressionPtr bound = bind_step<'/'>(input);
    return bound ? std::move(bound) : kBindQuotient(input);
  };
}

}  // namespace weir

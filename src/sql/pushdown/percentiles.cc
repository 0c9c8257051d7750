#include "sql/pushdown/percentiles.h"

#include <cmath>
#include <duckdb/planner/expression/bound_aggregate_expression.hpp>

#include "sql/duckdb_repairs/aggregates.h"
#include "sql/pushdown/value_pile.h"
#include "sql/tables/expressions.h"

namespace weir {
namespace {

using namespace duckdb;

// Each costs a pass over the values.
constexpr size_t kFractionsMax = 8;

struct Percentiles final : FunctionData, AggregateFunctionInfo {
  unique_ptr<FunctionData> Copy() const override { return make_uniq<Percentiles>(*this); }
  bool Equals(const FunctionData& other) const override { return this == &other; }

  // DuckDB counts with a decimal fraction exactly.
  struct Fraction {
    double value = 0;
    __int128 digits = 0;
    __int128 unit = 0;
  };

  double of(ValuePile& pile, const Fraction& fraction) const {
    const size_t count = pile.size();
    if (interpolates) {
      const double place = static_cast<double>(count - 1) * fraction.value;
      const auto [low, high] = pile.at_and_after(static_cast<size_t>(place));
      const double share = place - std::floor(place);
      return share == 0 ? low : low * (1 - share) + high * share;
    }
    const auto all = static_cast<double>(count);
    const size_t above =
        fraction.unit > 0
            ? static_cast<size_t>(count * (fraction.unit - fraction.digits) / fraction.unit)
            : static_cast<size_t>(all - all * fraction.value);
    return pile.at_and_after(std::max<size_t>(count - above, 1) - 1).first;
  }

  bool interpolates = true;
  std::vector<Fraction> fractions;
};

std::optional<Percentiles> percentiles_in(ClientContext& context, const std::string& name,
                                          const vector<ExpressionPtr>& arguments) {
  const std::optional<Value> given = name == "median"        ? Value::DOUBLE(0.5)
                                     : arguments.size() == 2 ? value_of(context, *arguments[1])
                                                             : std::nullopt;
  if (!given) return std::nullopt;
  Percentiles wanted;
  wanted.interpolates = name == "median" || name == "quantile_cont";
  for (const Value& each : given->type().id() == LogicalTypeId::LIST
                               ? ListValue::GetChildren(*given)
                               : vector<Value>{*given}) {
    if (each.IsNull() || !each.type().IsNumeric() || std::signbit(each.GetValue<double>()))
      return std::nullopt;
    Percentiles::Fraction& fraction = wanted.fractions.emplace_back(each.GetValue<double>());
    if (each.type().id() != LogicalTypeId::DECIMAL) continue;
    if (DecimalType::GetScale(each.type()) > 18) return std::nullopt;
    fraction.digits = IntegralValue::Get(each).lower;
    fraction.unit = Hugeint::POWERS_OF_TEN[DecimalType::GetScale(each.type())].lower;
  }
  return wanted.fractions.empty() || wanted.fractions.size() > kFractionsMax
             ? std::nullopt
             : std::optional(wanted);
}

unique_ptr<FunctionData> bind_and_note(ClientContext& context, AggregateFunction& function,
                                       vector<ExpressionPtr>& arguments) {
  const std::optional<Percentiles> wanted = percentiles_in(context, function.name, arguments);
  function.bind = static_cast<OwnBind&>(*function.function_info).bind;
  unique_ptr<FunctionData> bound = function.bind(context, function, arguments);
  if (wanted) function.function_info = make_shared_ptr<Percentiles>(*wanted);
  return bound;
}

struct Piling {
  static bool IgnoreNull() { return true; }
  template <class State>
  static void Initialize(State& pile) {
    new (&pile) State();
  }
  template <class State>
  static void Destroy(State& pile, AggregateInputData&) {
    pile.~State();
  }
  template <class Input, class State, class Self>
  static void Operation(State& pile, const Input& value, AggregateUnaryInput&) {
    pile.add(value);
  }
  template <class Input, class State, class Self>
  static void ConstantOperation(State& pile, const Input& value, AggregateUnaryInput&, idx_t rows) {
    while (rows-- > 0) pile.add(value);
  }
  template <class State, class Self>
  static void Combine(const State& from, State& to, AggregateInputData&) {
    to.add(from);
  }

  template <class Output, class State>
  static void Finalize(State& pile, Output& out, AggregateFinalizeData& data) {
    if (pile.size() == 0) return data.ReturnNull();
    const auto& wanted = static_cast<const Percentiles&>(*data.input.bind_data);
    if constexpr (std::is_same_v<Output, double>) {
      out = wanted.of(pile, wanted.fractions[0]);
    } else {
      out = {ListVector::GetListSize(data.result), wanted.fractions.size()};
      for (const auto& fraction : wanted.fractions)
        ListVector::PushBack(data.result, Value::DOUBLE(wanted.of(pile, fraction)));
    }
  }
};

void pile_chunk(Vector* inputs, AggregateInputData& data, idx_t input_count, data_ptr_t pile,
                idx_t rows) {
  if (inputs->GetVectorType() == VectorType::FLAT_VECTOR &&
      FlatVector::Validity(*inputs).AllValid()) {
    return reinterpret_cast<ValuePile*>(pile)->add({FlatVector::GetData<double>(*inputs), rows});
  }
  AggregateFunction::UnaryUpdate<ValuePile, double, Piling>(inputs, data, input_count, pile, rows);
}

template <class Output>
AggregateFunction piling(const LogicalType& type) {
  return AggregateFunction::UnaryAggregateDestructor<ValuePile, double, Output, Piling,
                                                     AggregateDestructorType::LEGACY>(
      LogicalType::DOUBLE, type);
}

}  // namespace

void note_percentiles(DatabaseInstance& database) {
  for (const char* name : {"median", "quantile", "quantile_cont", "quantile_disc"}) {
    for (AggregateFunction& overload : overloads_of(database, name)) {
      if (overload.function_info || overload.bind == nullptr) continue;
      overload.function_info =
          make_shared_ptr<OwnBind>(std::exchange(overload.bind, bind_and_note));
    }
  }
}

void speed_up_percentiles(LogicalOperator& aggregate) {
  for (ExpressionPtr& expression : aggregate.expressions) {
    auto& call = expression->Cast<BoundAggregateExpression>();
    const auto* wanted = dynamic_cast<const Percentiles*>(call.function.function_info.get());
    if (wanted == nullptr || call.order_bys || call.children.size() != 1 ||
        call.children[0]->return_type != LogicalType::DOUBLE)
      continue;
    call.bind_info = wanted->Copy();
    const std::string name = call.function.name;
    call.function = call.return_type == LogicalType::DOUBLE
                        ? piling<double>(call.return_type)
                        : piling<list_entry_t>(call.return_type);
    call.function.name = name;
    call.function.simple_update = pile_chunk;
    call.function.order_dependent = AggregateOrderDependent::NOT_ORDER_DEPENDENT;
  }
}

}  // namespace weir

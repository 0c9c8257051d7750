#include "sql/duckdb_repairs/intervals.h"

#include <fmt/format.h>

#include <cmath>
#include <duckdb/common/type_visitor.hpp>
#include <duckdb/optimizer/optimizer.hpp>
#include <duckdb/optimizer/optimizer_extension.hpp>
#include <duckdb/planner/binder.hpp>
#include <duckdb/planner/collation_binding.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/operator/list.hpp>

#include "sql/duckdb_repairs/overloads.h"
#include "sql/tables/expressions.h"

namespace weir {
namespace {

using namespace duckdb;

constexpr int64_t kDayMicros = Interval::MICROS_PER_DAY;
constexpr int64_t kMonthDays = Interval::DAYS_PER_MONTH;

// The same length, for months of 30 days. One that has a single sign stays as it is.
interval_t with_one_sign(interval_t length) {
  const auto [least, most] = std::minmax<int64_t>({length.months, length.days, length.micros});
  if (least >= 0 || most <= 0) return length;
  const __int128 micros =
      __int128{length.months * kMonthDays + length.days} * kDayMicros + length.micros;
  const auto days = static_cast<int64_t>(micros / kDayMicros);
  const int64_t months = length.months == 0 ? 0 : days / kMonthDays;
  return {NumericCast<int32_t>(months), NumericCast<int32_t>(days - months * kMonthDays),
          static_cast<int64_t>(micros % kDayMicros)};
}

interval_t same_if_of_one_sign(interval_t length) {
  const interval_t plain = with_one_sign(length);
  if (plain.months == length.months && plain.days == length.days) return length;
  throw BinderException(
      "this operation cannot compare '%s', whose parts differ in sign: use DISTINCT, ORDER BY, min "
      "or max",
      Interval::ToString(length));
}

using Mend = interval_t (*)(interval_t);

bool holds_intervals(const LogicalType& type) {
  return TypeVisitor::Contains(type, LogicalTypeId::INTERVAL);
}

template <Mend kMend>
void give_one_sign(Vector& flat, idx_t count) {
  const PhysicalType type = flat.GetType().InternalType();
  if (type == PhysicalType::LIST) {
    give_one_sign<kMend>(ListVector::GetEntry(flat), ListVector::GetListSize(flat));
  } else if (type == PhysicalType::ARRAY) {
    give_one_sign<kMend>(ArrayVector::GetEntry(flat), count * ArrayType::GetSize(flat.GetType()));
  } else if (type == PhysicalType::STRUCT) {
    for (const auto& field : StructVector::GetEntries(flat)) give_one_sign<kMend>(*field, count);
  } else if (type == PhysicalType::INTERVAL) {
    auto* lengths = FlatVector::GetData<interval_t>(flat);
    for (idx_t row = 0; row < count; ++row) {
      if (!FlatVector::IsNull(flat, row)) lengths[row] = kMend(lengths[row]);
    }
  }
}

// False if `operand` holds no lengths, and so stays as it is.
template <Mend kMend = with_one_sign>
bool order_by_length(ExpressionPtr& operand) {
  const LogicalType type = operand->return_type;
  if (!holds_intervals(type)) return false;
  const ScalarFunction function(kMend == with_one_sign ? "with_one_sign" : "of_one_sign", {type},
                                type, [](DataChunk& given, ExpressionState&, Vector& result) {
                                  VectorOperations::Copy(given.data[0], result, given.size(), 0, 0);
                                  give_one_sign<kMend>(result, given.size());
                                  if (given.AllConstant())
                                    result.SetVectorType(VectorType::CONSTANT_VECTOR);
                                });
  operand = call_unlisted(function, std::move(operand));
  return true;
}

bool is_shorter(interval_t first, interval_t second) {
  return with_one_sign(first) < with_one_sign(second);
}

template <bool kLongest>
void keep_extreme(std::optional<interval_t>& kept, interval_t length) {
  if (!kept || (kLongest ? is_shorter(*kept, length) : is_shorter(length, *kept))) kept = length;
}

template <bool kLongest>
void extreme_of_arguments(DataChunk& given, ExpressionState&, Vector& result) {
  for (idx_t row = 0; row < given.size(); ++row) {
    std::optional<interval_t> kept;
    for (const Vector& argument : given.data) {
      const Value length = argument.GetValue(row);
      if (!length.IsNull()) keep_extreme<kLongest>(kept, IntervalValue::Get(length));
    }
    result.SetValue(row, kept ? Value::INTERVAL(*kept) : Value(LogicalType::INTERVAL));
  }
  if (given.AllConstant()) result.SetVectorType(VectorType::CONSTANT_VECTOR);
}

// NOLINTBEGIN(readability-identifier-naming): DuckDB chooses these names
template <bool kLongest>
struct Extreme {
  using Kept = std::optional<interval_t>;

  static bool IgnoreNull() { return true; }
  static void Initialize(Kept& kept) { new (&kept) Kept; }
  template <class, class, class>
  static void ConstantOperation(Kept& kept, const interval_t& length, AggregateUnaryInput&, idx_t) {
    keep_extreme<kLongest>(kept, length);
  }
  template <class, class, class>
  static void Operation(Kept& kept, const interval_t& length, AggregateUnaryInput&) {
    keep_extreme<kLongest>(kept, length);
  }
  template <class, class>
  static void Combine(const Kept& part, Kept& kept, AggregateInputData&) {
    if (part) keep_extreme<kLongest>(kept, *part);
  }
  template <class, class>
  static void Finalize(Kept& kept, interval_t& extreme, AggregateFinalizeData& out) {
    if (!kept) return out.ReturnNull();
    extreme = *kept;
  }

  static AggregateFunction function() {
    AggregateFunction made =
        AggregateFunction::UnaryAggregate<Kept, interval_t, interval_t, Extreme>(
            LogicalType::INTERVAL, LogicalType::INTERVAL);
    made.name = kLongest ? "max" : "min";
    forbid_copies(made);
    return made;
  }
};
// NOLINTEND(readability-identifier-naming)

// DuckDB has a hook for what it compares, sorts or groups, but these functions do not call it. One
// that gives an argument back must give it as it was, since '1 month -1 day' is not '29 days' in a
// calendar.
void order_arguments(std::string_view name, vector<ExpressionPtr>& arguments) {
  static const std::set<std::string_view> kMeasuring{
      "approx_quantile", "array_contains", "array_has",     "array_position", "contains",
      "list_contains",   "list_has",       "list_position", "median",         "quantile_cont"};
  static const std::set<std::string_view> kPicking{
      "array_sort", "list_distinct", "greatest", "least",    "list_reverse_sort", "list_sort",
      "max",        "min",           "mode",     "quantile", "quantile_disc"};
  if (name.starts_with("arg_m") || name == "argmax" || name == "argmin" || name == "max_by" ||
      name == "min_by") {
    order_by_length(arguments[1]);
  } else if (kMeasuring.contains(name)) {
    std::ranges::for_each(arguments, order_by_length<>);
  } else if (kPicking.contains(name)) {
    std::ranges::for_each(arguments, order_by_length<same_if_of_one_sign>);
  }
}

void mend_aggregate(AggregateFunction& function, bool is_distinct,
                    vector<ExpressionPtr>& arguments) {
  if (function.return_type == LogicalType::INTERVAL &&
      (function.name == "min" || function.name == "max")) {
    function = function.name == "max" ? Extreme<true>::function() : Extreme<false>::function();
  } else if (is_distinct && function.name == "count") {
    order_by_length(arguments[0]);
  } else {
    order_arguments(function.name, arguments);
  }
}

void mend_call(BoundFunctionExpression& call) {
  const std::string& name = call.function.name;
  if (call.return_type == LogicalType::INTERVAL && (name == "greatest" || name == "least")) {
    call.function.function =
        name == "least" ? extreme_of_arguments<false> : extreme_of_arguments<true>;
    forbid_copies(call.function);
    return;
  }
  const Value* aggregate = name.starts_with("list_aggr") && call.children.size() == 2
                               ? constant_of(*call.children[1])
                               : nullptr;
  order_arguments(aggregate != nullptr ? aggregate->ToString() : name, call.children);
}

void order_arguments_by_length(Expression& expression) {
  if (auto* call = dynamic_cast<BoundFunctionExpression*>(&expression)) {
    mend_call(*call);
  } else if (auto* all = dynamic_cast<BoundAggregateExpression*>(&expression)) {
    mend_aggregate(all->function, all->IsDistinct(), all->children);
  } else if (auto* window = dynamic_cast<BoundWindowExpression*>(&expression)) {
    if (window->aggregate) mend_aggregate(*window->aggregate, window->distinct, window->children);
    // The edges of a RANGE frame are compared with the key of its order.
    for (ExpressionPtr* edge : {&window->start_expr, &window->end_expr}) {
      if (*edge) order_by_length(*edge);
    }
  }
}

// UNION, INTERSECT and EXCEPT would keep two spellings of one length apart.
void check_set_operations(Binder& binder, LogicalOperator& plan) {
  const auto* operation = dynamic_cast<const LogicalSetOperation*>(&plan);
  const bool compares = operation != nullptr &&
                        !(operation->setop_all && plan.type == LogicalOperatorType::LOGICAL_UNION);
  for (unique_ptr<LogicalOperator>& child : plan.children) {
    check_set_operations(binder, *child);
    if (!compares) continue;
    child->ResolveOperatorTypes();
    if (std::ranges::none_of(child->types, holds_intervals)) continue;
    vector<ExpressionPtr> columns;
    for (const ColumnBinding& column : child->GetColumnBindings()) {
      columns.push_back(make_uniq<BoundColumnRefExpression>(child->types[columns.size()], column));
      order_by_length<same_if_of_one_sign>(columns.back());
    }
    auto checked = make_uniq<LogicalProjection>(binder.GenerateTableIndex(), std::move(columns));
    checked->AddChild(std::move(child));
    child = std::move(checked);
  }
}

void refuse_fractions(DataChunk& arguments, ExpressionState&, Vector& result) {
  UnaryExecutor::Execute<double, double>(arguments.data[0], result, arguments.size(), [](double n) {
    if (n == std::trunc(n)) return n;
    throw BinderException(fmt::format(
        "INTERVAL would drop the fraction of {0}: write {0} * INTERVAL 1 HOUR, or the like", n));
  });
}

// The parser writes INTERVAL (n) HOUR as to_hours(trunc(n::DOUBLE)::BIGINT), and so for most units.
// That `trunc` has no place in the statement's text, unlike one that was asked for.
unique_ptr<FunctionData> bind_count(ClientContext&, ScalarFunction&,
                                    vector<ExpressionPtr>& counts) {
  if (operand_of_cast(*counts[0]) == nullptr) return nullptr;
  Expression& whole = *counts[0]->Cast<BoundCastExpression>().child;
  if (call_of(whole) == nullptr || whole.GetQueryLocation().IsValid()) return nullptr;
  ScalarFunction& function = whole.Cast<BoundFunctionExpression>().function;
  if (function.name != "trunc" || whole.return_type != LogicalType::DOUBLE) return nullptr;
  function = ScalarFunction("whole_count", function.arguments, whole.return_type, refuse_fractions);
  BaseScalarFunction::SetReturnsError(function);
  forbid_copies(function);
  return nullptr;
}

}  // namespace

void mend_intervals(ExtensionLoader& loader) {
  for (const char* name :
       {"to_microseconds", "to_minutes", "to_hours", "to_days", "to_weeks", "to_months",
        "to_quarters", "to_years", "to_decades", "to_centuries", "to_millennia"}) {
    for (ScalarFunction& overload : loader.GetFunction(name).functions.functions) {
      overload.bind = bind_count;
    }
  }
  overload_of(loader, "normalized_interval", {LogicalType::INTERVAL}).function =
      [](DataChunk& given, ExpressionState&, Vector& result) {
        UnaryExecutor::Execute<interval_t, interval_t>(
            given.data[0], result, given.size(),
            [](interval_t length) { return with_one_sign(length).Normalize(); });
      };
  DBConfig& config = loader.GetDatabaseInstance().config;
  config.GetCollationBinding().RegisterCollation(
      CollationCallback([](ClientContext&, ExpressionPtr& operand, const LogicalType&,
                           CollationType) { return order_by_length(operand); }));
  OptimizerExtension extension;
  extension.pre_optimize_function = [](OptimizerExtensionInput& input,
                                       unique_ptr<LogicalOperator>& plan) {
    visit_all(*plan, order_arguments_by_length);
    check_set_operations(input.optimizer.binder, *plan);
  };
  config.optimizer_extensions.push_back(extension);
}

}  // namespace weir

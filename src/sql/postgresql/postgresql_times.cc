// `to_char`, `to_date`, `to_timestamp` with a format and `date_bin`, and what PostgreSQL's clients
// get otherwise from DuckDB's functions of times.
#include <fmt/format.h>

#include <cmath>
#include <duckdb/common/enums/date_part_specifier.hpp>
#include <duckdb/common/types/decimal.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>

#include "sql/duckdb_repairs/overloads.h"
#include "sql/output/number_formats.h"
#include "sql/output/time_formats.h"
#include "sql/postgresql/postgresql.h"
#include "sql/tables/expressions.h"
#include "sql/tables/filters.h"

namespace weir {
namespace {

using namespace duckdb;

template <class T>
T taken(Result<T> result) {
  if (!result.ok()) throw InvalidInputException("%s", message_of(result.status()));
  return *std::move(result);
}

// Calls `convert` with the format, the first argument and the index of each row, unless
// an argument is NULL. It gives nothing for NULL, as an empty format does.
template <class Format, class Given, class Out, class Convert>
void convert_rows(DataChunk& arguments, Vector& result, Convert convert) {
  const bool is_constant = arguments.AllConstant();
  const idx_t count = is_constant ? 1 : arguments.size();
  std::array<UnifiedVectorFormat, 2> cells;
  for (size_t at = 0; at < cells.size(); ++at) arguments.data[at].ToUnifiedFormat(count, cells[at]);
  result.SetVectorType(VectorType::FLAT_VECTOR);
  std::optional<std::pair<string_t, Format>> last;
  for (idx_t row = 0; row < count; ++row) {
    const std::array<idx_t, 2> index{cells[0].sel->get_index(row), cells[1].sel->get_index(row)};
    std::optional<Out> out;
    if (cells[0].validity.RowIsValid(index[0]) && cells[1].validity.RowIsValid(index[1])) {
      const string_t& format = UnifiedVectorFormat::GetData<string_t>(cells[1])[index[1]];
      if (!last || last->first != format)
        last.emplace(format, taken(Format::parse({format.GetData(), format.GetSize()})));
      out = convert(last->second, UnifiedVectorFormat::GetData<Given>(cells[0])[index[0]], row);
    }
    if (out && last->first.Empty()) out.reset();
    FlatVector::SetNull(result, row, !out);
    if (out) FlatVector::GetData<Out>(result)[row] = *out;
  }
  if (is_constant) result.SetVectorType(VectorType::CONSTANT_VECTOR);
}

string_t text_in(Vector& result, Result<std::string> text) {
  return StringVector::AddString(result, taken(std::move(text)));
}

void write_times(DataChunk& arguments, ExpressionState& state, Vector& result) {
  const bool is_local =
      arguments.data[0].GetType() == LogicalType::TIMESTAMP_TZ && has_time_zone(state.GetContext());
  Vector clocks(LogicalType::TIMESTAMP, is_local ? arguments.size() : 0);
  if (is_local) {
    VectorOperations::Cast(state.GetContext(), arguments.data[0], clocks, arguments.size());
    clocks.Flatten(arguments.size());
  }
  convert_rows<TimeFormat, timestamp_t, string_t>(
      arguments, result,
      [&](const TimeFormat& format, timestamp_t time, idx_t row) -> std::optional<string_t> {
        if (!Timestamp::IsFinite(time)) return {};
        const int64_t micros =
            is_local ? FlatVector::GetData<timestamp_t>(clocks)[row].value : time.value;
        return text_in(result,
                       format.write({micros, (micros - time.value) / Interval::MICROS_PER_SEC}));
      });
}

interval_t length_of(interval_t length) { return length; }
interval_t length_of(dtime_t clock) { return Interval::FromMicro(clock.micros); }

template <class Given>
void write_lengths(DataChunk& arguments, ExpressionState&, Vector& result) {
  convert_rows<TimeFormat, Given, string_t>(
      arguments, result, [&](const TimeFormat& format, Given given, idx_t) {
        const interval_t length = length_of(given);
        return text_in(result, format.write(length.months, length.days, length.micros));
      });
}

std::string plain_text(double number, int decimals, const LogicalType&) {
  const std::string text = fmt::format("{:.{}f}", number, decimals);
  if (!std::isfinite(number) ||
      std::ranges::count_if(text, isdigit) > std::numeric_limits<double>::digits10) {
    throw InvalidInputException("to_char gives 15 digits of a finite float, and not %s",
                                text.substr(0, 80));
  }
  return text;
}

std::string plain_text(hugeint_t units, int decimals, const LogicalType& type) {
  if (decimals >= Decimal::MAX_WIDTH_DECIMAL)
    throw InvalidInputException("the format of to_char has too many decimals");
  return Value::DECIMAL(units, Decimal::MAX_WIDTH_DECIMAL, DecimalType::GetScale(type))
      .DefaultCastAs(LogicalType::DECIMAL(Decimal::MAX_WIDTH_DECIMAL, decimals))
      .ToString();
}

template <class Given>
void write_numbers(DataChunk& arguments, ExpressionState&, Vector& result) {
  convert_rows<NumberFormat, Given, string_t>(
      arguments, result, [&](const NumberFormat& format, Given number, idx_t) {
        return text_in(result, format.write(plain_text(number, format.decimals(),
                                                       arguments.data[0].GetType())));
      });
}

// The argument's own type decides, and no implicit cast does.
BoundData bind_to_char(ClientContext&, ScalarFunction& function, Operands& operands) {
  using Id = LogicalTypeId;
  const LogicalType& given = operands[0]->return_type;
  const auto take = [&](const LogicalType& type, scalar_function_t write) {
    function.arguments[0] = type;
    function.function = std::move(write);
    return nullptr;
  };
  if (given.id() == Id::UNKNOWN) throw ParameterNotResolvedException();
  if (given == Id::TIMESTAMP_TZ || given == Id::DATE) return take(Id::TIMESTAMP_TZ, write_times);
  if (given == Id::INTERVAL) return take(given, write_lengths<interval_t>);
  if (given == Id::TIME) return take(given, write_lengths<dtime_t>);
  if (given.IsTemporal() && given != Id::TIME_TZ) return take(Id::TIMESTAMP, write_times);
  if (given == Id::DOUBLE) return take(given, write_numbers<double>);
  if (given.IsIntegral() || given.id() == Id::DECIMAL) {
    return take(LogicalType::DECIMAL(Decimal::MAX_WIDTH_DECIMAL,
                                     given.IsIntegral() ? 0 : DecimalType::GetScale(given)),
                write_numbers<hugeint_t>);
  }
  throw BinderException("to_char takes a time, an interval or a number, and not a %s: cast it",
                        given.ToString());
}

void read_dates(DataChunk& arguments, ExpressionState&, Vector& result) {
  convert_rows<TimeFormat, string_t, date_t>(
      arguments, result, [&](const TimeFormat& format, const string_t& text, idx_t) {
        return Timestamp::GetDate(
            timestamp_t(taken(format.read({text.GetData(), text.GetSize()})).micros));
      });
}

void read_instants(DataChunk& arguments, ExpressionState& state, Vector& result) {
  std::vector<std::pair<idx_t, timestamp_t>> with_offset;
  Vector clocks(LogicalType::TIMESTAMP, arguments.size());
  convert_rows<TimeFormat, string_t, timestamp_t>(
      arguments, clocks, [&](const TimeFormat& format, const string_t& text, idx_t row) {
        const LocalClock clock = taken(format.read({text.GetData(), text.GetSize()}));
        if (clock.east_s)
          with_offset.emplace_back(
              row, timestamp_t(clock.micros - *clock.east_s * Interval::MICROS_PER_SEC));
        return timestamp_t(clock.micros);
      });
  VectorOperations::Cast(state.GetContext(), clocks, result, arguments.size());
  for (const auto& [row, instant] : with_offset)
    result.SetValue(row, Value::TIMESTAMPTZ(timestamp_tz_t(instant)));
}

timestamp_t bin_of(interval_t stride, timestamp_t time, timestamp_t origin) {
  if (!Timestamp::IsFinite(time)) return time;
  const __int128 micros = __int128{stride.days} * Interval::MICROS_PER_DAY + stride.micros;
  if (stride.months != 0 || micros <= 0 || !Timestamp::IsFinite(origin)) {
    throw InvalidInputException(
        "date_bin takes a positive stride without months, and a finite origin");
  }
  const __int128 rest = (__int128{time.value} - origin.value) % micros;
  const __int128 start = time.value - (rest < 0 ? rest + micros : rest);
  if (start <= -INT64_MAX) throw OutOfRangeException("the bin begins before any timestamp");
  return timestamp_t(static_cast<int64_t>(start));
}

void bin_times(DataChunk& given, ExpressionState&, Vector& result) {
  TernaryExecutor::Execute<interval_t, timestamp_t, timestamp_t, timestamp_t>(
      given.data[0], given.data[1], given.data[2], result, given.size(), bin_of);
}

// PostgreSQL takes dates for instants.
BoundData bind_bins(ClientContext&, ScalarFunction& function, Operands&) {
  if (function.return_type != LogicalType::DATE) return nullptr;
  function.return_type = function.arguments[1] = function.arguments[2] = LogicalType::TIMESTAMP_TZ;
  return nullptr;
}

void check_unit(const std::string& unit) {
  DatePartSpecifier part{};
  if (TryGetDatePartSpecifier(unit, part) &&
      (part == DatePartSpecifier::CENTURY || part == DatePartSpecifier::MILLENNIUM)) {
    throw BinderException(
        "date_trunc would begin a %s a year before PostgreSQL does: use make_date", unit);
  }
}

// It never gives a date, as DuckDB's own binding would.
BoundData bind_truncation(BoundCall& call) {
  if (const std::optional<Value> unit = value_of(call.context, *call.operands[0])) {
    check_unit(unit->ToString());
  } else {
    check_first(call.function, [](DataChunk& given) {
      for (idx_t row = 0; row < given.size(); ++row) check_unit(given.GetValue(0, row).ToString());
    });
  }
  if (call.function.arguments[1] == LogicalType::TIMESTAMP_TZ) return call.own();
  if (call.operands[1]->return_type != LogicalType::DATE) return nullptr;
  call.function.bind_expression = [](FunctionBindExpressionInput& input) {
    input.children[1] = BoundCastExpression::AddCastToType(
        input.context, std::move(input.children[1]), LogicalType::TIMESTAMP_TZ);
    return bind_call(input.context, "date_trunc", std::move(input.children));
  };
  return nullptr;
}

BoundData bind_zone(BoundCall& call) {
  if (call.operands.size() < 2 || call.operands[1]->return_type != LogicalType::DATE)
    return call.own();
  throw BinderException(
      "a date AT TIME ZONE is not that zone's midnight in PostgreSQL: for the midnight, cast the "
      "date to timestamp first");
}

}  // namespace

void mend_postgresql_times(ExtensionLoader& loader) {
  const auto fallible = [](ScalarFunction function) {
    BaseScalarFunction::SetReturnsError(function);
    return function;
  };
  const LogicalType text = LogicalType::VARCHAR;
  loader.RegisterFunction(
      fallible({"to_char", {LogicalType::ANY, text}, text, write_times, bind_to_char}));
  loader.RegisterFunction(fallible({"to_date", {text, text}, LogicalType::DATE, read_dates}));
  loader.GetFunction("to_timestamp")
      .functions.AddFunction(
          fallible({"to_timestamp", {text, text}, LogicalType::TIMESTAMP_TZ, read_instants}));
  ScalarFunctionSet bins("date_bin");
  for (const LogicalTypeId time :
       {LogicalType::TIMESTAMP, LogicalType::TIMESTAMP_TZ, LogicalType::DATE}) {
    bins.AddFunction(fallible({{LogicalType::INTERVAL, time, time}, time, bin_times, bind_bins}));
  }
  loader.RegisterFunction(std::move(bins));
  for (const LogicalTypeId time :
       {LogicalType::TIMESTAMP, LogicalType::TIMESTAMP_TZ, LogicalType::DATE}) {
    bind_for_postgresql(overload_of(loader, "date_trunc", {text, time}), bind_truncation);
  }
  for (ScalarFunction& overload : loader.GetFunction("timezone").functions.functions) {
    bind_for_postgresql(overload, bind_zone);
  }
}

}  // namespace weir

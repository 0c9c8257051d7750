#include "sql/duckdb_repairs/calendar.h"

#include <duckdb/common/enums/date_part_specifier.hpp>
#include <optional>

#include "sql/duckdb_repairs/overloads.h"
#include "sql/tables/expressions.h"
#include "sql/tables/filters.h"
#include "sql/tables/time_text.h"

namespace weir {
namespace {

using namespace duckdb;

constexpr int64_t kHourMicros = Interval::MICROS_PER_HOUR;

// The rows that have a result, and whose first argument is the unit 'hour'.
std::vector<idx_t> rows_in_hours(DataChunk& arguments, Vector& result) {
  UnifiedVectorFormat units;
  arguments.data[0].ToUnifiedFormat(arguments.size(), units);
  result.Flatten(arguments.size());
  std::vector<idx_t> rows;
  std::optional<idx_t> last;
  bool is_hour = false;
  for (idx_t row = 0; row < arguments.size(); ++row) {
    if (FlatVector::IsNull(result, row)) continue;
    if (const idx_t index = units.sel->get_index(row); std::exchange(last, index) != index) {
      DatePartSpecifier part{};
      const string_t name = UnifiedVectorFormat::GetData<string_t>(units)[index];
      is_hour = TryGetDatePartSpecifier(name.GetString(), part) && part == DatePartSpecifier::HOUR;
    }
    if (is_hour) rows.push_back(row);
  }
  return rows;
}

// Each instant less what the local clock shows past the hour.
std::vector<int64_t> starts_of_hours(ClientContext& context, Vector& instants, idx_t count) {
  std::vector<int64_t> starts(count);
  Vector clocks(LogicalType::TIMESTAMP, count);
  VectorOperations::Cast(context, instants, clocks, count);
  clocks.Flatten(count);
  UnifiedVectorFormat given;
  instants.ToUnifiedFormat(count, given);
  for (idx_t row = 0; row < count; ++row) {
    if (FlatVector::IsNull(clocks, row)) continue;
    const timestamp_t clock = FlatVector::GetData<timestamp_t>(clocks)[row];
    starts[row] = UnifiedVectorFormat::GetData<int64_t>(given)[given.sel->get_index(row)];
    if (Timestamp::IsFinite(clock)) starts[row] -= Timestamp::GetTime(clock).micros % kHourMicros;
  }
  return starts;
}

// `hours` gives the result in each row, were its unit the hour.
template <class Hours>
void mend_hours(ScalarFunction& overload, Hours hours) {
  overload.function = [hours, other_units = overload.function](
                          DataChunk& arguments, ExpressionState& state, Vector& result) {
    other_units(arguments, state, result);
    const std::vector<idx_t> rows = rows_in_hours(arguments, result);
    if (!rows.empty()) {
      const std::vector<int64_t> right = hours(state.GetContext(), arguments);
      for (const idx_t row : rows) FlatVector::GetData<int64_t>(result)[row] = right[row];
    }
    if (arguments.AllConstant()) result.SetVectorType(VectorType::CONSTANT_VECTOR);
  };
}

std::vector<int64_t> truncate_to_hours(ClientContext& context, DataChunk& arguments) {
  return starts_of_hours(context, arguments.data[1], arguments.size());
}

std::vector<int64_t> count_hours(ClientContext& context, DataChunk& arguments) {
  const std::vector<int64_t> first = starts_of_hours(context, arguments.data[1], arguments.size());
  std::vector<int64_t> counts = starts_of_hours(context, arguments.data[2], arguments.size());
  for (size_t row = 0; row < counts.size(); ++row) {
    counts[row] = static_cast<int64_t>((__int128{counts[row]} - first[row]) / kHourMicros);
  }
  return counts;
}

// Moves each instant by the months or the days of its length, as the local calendar has them.
void move_dates(ClientContext& context, std::span<timestamp_t> instants,
                std::span<const interval_t> lengths, int32_t interval_t::* unit) {
  std::vector<size_t> rows;
  for (size_t row = 0; row < lengths.size(); ++row) {
    if (lengths[row].*unit != 0) rows.push_back(row);
  }
  if (rows.empty()) return;
  Vector moved(LogicalType::TIMESTAMP_TZ, rows.size());
  Vector clocks(LogicalType::TIMESTAMP, rows.size());
  for (size_t at = 0; at < rows.size(); ++at) {
    FlatVector::GetData<timestamp_t>(moved)[at] = instants[rows[at]];
  }
  VectorOperations::Cast(context, moved, clocks, rows.size());
  for (size_t at = 0; at < rows.size(); ++at) {
    interval_t step{};
    step.*unit = lengths[rows[at]].*unit;
    timestamp_t& clock = FlatVector::GetData<timestamp_t>(clocks)[at];
    clock = Interval::Add(clock, step);
  }
  VectorOperations::Cast(context, clocks, moved, rows.size());
  for (size_t at = 0; at < rows.size(); ++at) {
    instants[rows[at]] = FlatVector::GetData<timestamp_t>(moved)[at];
  }
}

interval_t negated(interval_t length) {
  if (length.months == INT32_MIN || length.days == INT32_MIN || length.micros == INT64_MIN) {
    throw OutOfRangeException("interval value is out of range");
  }
  return Interval::Invert(length);
}

// The instant is the argument at `kInstant`, and the length the other.
template <size_t kInstant, bool kSubtracts>
void add_arguments(DataChunk& arguments, ExpressionState& state, Vector& result) {
  const bool is_constant = arguments.AllConstant();
  const idx_t count = is_constant ? 1 : arguments.size();
  result.SetVectorType(VectorType::FLAT_VECTOR);
  VectorOperations::Copy(arguments.data[kInstant], result, count, 0, 0);
  Vector given(LogicalType::INTERVAL, count);
  VectorOperations::Copy(arguments.data[1 - kInstant], given, count, 0, 0);
  const std::span instants(FlatVector::GetData<timestamp_t>(result), count);
  const std::span lengths(FlatVector::GetData<interval_t>(given), count);
  for (idx_t row = 0; row < count; ++row) {
    if (FlatVector::IsNull(given, row)) FlatVector::SetNull(result, row, true);
    if (FlatVector::IsNull(result, row) || !Timestamp::IsFinite(instants[row])) lengths[row] = {};
    if (kSubtracts) lengths[row] = negated(lengths[row]);
  }
  add_lengths(state.GetContext(), instants, lengths);
  if (is_constant) result.SetVectorType(VectorType::CONSTANT_VECTOR);
}

// The zone is the last word of the argument at `index`. A function that `tries` gives NULL for an
// unclear one.
void check_zones(ScalarFunction& overload, size_t index, bool tries = false) {
  overload.function = [index, tries, unchecked = overload.function](
                          DataChunk& arguments, ExpressionState& state, Vector& result) {
    Vector& zones = arguments.data[index];
    const idx_t count = zones.GetVectorType() == VectorType::CONSTANT_VECTOR ? 1 : arguments.size();
    std::vector<idx_t> unclear;
    for (idx_t row = 0; row < count; ++row) {
      const Value zone = zones.GetValue(row);
      if (zone.IsNull()) continue;
      const std::string& text = StringValue::Get(zone);
      const Status clear = check_zone_name(text.substr(text.rfind(' ') + 1));
      if (clear.ok()) continue;
      if (!tries) throw BinderException("%s", message_of(clear));
      unclear.push_back(row);
    }
    unchecked(arguments, state, result);
    for (const idx_t row : unclear) result.SetValue(row, Value(result.GetType()));
  };
}

// As DuckDB's cast does (casts.h), it would keep the zone of one text for the next that has none.
void parse_each_alone(ScalarFunction& overload) {
  overload.function = [together = overload.function](DataChunk& arguments, ExpressionState& state,
                                                     Vector& result) {
    for (idx_t row = 0; row < arguments.size(); ++row) {
      DataChunk one;
      one.InitializeEmpty(arguments.GetTypes());
      one.Slice(arguments, SelectionVector(row, 1), 1);
      Vector time(result.GetType(), 1);
      together(one, state, time);
      result.SetValue(row, time.GetValue(0));
    }
    if (arguments.AllConstant()) result.SetVectorType(VectorType::CONSTANT_VECTOR);
  };
}

// Binding chooses the function that reads zones, if a format has one.
template <bool kTries>
void check_zones_in_formats(ScalarFunction& overload) {
  static const bind_scalar_function_t kBind = overload.bind;
  overload.bind = [](ClientContext& context, ScalarFunction& function,
                     vector<ExpressionPtr>& arguments) {
    const std::optional<Value> format = value_of(context, *arguments[1]);
    unique_ptr<FunctionData> bound = kBind(context, function, arguments);
    if (format && format->ToString().ends_with(" %Z")) check_zones(function, 0, kTries);
    if (format && format->type().IsNested() && format->ToString().find("%Z") != std::string::npos) {
      parse_each_alone(function);
    }
    return bound;
  };
}

}  // namespace

void add_lengths(ClientContext& context, std::span<timestamp_t> instants,
                 std::span<const interval_t> lengths) {
  const bool has_dates = std::ranges::any_of(
      lengths, [](interval_t length) { return length.months != 0 || length.days != 0; });
  const bool is_local = has_dates && has_time_zone(context);
  if (is_local) {
    move_dates(context, instants, lengths, &interval_t::months);
    move_dates(context, instants, lengths, &interval_t::days);
  }
  for (size_t row = 0; row < lengths.size(); ++row) {
    const interval_t rest = is_local ? Interval::FromMicro(lengths[row].micros) : lengths[row];
    if (rest.months != 0 || rest.days != 0 || rest.micros != 0)
      instants[row] = Interval::Add(instants[row], rest);
  }
}

void mend_calendar_functions(ExtensionLoader& loader) {
  const LogicalType instant = LogicalType::TIMESTAMP_TZ;
  const LogicalType unit = LogicalType::VARCHAR;
  for (const char* name : {"date_trunc", "datetrunc"}) {
    mend_hours(overload_of(loader, name, {unit, instant}), truncate_to_hours);
  }
  for (const char* name : {"date_diff", "datediff"}) {
    mend_hours(overload_of(loader, name, {unit, instant, instant}), count_hours);
  }
  for (const char* name : {"timezone", "time_bucket", "make_timestamptz"}) {
    for (ScalarFunction& overload : loader.GetFunction(name).functions.functions) {
      const auto zone = std::ranges::find(overload.arguments, LogicalType(LogicalType::VARCHAR));
      if (zone != overload.arguments.end())
        check_zones(overload, zone - overload.arguments.begin());
    }
  }
  for (const LogicalType& formats : {unit, LogicalType::LIST(unit)}) {
    check_zones_in_formats<false>(overload_of(loader, "strptime", {unit, formats}));
    check_zones_in_formats<true>(overload_of(loader, "try_strptime", {unit, formats}));
  }
  const LogicalType length = LogicalType::INTERVAL;
  overload_of(loader, "+", {instant, length}).function = add_arguments<0, false>;
  overload_of(loader, "+", {length, instant}).function = add_arguments<1, false>;
  overload_of(loader, "-", {instant, length}).function = add_arguments<0, true>;
  overload_of(loader, "-", {instant, instant}).function = [](DataChunk& arguments, ExpressionState&,
                                                             Vector& result) {
    BinaryExecutor::Execute<timestamp_t, timestamp_t, interval_t>(
        arguments.data[0], arguments.data[1], result, arguments.size(), Interval::GetDifference);
  };
}

}  // namespace weir

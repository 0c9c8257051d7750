#include "sql/engine/calendar.h"

#include <duckdb/common/enums/date_part_specifier.hpp>
#include <optional>

#include "sql/engine/overloads.h"
#include "sql/tables/expressions.h"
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
  overload_of(loader, "-", {instant, instant}).function = [](DataChunk& arguments, ExpressionState&,
                                                             Vector& result) {
    BinaryExecutor::Execute<timestamp_t, timestamp_t, interval_t>(
        arguments.data[0], arguments.data[1], result, arguments.size(), Interval::GetDifference);
  };
}

}  // namespace weir

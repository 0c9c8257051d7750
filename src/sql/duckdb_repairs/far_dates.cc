#include "sql/duckdb_repairs/far_dates.h"

#include "sql/duckdb_repairs/overloads.h"

namespace weir {
namespace {

using namespace duckdb;

// `time_bucket` adds up four such terms at most, and a timestamp holds 292,000 years.
constexpr int64_t kYearsMax = 50'000;
constexpr int64_t kDaysMax = kYearsMax * 366;

bool exceeds(int64_t amount, int64_t most) { return amount > most || amount < -most; }

bool is_far(date_t date) { return exceeds(date.days, kDaysMax) && Date::IsFinite(date); }
bool is_far(timestamp_t time) {
  return exceeds(time.value, kDaysMax * Interval::MICROS_PER_DAY) && Timestamp::IsFinite(time);
}
bool is_far(interval_t length) {
  return exceeds(std::abs(int64_t{length.months}) * 31 + std::abs(int64_t{length.days}) +
                     std::abs(length.micros / Interval::MICROS_PER_DAY),
                 kDaysMax);
}

template <class Cell>
void check(Vector& argument, idx_t count) {
  if (argument.GetVectorType() == VectorType::CONSTANT_VECTOR) count = 1;
  UnifiedVectorFormat cells;
  argument.ToUnifiedFormat(count, cells);
  for (idx_t row = 0; row < count; ++row) {
    const idx_t index = cells.sel->get_index(row);
    if (cells.validity.RowIsValid(index) &&
        is_far(UnifiedVectorFormat::GetData<Cell>(cells)[index])) {
      throw BinderException("%s is beyond the %d years within which dates are cut and counted",
                            argument.GetValue(row).ToString(), kYearsMax);
    }
  }
}

void check_arguments(ScalarFunction& overload) {
  overload.function = [unchecked = overload.function](DataChunk& arguments, ExpressionState& state,
                                                      Vector& result) {
    for (Vector& argument : arguments.data) {
      const LogicalTypeId type = argument.GetType().id();
      if (type == LogicalTypeId::DATE) check<date_t>(argument, arguments.size());
      if (type == LogicalTypeId::INTERVAL) check<interval_t>(argument, arguments.size());
      if (type == LogicalTypeId::TIMESTAMP || type == LogicalTypeId::TIMESTAMP_TZ) {
        check<timestamp_t>(argument, arguments.size());
      }
    }
    unchecked(arguments, state, result);
  };
}

// Binding chooses another function for a unit of a day or more.
void check_once_bound(ScalarFunction& truncation) {
  static const bind_scalar_function_t kBind = truncation.bind;
  truncation.bind = [](ClientContext& context, ScalarFunction& function,
                       vector<unique_ptr<Expression>>& arguments) {
    unique_ptr<FunctionData> bound = kBind(context, function, arguments);
    if (function.return_type == LogicalType::DATE) check_arguments(function);
    return bound;
  };
}

}  // namespace

void refuse_far_dates(ExtensionLoader& loader) {
  for (const char* name :
       {"date_diff", "datediff", "date_sub", "datesub", "date_trunc", "datetrunc", "time_bucket"}) {
    for (ScalarFunction& overload : loader.GetFunction(name).functions.functions) {
      check_arguments(overload);
    }
  }
  for (const char* name : {"date_trunc", "datetrunc"}) {
    for (const LogicalTypeId type : {LogicalType::DATE, LogicalType::TIMESTAMP}) {
      check_once_bound(overload_of(loader, name, {LogicalType::VARCHAR, type}));
    }
  }
  for (const LogicalTypeId clock : {LogicalType::TIME, LogicalType::TIME_TZ}) {
    check_arguments(overload_of(loader, "-", {clock, LogicalType::INTERVAL}));
  }
}

}  // namespace weir

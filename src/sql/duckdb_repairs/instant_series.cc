#include "sql/duckdb_repairs/instant_series.h"

#include <duckdb/catalog/catalog_entry/table_function_catalog_entry.hpp>
#include <optional>

#include "sql/duckdb_repairs/calendar.h"
#include "sql/duckdb_repairs/overloads.h"

namespace weir {
namespace {

using namespace duckdb;

class Series {
 public:
  // Nothing if one of the row's arguments is NULL.
  static std::optional<Series> of(DataChunk& arguments, idx_t row, bool includes_stop) {
    const std::array given{arguments.GetValue(0, row), arguments.GetValue(1, row),
                           arguments.GetValue(2, row)};
    if (std::ranges::any_of(given, &Value::IsNull)) return {};
    return Series(timestamp_t(given[0].GetValueUnsafe<int64_t>()),
                  timestamp_t(given[1].GetValueUnsafe<int64_t>()), IntervalValue::Get(given[2]),
                  includes_stop, given[0].type() == LogicalType::TIMESTAMP_TZ);
  }

  std::optional<timestamp_t> next(ClientContext& context) {
    if (is_still_ || (next_ == stop_ ? !includes_stop_ : (next_ < stop_) != rises_)) return {};
    const timestamp_t instant = next_;
    if (has_zone_) {
      add_lengths(context, {&next_, 1}, {&step_, 1});
    } else {
      next_ = Interval::Add(next_, step_);
    }
    // A day back from the one after a day that the calendar skipped, as in Samoa in 2011.
    if (next_ == instant)
      throw InvalidInputException("a series' step falls on a day that was skipped");
    return instant;
  }

  bool is_still() const { return is_still_; }

 private:
  Series(timestamp_t start, timestamp_t stop, interval_t step, bool includes_stop, bool has_zone)
      : next_(start), stop_(stop), step_(step), includes_stop_(includes_stop), has_zone_(has_zone) {
    const auto [least, most] = std::minmax<int64_t>({step.months, step.days, step.micros});
    if (!Timestamp::IsFinite(start) || !Timestamp::IsFinite(stop) || (least < 0 && most > 0)) {
      throw BinderException("a series needs finite ends, and a step whose parts have one sign");
    }
    rises_ = most > 0;
    is_still_ = least == 0 && most == 0;
  }

  timestamp_t next_;
  timestamp_t stop_;
  interval_t step_;
  bool includes_stop_;
  bool has_zone_;
  bool rises_ = false;
  bool is_still_ = false;
};

template <bool kIncludesStop>
void make_lists(DataChunk& arguments, ExpressionState& state, Vector& result) {
  const bool is_constant = arguments.AllConstant();
  result.SetVectorType(VectorType::FLAT_VECTOR);
  idx_t size = ListVector::GetListSize(result);
  for (idx_t row = 0; row < (is_constant ? 1 : arguments.size()); ++row) {
    std::optional<Series> series = Series::of(arguments, row, kIncludesStop);
    const idx_t first = size;
    while (const auto instant = series ? series->next(state.GetContext()) : std::nullopt) {
      ListVector::Reserve(result, size + 1);
      FlatVector::GetData<timestamp_t>(ListVector::GetEntry(result))[size] = *instant;
      ListVector::SetListSize(result, ++size);
    }
    FlatVector::GetData<list_entry_t>(result)[row] = {first, size - first};
    FlatVector::SetNull(result, row, !series);
  }
  if (is_constant) result.SetVectorType(VectorType::CONSTANT_VECTOR);
}

struct Progress final : LocalTableFunctionState {
  idx_t next_row = 0;  // of the arguments
  std::optional<Series> series;
};

// Each call gives instants of one row of arguments.
template <bool kIncludesStop>
OperatorResultType make_rows(ExecutionContext& context, TableFunctionInput& input,
                             DataChunk& arguments, DataChunk& out) {
  idx_t& next_row = input.local_state->Cast<Progress>().next_row;
  std::optional<Series>& series = input.local_state->Cast<Progress>().series;
  idx_t count = 0;
  while (count == 0) {
    if (!series && next_row == arguments.size()) {
      next_row = 0;
      return OperatorResultType::NEED_MORE_INPUT;
    }
    if (!series) series = Series::of(arguments, next_row++, kIncludesStop);
    if (series && series->is_still()) throw BinderException("a series' step cannot be zero");
    while (series && count < STANDARD_VECTOR_SIZE) {
      if (const std::optional<timestamp_t> instant = series->next(context.client)) {
        FlatVector::GetData<timestamp_t>(out.data[0])[count++] = *instant;
      } else {
        series.reset();
      }
    }
  }
  out.SetCardinality(count);
  return OperatorResultType::HAVE_MORE_OUTPUT;
}

template <bool kIncludesStop>
void replace(ExtensionLoader& loader, const char* name) {
  const vector<LogicalType> types{LogicalType::TIMESTAMP_TZ, LogicalType::TIMESTAMP_TZ,
                                  LogicalType::INTERVAL};
  overload_of(loader, name, types).function = make_lists<kIncludesStop>;
  for (TableFunction& table : loader.GetTableFunction(name).functions.functions) {
    if (table.arguments.back() != LogicalType::INTERVAL) continue;
    table.in_out_function = make_rows<kIncludesStop>;
    table.init_local = [](ExecutionContext&, TableFunctionInitInput&,
                          GlobalTableFunctionState*) -> unique_ptr<LocalTableFunctionState> {
      return make_uniq<Progress>();
    };
  }
}

}  // namespace

void mend_instant_series(ExtensionLoader& loader) {
  replace<true>(loader, "generate_series");
  replace<false>(loader, "range");
}

}  // namespace weir

// The columns and arguments of each table whose rows belong to series.
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <cmath>
#include <duckdb/common/crypto/md5.hpp>
#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/function/function_binder.hpp>
#include <duckdb/main/extension/extension_loader.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>

#include "sql/tables/conversion.h"
#include "sql/tables/query.h"
#include "sql/tables/scan_use.h"

namespace weir {
namespace {

using namespace duckdb;

constexpr size_t kBucketsMax = 1'000'000;
// A sample stamped further ahead of the plant's clock than this is not the newest yet.
constexpr Duration kClockLead = 5min;
constexpr Duration kDefaultTolerance = 1min;
constexpr Duration kToleranceMax = 1h;

struct Call {
  ClientContext& context;
  TableFunctionBindInput& input;

  // DuckDB would not read a quoted literal as a time here by itself.
  Value time(size_t index) const {
    return cast_value(context, input.inputs[index], LogicalType::TIMESTAMP_TZ);
  }
  interval_t interval(size_t index) const {
    return cast_value(context, input.inputs[index], LogicalType::INTERVAL).GetValue<interval_t>();
  }

  template <class T>
  std::optional<T> named(const char* name) const {
    const auto found = input.named_parameters.find(name);
    if (found == input.named_parameters.end()) return {};
    return found->second.GetValue<T>();
  }

  // DuckDB would round a fraction.
  Result<uint64_t> whole(const char* name, uint64_t otherwise) const {
    const Value number = named<Value>(name).value_or(Value::UBIGINT(otherwise));
    const auto real = number.GetValue<double>();
    if (real != std::floor(real)) return invalid("{} must be a whole number", name);
    return cast_value(context, number, LogicalType::UBIGINT).GetValue<uint64_t>();
  }
};

Result<int64_t> nanoseconds_of(const Value& timestamp) {
  int64_t time_ns = 0;
  if (__builtin_mul_overflow(timestamp.GetValueUnsafe<int64_t>(), 1000, &time_ns)) {
    return invalid("times run from the year 1678 to 2261");
  }
  return time_ns;
}

// Days and months are those of the session's time zone, so DuckDB adds them.
Result<Value> add_steps(ClientContext& context, const Value& start, interval_t step,
                        int64_t count) {
  int64_t micros = 0;
  interval_t sum;
  if (__builtin_mul_overflow(step.months, count, &sum.months) ||
      __builtin_mul_overflow(step.days, count, &sum.days) ||
      __builtin_mul_overflow(step.micros, count, &sum.micros) ||
      __builtin_add_overflow(start.GetValueUnsafe<int64_t>(), sum.micros, &micros)) {
    return invalid("the step is too long");
  }
  if (step.months == 0 && step.days == 0) return Value::TIMESTAMPTZ(timestamp_tz_t(micros));
  vector<ExpressionPtr> operands;
  operands.push_back(make_uniq<BoundConstantExpression>(start));
  operands.push_back(make_uniq<BoundConstantExpression>(Value::INTERVAL(sum)));
  ErrorData error;
  const auto plus = FunctionBinder(context).BindScalarFunction(DEFAULT_SCHEMA, "+",
                                                               std::move(operands), error, true);
  if (!plus) error.Throw();
  return ExpressionExecutor::EvaluateScalar(context, *plus);
}

// From the first two arguments. The last bucket may be short.
Result<std::vector<int64_t>> edges_of(const Call& call, interval_t step) {
  const Value start = call.time(0);
  WEIR_ASSIGN(const int64_t start_ns, nanoseconds_of(start));
  WEIR_ASSIGN(const int64_t stop_ns, nanoseconds_of(call.time(1)));
  if (stop_ns <= start_ns) return invalid("the period must end after it starts");
  std::vector<int64_t> edges_ns{start_ns};
  while (edges_ns.back() < stop_ns) {
    if (edges_ns.size() > kBucketsMax) return too_large("more than {} buckets", kBucketsMax);
    WEIR_ASSIGN(const Value edge, add_steps(call.context, start, step, edges_ns.size()));
    WEIR_ASSIGN(const int64_t edge_ns, nanoseconds_of(edge));
    if (edge_ns <= edges_ns.back()) return invalid("the step must be positive");
    edges_ns.push_back(std::min(edge_ns, stop_ns));
  }
  return edges_ns;
}

// What mark() gives: SOURCE:POSITION:REGISTERED:COMPLETE_THROUGH_NS for each source, with commas
// between, then a slash and check digits. Without those, a mark that was cut at a comma would
// silently leave sources out.
Result<std::map<std::string, Delivered>> parse_mark(const std::string& text) {
  const std::string entries = text.substr(0, text.rfind('/'));
  MD5Context digest;
  digest.Add(entries);
  if (text != entries + '/' + digest.FinishHex().substr(0, 8)) {
    return invalid("as_of takes a text that mark() gave, whole and unchanged");
  }
  std::map<std::string, Delivered> mark;
  for (const absl::string_view entry : absl::StrSplit(entries, ',')) {
    const std::vector<std::string> parts = absl::StrSplit(entry, ':');
    Delivered& delivered = mark[parts[0]];
    if (parts.size() < 3 || parts.size() > 4 ||
        !absl::SimpleAtoi(parts[2], &delivered.registered.emplace()) ||
        !absl::SimpleAtoi(parts[1], &delivered.as_of.emplace().value) ||
        (parts.size() == 4 &&
         !absl::SimpleAtoi(parts[3], &delivered.complete_through_ns.emplace()))) {
      return invalid("as_of takes a text that mark() gave");
    }
  }
  return mark;
}

Result<std::optional<QualityFilter>> quality_of(const Call& call) {
  const auto field = call.named<std::string>("quality");
  const auto good = call.named<std::string>("good");
  if (field.has_value() != good.has_value()) return invalid("quality and good go together");
  return field ? std::optional(QualityFilter{*field, *good}) : std::nullopt;
}

Status read_samples(const Call& call, ScanUse& use) {
  WEIR_ASSIGN(auto quality, quality_of(call));
  use.kind = SampleScan{std::move(quality)};
  return ok();
}

Status read_latest(const Call&, ScanUse& use) {
  use.fit = [](const Delivered& delivered, ScanKind& kind, Selection& selection) {
    const int64_t now_ns = delivered.complete_through_ns.value_or(0);
    kind = NewestScan{.instant_ns = now_ns, .present = true};
    selection.to_ns = add_saturating(now_ns, kClockLead.count());
    return ok();
  };
  return ok();
}

Status values_at(const Call& call, ScanUse& use) {
  WEIR_ASSIGN(const int64_t instant_ns, nanoseconds_of(call.time(0)));
  use.fit = [=](const Delivered& delivered, ScanKind& kind, Selection& selection) {
    kind = NewestScan{.instant_ns = instant_ns,
                      .delivered = delivered.complete_through_ns >= instant_ns};
    selection.to_ns = instant_ns;
    return ok();
  };
  return ok();
}

Status trend(const Call& call, ScanUse& use) {
  TrendScan scan;
  WEIR_ASSIGN(scan.edges_ns, edges_of(call, call.interval(2)));
  WEIR_ASSIGN(scan.quality, quality_of(call));
  use.kind = std::move(scan);
  use.fit = [](const Delivered& delivered, ScanKind& kind, Selection&) {
    std::get<TrendScan>(kind).horizon_ns = delivered.complete_through_ns.value_or(INT64_MIN);
    return ok();
  };
  return ok();
}

Status energy(const Call& call, ScanUse& use) {
  EnergyScan scan{.serial_field = call.named<std::string>("serial").value_or("")};
  WEIR_ASSIGN(scan.scale, call.whole("scale", 1));
  WEIR_ASSIGN(scan.modulus, call.whole("modulus", 0));
  WEIR_ASSIGN(scan.energy_max, call.whole("energy_max", 0));
  const interval_t step = call.named<interval_t>("step").value_or(Interval::FromMicro(15min / 1us));
  WEIR_ASSIGN(scan.edges_ns, edges_of(call, step));
  // With more, a reading could be nearest to two edges, and two periods would both book it.
  const Duration tolerance_max = std::min(kToleranceMax / 1us, Interval::GetMicro(step) / 2) * 1us;
  scan.tolerance_ns = std::min(kDefaultTolerance, tolerance_max).count();
  if (const auto tolerance = call.named<interval_t>("tolerance")) {
    const int64_t micros = Interval::GetMicro(*tolerance);
    if (micros < 0 || micros > tolerance_max / 1us) {
      return invalid("tolerance is 0 to 1 hour, and at most half the step");
    }
    scan.tolerance_ns = micros * 1000;
  }
  if (scan.scale == 0) return invalid("scale must be at least 1");
  const int64_t needed_ns = add_saturating(scan.edges_ns.back(), scan.tolerance_ns);
  use.kind = std::move(scan);
  use.fit = [=](const Delivered& delivered, ScanKind& kind, Selection&) {
    std::get<EnergyScan>(kind).horizon_ns = delivered.complete_through_ns.value_or(INT64_MIN);
    if (delivered.complete_through_ns >= needed_ns) return ok();
    return refused("this period needs readings through {}, and the source has delivered {}",
                   format_wall(needed_ns), describe_delivery(delivered.complete_through_ns));
  };
  return ok();
}

void newest_columns(ScanUse& use) {
  use.add_value_columns("", NewestScan::value);
  use.columns.push_back({"age", Shape::interval, NewestScan::age_ns});
}

void trend_columns(ScanUse& use) {
  using Cells = TrendScan;
  use.columns.insert(use.columns.end(), {{"mean", Shape::real, Cells::mean},
                                         {"mean_linear", Shape::real, Cells::mean_linear},
                                         {"coverage", Shape::real, Cells::coverage},
                                         {"samples", Shape::bigint, Cells::samples},
                                         {"min", Shape::real, Cells::min},
                                         {"min_time", Shape::timestamp, Cells::min_ns},
                                         {"max", Shape::real, Cells::max},
                                         {"max_time", Shape::timestamp, Cells::max_ns}});
}

void energy_columns(ScanUse& use) {
  using Cells = EnergyScan;
  use.columns.insert(use.columns.end(), {{"energy", Shape::bigint, Cells::energy},
                                         {"exact", Shape::boolean, Cells::exact},
                                         {"flags", Shape::text, Cells::flags},
                                         {"readings", Shape::bigint, Cells::readings},
                                         {"start_register", Shape::hugeint, Cells::start_register},
                                         {"end_register", Shape::hugeint, Cells::end_register}});
}

void correction_columns(ScanUse& use) {
  using Cells = CorrectionsScan;
  use.add_value_columns("old_", Cells::old_value);
  use.add_value_columns("new_", Cells::new_value);
  use.columns.insert(use.columns.end(), {{"written_at", Shape::timestamp, Cells::written_ns},
                                         {"corrected_at", Shape::timestamp, Cells::corrected_ns},
                                         {"position", Shape::bigint, Cells::position}});
}

void deletion_columns(ScanUse& use) {
  using Cells = DeletionsScan;
  use.columns.resize(kNameColumnCount);
  use.columns.insert(use.columns.end(), {{"from_time", Shape::timestamp},
                                         {"from_ns", Shape::bigint},
                                         {"to_time", Shape::timestamp, Cells::to_ns},
                                         {"to_ns", Shape::bigint, Cells::to_ns},
                                         {"deleted_at", Shape::timestamp, Cells::deleted_ns},
                                         {"position", Shape::bigint, Cells::position}});
}

struct Table final : TableFunctionInfo {
  std::optional<ScanKind> kind;
  void (*add_columns)(ScanUse&) = nullptr;
  Status (*read_arguments)(const Call&, ScanUse&) = nullptr;
};

Status read_arguments(const Table& table, const Call& call, ScanUse& use) {
  const auto is_null = [](const Value& value) { return value.IsNull(); };
  if (std::ranges::any_of(call.input.inputs, is_null) ||
      std::ranges::any_of(call.input.named_parameters | std::views::values, is_null)) {
    return invalid("an argument is NULL");
  }
  if (const auto mark = call.named<std::string>("as_of")) {
    WEIR_ASSIGN(use.mark, parse_mark(*mark));
  }
  return table.read_arguments != nullptr ? table.read_arguments(call, use) : ok();
}

unique_ptr<FunctionData> bind(ClientContext& context, TableFunctionBindInput& input,
                              vector<LogicalType>& types, vector<std::string>& names) {
  const auto& table = input.info->Cast<Table>();
  // The other kinds need samples from outside the times of the rows that they give.
  auto use =
      make_uniq<ScanUse>(table.kind && (std::holds_alternative<SampleScan>(*table.kind) ||
                                        std::holds_alternative<CorrectionsScan>(*table.kind)));
  use->kind = table.kind;
  if (table.kind) {
    use->add_time_columns();
    table.add_columns(*use);
  }
  if (const Status read = read_arguments(table, {context, input}, *use); !read.ok()) {
    use->argument_error = at(input.table_function.name, read);
  }
  for (const ScanColumn& column : use->columns) {
    names.push_back(column.name);
    types.push_back(type_of(column));
  }
  return use;
}

}  // namespace

void register_scan_tables(ExtensionLoader& loader) {
  const auto add = [&](const char* name, const vector<LogicalType>& arguments,
                       const named_parameter_type_map_t& named, std::optional<ScanKind> kind,
                       void (*add_columns)(ScanUse&), Status (*read)(const Call&, ScanUse&)) {
    auto table = make_shared_ptr<Table>();
    table->kind = std::move(kind);
    table->add_columns = add_columns;
    table->read_arguments = read;
    TableFunction function(name, arguments, nullptr, bind);
    make_scan_function(function);
    function.named_parameters = named;
    if (table->kind) function.named_parameters["as_of"] = LogicalType::VARCHAR;
    function.function_info = std::move(table);
    loader.RegisterFunction(std::move(function));
  };
  const LogicalType any = LogicalType::ANY;
  const LogicalType length = LogicalType::INTERVAL;
  const named_parameter_type_map_t quality{{"quality", LogicalType::VARCHAR},
                                           {"good", LogicalType::VARCHAR}};
  const named_parameter_type_map_t meter{{"step", length},    {"tolerance", length},
                                         {"scale", any},      {"modulus", any},
                                         {"energy_max", any}, {"serial", LogicalType::VARCHAR}};
  const auto sample_columns = [](ScanUse& use) { use.add_value_columns("", SampleScan::value); };
  add("read_series", {}, {}, {}, nullptr, nullptr);
  add("read_samples", {}, quality, SampleScan{}, sample_columns, read_samples);
  add("read_latest", {}, {}, NewestScan{}, newest_columns, read_latest);
  add("values_at", {any}, {}, NewestScan{}, newest_columns, values_at);
  add("trend", {any, any, any}, quality, TrendScan{}, trend_columns, trend);
  add("energy", {any, any}, meter, EnergyScan{}, energy_columns, energy);
  add("read_corrections", {}, {}, CorrectionsScan{}, correction_columns, nullptr);
  add("read_deletions", {}, {}, DeletionsScan{}, deletion_columns, nullptr);
}

}  // namespace weir

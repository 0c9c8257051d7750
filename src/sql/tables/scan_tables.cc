// The columns and arguments of each table whose rows belong to series.
#include <duckdb/main/extension/extension_loader.hpp>
#include <ranges>

#include "query/scan/fold.h"
#include "query/sensors/sensor_cells.h"
#include "sql/tables/arguments.h"
#include "sql/tables/query.h"
#include "sql/tables/scan_use.h"

namespace weir {
namespace {

using namespace duckdb;

constexpr Duration kDefaultTolerance = 1min;
constexpr Duration kToleranceMax = 1h;

Result<std::optional<QualityFilter>> quality_of(const CallArguments& given) {
  const auto field = given.text("quality");
  const auto good = given.text("good");
  if (field.has_value() != good.has_value()) return invalid("quality and good go together");
  // A replica matches it against each row.
  constexpr size_t kGoodBytesMax = 1000;
  if (good && good->size() > kGoodBytesMax)
    return too_large("good has over {} bytes", kGoodBytesMax);
  return field ? std::optional(QualityFilter{*field, *good}) : std::nullopt;
}

Status read_samples(const CallArguments& given, ScanUse& use) {
  WEIR_ASSIGN(std::get<SampleScan>(*use.kind).quality, quality_of(given));
  return ok();
}

Status read_readings(const CallArguments& given, ScanUse& use) {
  WEIR_ASSIGN(std::get<ReadingScan>(*use.kind).quality, quality_of(given));
  return ok();
}

Status changes(const CallArguments& given, ScanUse& use) {
  const auto since = given.text("since");
  if (!since) return invalid("give since := MARK, or since := 'start'");
  WEIR_ASSIGN(use.since, parse_since(*since));
  if (const auto until = given.text("until")) {
    const Result<Mark> mark = parse_mark(*until);
    if (absl::IsInvalidArgument(mark.status())) {
      return invalid("until takes a text that mark() gave, whole and unchanged");
    }
    WEIR_ASSIGN(use.mark, mark);
  }
  return ok();
}

Status read_latest(const CallArguments& given, ScanUse& use) {
  WEIR_ASSIGN(const auto quality, quality_of(given));
  use.kind = NewestScan{.present = true, .quality = quality};
  return ok();
}

Status values_at(const CallArguments& given, ScanUse& use) {
  WEIR_ASSIGN(const int64_t instant_ns, given.time_ns(0));
  WEIR_ASSIGN(const auto quality, quality_of(given));
  use.kind = NewestScan{.instant_ns = instant_ns, .quality = quality};
  return ok();
}

Status trend(const CallArguments& given, ScanUse& use) {
  auto& scan = std::get<TrendScan>(*use.kind);
  WEIR_ASSIGN(const interval_t step, given.length(2));
  WEIR_ASSIGN(scan.edges_ns, given.edges_ns(step));
  WEIR_ASSIGN(scan.quality, quality_of(given));
  WEIR_ASSIGN(scan.fillers, given.numbers("fillers"));
  WEIR_ASSIGN(scan.hold_ns, given.lasting_ns("hold"));
  if (scan.hold_ns.value_or(1) <= 0) return invalid("hold must be positive");
  return ok();
}

// What `energy` and `energy_total` share, once the edges and the step are known. With a tolerance
// over half of `apart_ns`, a reading could be nearest to two edges, and be booked twice.
template <class Scan>
Status read_metering(const CallArguments& given, int64_t apart_ns, ScanUse& use) {
  Metering& metering = std::get<Scan>(*use.kind).metering;
  metering.serial_field = given.text("serial").value_or(kSerialField);
  WEIR_ASSIGN(metering.quality, quality_of(given));
  WEIR_ASSIGN(metering.scale, given.whole("scale", 1));
  WEIR_ASSIGN(metering.modulus, given.whole("modulus", 0));
  WEIR_ASSIGN(metering.energy_max, given.whole("energy_max", 0));
  WEIR_ASSIGN(metering.fillers, given.numbers("fillers"));
  WEIR_ASSIGN(metering.rests_ns, given.lasting_ns("rests"));
  if (metering.rests_ns.value_or(0) < 0) return invalid("rests must not be negative");
  if (metering.scale == 0) return invalid("scale must be at least 1");
  WEIR_ASSIGN(const auto tolerance, given.length("tolerance"));
  const int64_t tolerance_max_ns = std::min(kToleranceMax.count(), apart_ns / 2);
  metering.tolerance_ns = tolerance ? nanoseconds_in(*tolerance)
                                    : std::min(kDefaultTolerance.count(), tolerance_max_ns);
  if (metering.tolerance_ns < 0 || metering.tolerance_ns > tolerance_max_ns) {
    return invalid("tolerance is 0 to 1 hour, and at most half the step or period");
  }
  return ok();
}

Status energy(const CallArguments& given, ScanUse& use) {
  Metering& metering = std::get<EnergyScan>(*use.kind).metering;
  WEIR_ASSIGN(const auto stated, given.length("step"));
  const interval_t step = stated.value_or(Interval::FromMicro(kQuarterHour / 1us));
  WEIR_ASSIGN(metering.edges_ns, given.edges_ns(step));
  metering.step_ns = nanoseconds_in(step);
  return read_metering<EnergyScan>(given, metering.step_ns, use);
}

Status energy_total(const CallArguments& given, ScanUse& use) {
  Metering& metering = std::get<EnergyTotalScan>(*use.kind).metering;
  WEIR_ASSIGN(const int64_t start_ns, given.time_ns(0));
  WEIR_ASSIGN(const int64_t stop_ns, given.time_ns(1));
  if (stop_ns <= start_ns) return invalid("the period must end after it starts");
  metering.edges_ns = {start_ns, stop_ns};
  metering.step_ns = kQuarterHour.count();
  WEIR_TRY(check_edges(metering.edges_ns));
  return read_metering<EnergyTotalScan>(given, stop_ns - start_ns, use);
}

template <void (*Add)(ScanColumns&)>
void with_columns(ScanUse& use) {
  Add(use.columns);
}

void reading_columns(ScanUse& use) {
  add_value_columns(use.columns, "", ReadingScan::value);
  use.columns.push_back({"left_out", Shape::text, ReadingScan::left_out});
}

void change_columns(ScanUse& use) {
  add_value_columns(use.columns, "", ChangesScan::value);
  use.columns.insert(use.columns.end(), {{"op", Shape::text, ChangesScan::op},
                                         {"sequence", Shape::bigint, ChangesScan::sequence},
                                         {"through_ns", Shape::reach, ChangesScan::value}});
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

void total_columns(ScanUse& use) {
  using Cells = EnergyTotalScan;
  use.columns.resize(kNameColumnCount);
  use.columns.insert(use.columns.end(),
                     {{"total", Shape::millionths, Cells::total},
                      {"reason", Shape::text, Cells::reason},
                      {"flags", Shape::text, Cells::flags},
                      {"start_register", Shape::millionths, Cells::start_register},
                      {"start_time", Shape::timestamp, Cells::start_ns},
                      {"end_register", Shape::millionths, Cells::end_register},
                      {"end_time", Shape::timestamp, Cells::end_ns}});
}

void correction_columns(ScanUse& use) {
  using Cells = CorrectionsScan;
  add_value_columns(use.columns, "old_", Cells::old_value);
  add_value_columns(use.columns, "new_", Cells::new_value);
  use.columns.insert(use.columns.end(), {{"written_at", Shape::timestamp, Cells::written_ns},
                                         {"corrected_at", Shape::timestamp, Cells::corrected_ns},
                                         {"position", Shape::bigint, Cells::position},
                                         {"revision", Shape::bigint, Cells::revision}});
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

void sensor_columns(ScanUse& use) {
  use.columns.resize(kNameColumnCount);
  for (int cell = 0;
       const std::string_view name : kSensorColumns | std::views::drop(kSensorKeyColumns)) {
    use.columns.push_back({std::string(name), Shape::text, cell++});
  }
  if (std::get<SensorScan>(*use.kind).drafts) {
    use.columns.push_back({"note", Shape::text, SensorScan::note});
  }
}

void series_columns(ScanUse& use) {
  use.columns.resize(kNameColumnCount);
  use.columns.insert(use.columns.end(), {{"unit", Shape::text, SensorScan::unit},
                                         {"description", Shape::text, SensorScan::description},
                                         {"alias", Shape::text, SensorScan::alias}});
}

void amendment_columns(ScanUse& use) {
  using Cells = AmendmentScan;
  use.columns.insert(use.columns.end(), {{"until", Shape::timestamp, Cells::until_ns},
                                         {"number", Shape::bigint, Cells::number},
                                         {"kind", Shape::text, Cells::kind},
                                         {"value", Shape::real, Cells::value},
                                         {"int_value", Shape::hugeint, Cells::value},
                                         {"actor", Shape::text, Cells::actor},
                                         {"reason", Shape::text, Cells::reason},
                                         {"recorded_at", Shape::timestamp, Cells::recorded_ns},
                                         {"withdrawn_by", Shape::text, Cells::withdrawn_by},
                                         {"withdrawn_reason", Shape::text, Cells::withdrawn_reason},
                                         {"withdrawn_at", Shape::timestamp, Cells::withdrawn_ns}});
}

void conflict_columns(ScanUse& use) {
  using Cells = ConflictsScan;
  add_value_columns(use.columns, "shown_", Cells::shown_value);
  add_value_columns(use.columns, "lost_", Cells::lost_value);
  use.columns.insert(use.columns.end(), {{"loser", Shape::text, Cells::loser},
                                         {"position", Shape::bigint, Cells::position}});
}

struct Table final : TableFunctionInfo {
  ScanKind kind;
  void (*add_columns)(ScanUse&) = nullptr;
  Status (*read_arguments)(const CallArguments&, ScanUse&) = nullptr;
};

Status read_arguments(const Table& table, const CallArguments& given, ScanUse& use) {
  if (given.has_null()) return invalid("an argument is NULL");
  if (const auto mark = given.text("as_of")) {
    WEIR_ASSIGN(use.mark, parse_mark(*mark));
  }
  return table.read_arguments != nullptr ? table.read_arguments(given, use) : ok();
}

unique_ptr<FunctionData> bind(ClientContext& context, TableFunctionBindInput& input,
                              vector<LogicalType>& types, vector<std::string>& names) {
  const auto& table = input.info->Cast<Table>();
  // The other kinds need samples from outside the times of the rows that they give.
  auto use = make_uniq<ScanUse>(std::holds_alternative<SampleScan>(table.kind) ||
                                std::holds_alternative<ReadingScan>(table.kind) ||
                                std::holds_alternative<ChangesScan>(table.kind) ||
                                std::holds_alternative<CorrectionsScan>(table.kind) ||
                                std::holds_alternative<ConflictsScan>(table.kind));
  use->kind = table.kind;
  table.add_columns(*use);
  if (const Status read = read_arguments(table, {context, input}, *use); !read.ok()) {
    use->argument_error = at(input.table_function.name, read);
  }
  for (ScanColumn& column : use->columns) {
    // As a `numeric`, so that `energy / 1000` keeps its fraction there too.
    if (column.name == "energy" && speaks_postgresql(context)) column.shape = Shape::hugeint;
    names.push_back(column.name);
    types.push_back(type_of(column));
  }
  return use;
}

}  // namespace

void register_scan_tables(ExtensionLoader& loader) {
  const auto add = [&](const char* name, const vector<LogicalType>& arguments,
                       const named_parameter_type_map_t& named, ScanKind kind,
                       void (*add_columns)(ScanUse&),
                       Status (*read)(const CallArguments&, ScanUse&)) {
    auto table = make_shared_ptr<Table>();
    table->kind = std::move(kind);
    table->add_columns = add_columns;
    table->read_arguments = read;
    TableFunction function(name, arguments, nullptr, bind);
    make_scan_function(function);
    function.named_parameters = named;
    if (read != changes) function.named_parameters["as_of"] = LogicalType::VARCHAR;
    function.function_info = std::move(table);
    loader.RegisterFunction(std::move(function));
  };
  const LogicalType any = LogicalType::ANY;
  const LogicalType text = LogicalType::VARCHAR;
  const auto with = [](named_parameter_type_map_t all, named_parameter_type_map_t more) {
    all.merge(more);
    return all;
  };
  const named_parameter_type_map_t quality{{"quality", text}, {"good", text}};
  const named_parameter_type_map_t meter = with(quality, {{"tolerance", any},
                                                          {"scale", any},
                                                          {"modulus", any},
                                                          {"energy_max", any},
                                                          {"rests", any},
                                                          {"fillers", any},
                                                          {"serial", text}});
  add("read_series", {}, {}, SensorScan{}, series_columns, nullptr);
  add("read_amendments", {}, {}, AmendmentScan{}, amendment_columns, nullptr);
  add("read_samples", {}, quality, SampleScan{}, with_columns<add_sample_columns>, read_samples);
  add("read_readings", {}, quality, ReadingScan{}, reading_columns, read_readings);
  add("changes", {}, {{"since", text}, {"until", text}}, ChangesScan{}, change_columns, changes);
  add("read_latest", {}, quality, NewestScan{}, with_columns<add_latest_columns>, read_latest);
  add("values_at", {any}, quality, NewestScan{}, with_columns<add_values_at_columns>, values_at);
  add("trend", {any, any, any}, with(quality, {{"hold", any}, {"fillers", any}}), TrendScan{},
      with_columns<add_trend_columns>, trend);
  add("energy", {any, any}, with(meter, {{"step", any}}), EnergyScan{}, energy_columns, energy);
  add("energy_total", {any, any}, meter, EnergyTotalScan{}, total_columns, energy_total);
  add("read_sensors", {}, {}, SensorScan{}, sensor_columns, nullptr);
  add("suggest_sensors", {}, {}, SensorScan{.drafts = true}, sensor_columns, nullptr);
  add("read_corrections", {}, {}, CorrectionsScan{}, correction_columns, nullptr);
  add("read_conflicts", {}, {}, ConflictsScan{}, conflict_columns, nullptr);
  add("read_deletions", {}, {}, DeletionsScan{}, deletion_columns, nullptr);
}

}  // namespace weir

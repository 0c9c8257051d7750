// Runs a ScanUse: pins its sources, selects its series, and shares them out among DuckDB's threads.
#include "sql/tables/scan_use.h"

#include <duckdb/common/types/decimal.hpp>
#include <duckdb/execution/partition_info.hpp>
#include <duckdb/planner/operator/logical_get.hpp>
#include <ranges>

#include "query/notices.h"
#include "query/scan/parts.h"
#include "sql/tables/cells.h"
#include "sql/tables/query.h"
#include "sql/tables/scan_requests.h"

namespace weir {
namespace {

using namespace duckdb;

constexpr size_t kReplicas = 3;

// Consecutive series or times of one source, for one thread.
struct Part {
  NamedView view;
  ScanRequest request;
  bool has_begun = false;  // with the pin
  std::unique_ptr<RemoteScan> scan;

  RemoteScan& begin() {
    if (!scan)
      scan =
          std::make_unique<RemoteScan>(*view.snapshot, std::move(request), view.names->numbering());
    return *scan;
  }
};

struct SharedScan final : GlobalTableFunctionState {
  idx_t MaxThreads() const override {
    return parts_ahead == 0 ? std::clamp<idx_t>(parts.size() - parts_at_hand, 1, threads_max) : 1;
  }

  size_t threads_max = 1;
  bool names_suffice = false;
  std::vector<column_t> column_ids;
  std::vector<Part> parts;
  std::map<std::string, int64_t> ranks;  // of their sources
  size_t parts_at_hand = 0;  // their few rows came with the pin, and are worth no thread
  size_t parts_ahead = 0;    // if one thread reads: so many are under way at the replicas
  bool has_twins = false;
  std::vector<int64_t> cuts_ns;
  std::atomic<size_t> next_part = 0;
};

struct ThreadScan final : LocalTableFunctionState {
  size_t part = 0;
  std::unique_ptr<RemoteScan> scan;
  Page page;
  size_t row = 0;
};

uint32_t wanted_cells(const ScanUse& use, const std::vector<column_t>& column_ids) {
  uint32_t shown = 0;
  for (const column_t id : column_ids) shown |= use.columns[id].cells();
  return use.kind ? with_cells_for_notices(*use.kind, shown) : shown;
}

// The replicas can work side by side for a single reader, and an aggregate of a few thousand rows
// takes DuckDB longer to share out among threads and put together than to compute.
void ask_ahead_if_small(SharedScan& shared, size_t threads) {
  constexpr double kRowsMax = 10'000;
  double rows = 0;
  for (const Part& part : shared.parts) {
    rows += partial_rows_max(part.request.selection, part.request.kind);
  }
  if (shared.parts.size() <= threads && rows <= kRowsMax) shared.parts_ahead = shared.parts.size();
}

// Each failure may cost a wait, so the first ends the asking.
bool ask_ahead(SharedScan& shared, size_t first, size_t count) {
  return std::ranges::all_of(shared.parts | std::views::drop(first) | std::views::take(count),
                             [](Part& part) { return part.scan || part.begin().ask_ahead(); });
}

// The work of a PartialScan is at the replica, so a long one is shared among all replicas, and each
// gets as many parts as the worker has threads.
void share_out(Part whole, const ScanUse& use, size_t sources, SharedScan& shared) {
  constexpr uint64_t kTwinRowsMin = 10'000'000;
  const Selection selection = std::exchange(whole.request.selection, {});
  const bool measures = whole.request.may_be_cut && sources <= kReplicas && may_be_long(selection);
  const ScanExtent extent = measures ? whole.view.snapshot->extent(selection) : ScanExtent();
  const bool is_partial = std::holds_alternative<PartialScan>(whole.request.kind);
  const std::vector<RemoteSnapshot*> copies = is_partial && extent.rows >= kTwinRowsMin
                                                  ? whole.view.snapshot->with_twins()
                                                  : std::vector{whole.view.snapshot};
  shared.has_twins = shared.has_twins || copies.size() > 1;
  const size_t threads = ((shared.threads_max - 1) / sources + 1) * copies.size();
  // Many small parts keep a thread's groups of one time together, and few.
  for (Selection& some :
       extent.cuts_ns.empty() ? plan_parts(selection, threads, gives_row_per_series(use))
       : use.is_read_by_series
           ? split(selection, selection.series.size())
           : cut_by_time(selection, extent.cuts_ns, is_partial ? threads : SIZE_MAX)) {
    if (some.from_ns > selection.from_ns) shared.cuts_ns.push_back(some.from_ns);
    whole.view.snapshot = copies[shared.parts.size() % copies.size()];
    shared.parts.push_back({whole.view, whole.request});
    shared.parts.back().request.selection = std::move(some);
  }
}

size_t threads_for(const ScanUse& use, size_t threads) {
  const size_t edges = use.kind ? bucket_edges_of(*use.kind) : 0;
  return std::clamp<size_t>(kBucketEdgesAtOnce / (edges + 1), 1, threads);
}

// The worker has the names of series, and need not ask a replica for those alone.
std::optional<ScanUse> if_names_suffice(const ScanUse& use, const std::vector<column_t>& columns) {
  if (!std::holds_alternative<SensorScan>(*use.kind) || use.mark || wanted_cells(use, columns) != 0)
    return std::nullopt;
  std::optional<ScanUse> of_names = use;
  of_names->kind.reset();
  return of_names;
}

unique_ptr<GlobalTableFunctionState> start_scan(ClientContext& context,
                                                TableFunctionInitInput& input) {
  Query& query = Query::of(context);
  if (query.opened_scan) return std::move(query.opened_scan);
  const auto& bound = input.bind_data->Cast<ScanUse>();
  const std::optional<ScanUse> of_names = if_names_suffice(bound, input.column_ids);
  const ScanUse& use = of_names ? *of_names : bound;
  if (!use.argument_error.ok()) query.fail(use.argument_error);
  Filters filters = use.filters;
  std::vector<LogicalType> types;
  std::ranges::transform(use.columns, std::back_inserter(types), type_of);
  filters.absorb_hints(input, types);
  const std::vector<std::string> sources = sources_to_read(context, use, filters);

  auto shared = make_uniq<SharedScan>();
  shared->threads_max = threads_for(use, query.threads());
  shared->column_ids = input.column_ids;
  shared->names_suffice = !use.kind;
  const uint32_t cells = wanted_cells(use, shared->column_ids);
  const auto early_scan = [&](NameTable* known) {
    std::optional<ScanRequest> request = foresee(context, use, filters, known);
    if (request) request->wanted_cells = cells;
    return request;
  };
  const auto select = [&](NameTable& names, SeriesId count) {
    return filters.select(context, names, count).series;
  };
  const std::vector<NamedView> views =
      query.open(sources, {filters.name_match(), early_scan, select, statement_time_ns(context),
                           use.filters.names_sources() || use.mark || use.since,
                           use.kind && metering_of(*use.kind) != nullptr});
  size_t sources_to_share = 0;
  for (const NamedView& view : views) {
    Result<ScanRequest> request = plan_source(context, use, filters, view);
    if (!request.ok()) query.fail(at(view.snapshot->source(), request.status()));
    if (filters.select_sources(context, {view.snapshot->source()}).empty()) continue;
    request->wanted_cells = cells;
    if (view.snapshot->has_begun(*request, view.names->catalog_id())) {
      shared->parts_at_hand += view.snapshot->has_pages_at_hand() ? 1 : 0;
      shared->parts.push_back({view, *std::move(request), true});
      continue;
    }
    if (!request->selection.series.empty()) {
      ++sources_to_share;
      shared->parts.push_back({view, *std::move(request)});
    } else if (request->history || use.since) {
      // The mark's history may have had the series, and only a replica can tell if this is it.
      shared->parts.push_back({view, *std::move(request)});
    }
  }
  for (Part& whole : std::exchange(shared->parts, {})) {
    shared->ranks.emplace(whole.view.snapshot->source(), shared->ranks.size());
    if (whole.has_begun || whole.request.selection.series.empty()) {
      shared->parts.push_back(std::move(whole));
    } else {
      share_out(std::move(whole), use, sources_to_share, *shared);
    }
  }
  if (shared->has_twins) ask_ahead(*shared, 0, kReplicas * shared->threads_max);
  ask_ahead_if_small(*shared, query.threads());
  return shared;
}

// False once no part is left.
bool next_page(Query& query, const ScanUse& use, SharedScan& shared, ThreadScan& thread) {
  while (true) {
    if (thread.scan) {
      const Result<std::optional<size_t>> first = thread.scan->next(thread.page);
      if (!first.ok()) query.fail_scan(first.status());
      thread.row = first->value_or(thread.page.size());
      if (use.kind && passes_over_a_sample(*use.kind, thread.page)) query.passed_over = true;
      if (use.kind && withholds_a_back_fill(*use.kind, thread.page))
        query.withheld_back_fill = true;
      if (first->has_value()) return true;
      thread.scan.reset();
    }
    const size_t index = shared.next_part++;
    if (index >= shared.parts.size()) return false;
    thread.part = index;
    Part& part = shared.parts[index];
    if (shared.names_suffice) {
      thread.page.series = std::move(part.request.selection.series);
      thread.row = 0;
      return true;
    }
    if (shared.parts_ahead > 1 && !ask_ahead(shared, index, shared.parts_ahead))
      shared.parts_ahead = 1;
    part.begin();
    thread.scan = std::move(part.scan);
  }
}

// DuckDB handles a name once for a chunk of one series, and otherwise for each row. That repays the
// cost of another chunk from about 150 rows.
size_t chunk_rows(std::span<const SeriesId> series) {
  constexpr size_t kLongRunRows = 160;
  series = series.first(std::min<size_t>(series.size(), STANDARD_VECTOR_SIZE));
  const size_t run = std::ranges::upper_bound(series, series.front()) - series.begin();
  const bool next_is_long =
      run + kLongRunRows <= series.size() && series[run] == series[run + kLongRunRows - 1];
  return run >= kLongRunRows || next_is_long ? run : series.size();
}

void read_rows(ClientContext& context, TableFunctionInput& input, DataChunk& output) {
  const auto& use = input.bind_data->Cast<ScanUse>();
  auto& shared = input.global_state->Cast<SharedScan>();
  auto& thread = input.local_state->Cast<ThreadScan>();
  if (thread.row == thread.page.size() && !next_page(Query::of(context), use, shared, thread))
    return;
  const size_t count = chunk_rows(std::span(thread.page.series).subspan(thread.row));
  NameTable& names = *shared.parts[thread.part].view.names;
  for (size_t index = 0; index < shared.column_ids.size(); ++index) {
    const column_t id = shared.column_ids[index];
    if (id < kNameColumnCount) {
      names.show(NameColumn(id), {&thread.page.series[thread.row], count}, output.data[index]);
    } else if (use.columns[id].shape == Shape::rank) {
      const int64_t source = shared.ranks.at(shared.parts[thread.part].view.snapshot->source());
      std::ranges::transform(std::span(thread.page.series).subspan(thread.row, count),
                             FlatVector::GetData<int64_t>(output.data[index]),
                             [&](SeriesId series) { return source << 32 | series; });
    } else {
      show_cells(thread.page, thread.row, count, use.columns[id], output.data[index]);
    }
  }
  thread.row += count;
  output.SetCardinality(count);
}

// Rough, but enough to make a join build its table from the side with the fewer rows.
unique_ptr<NodeStatistics> estimate(ClientContext&, const FunctionData* data) {
  const auto& use = data->Cast<ScanUse>();
  const idx_t series = use.filters.narrows_series() ? 500 : 500'000;
  return make_uniq<NodeStatistics>(series * (gives_row_per_series(use) ? 1 : 10'000));
}

InsertionOrderPreservingMap<std::string> explain(TableFunctionToStringInput& input) {
  const auto& use = input.bind_data->Cast<ScanUse>();
  InsertionOrderPreservingMap<std::string> lines;
  if (std::string filters = use.filters.describe(); !filters.empty()) {
    lines["Selects"] = std::move(filters);
  }
  if (use.kind && std::holds_alternative<PartialScan>(*use.kind))
    lines["Aggregates"] = "at replicas";
  if (use.may_be_cut) lines["Cuts"] = "by time, if long";
  if (const auto* samples = use.kind ? std::get_if<SampleScan>(&*use.kind) : nullptr) {
    if (!samples->sieve.values.empty()) lines["Sifts"] = "by value";
    if (samples->sieve.extremes > 0) lines["Sifts"] = "by rank";
    if (samples->sieve.count > 0) lines["Sifts"] = "by time";
  }
  return lines;
}

}  // namespace

LogicalType type_of(const ScanColumn& column) {
  switch (column.shape) {
    case Shape::timestamp:
      return LogicalType::TIMESTAMP_TZ;
    case Shape::interval:
      return LogicalType::INTERVAL;
    case Shape::bigint:
    case Shape::rank:
    case Shape::reach:
      return LogicalType::BIGINT;
    case Shape::hugeint:
    case Shape::wide:
      return LogicalType::HUGEINT;
    case Shape::millionths:
      return LogicalType::DECIMAL(Decimal::MAX_WIDTH_DECIMAL, EnergyTotalScan::kDecimals);
    case Shape::real:
      return LogicalType::DOUBLE;
    case Shape::boolean:
      return LogicalType::BOOLEAN;
    default:
      return column.name == "tags" ? tags_type() : LogicalType::VARCHAR;
  }
}

ScanUse::ScanUse(bool timed) : TableUse(Filters(kNameColumnCount, timed)) {}

unique_ptr<FunctionData> ScanUse::Copy() const { return make_uniq<ScanUse>(*this); }

ScanSize open_scan(ClientContext& context, TableFunctionInitInput& input, bool only_passes_on) {
  auto shared = start_scan(context, input);
  auto& scan = shared->Cast<SharedScan>();
  if (only_passes_on) scan.parts_ahead = std::min(scan.threads_max, scan.parts.size());
  ScanSize size{.parts = shared->MaxThreads()};
  for (const Part& part : scan.parts) {
    size.series += part.request.selection.series.size();
    size.selected.push_back({part.view.names.get(), part.request.selection.series});
  }
  if (scan.cuts_ns.size() + 1 == scan.parts.size()) size.cuts_ns = scan.cuts_ns;
  Query::of(context).opened_scan = std::move(shared);
  return size;
}

void make_scan_function(TableFunction& function) {
  adopt(function);
  function.function = read_rows;
  function.init_global = start_scan;
  function.init_local = [](ExecutionContext&, TableFunctionInitInput&,
                           GlobalTableFunctionState*) -> unique_ptr<LocalTableFunctionState> {
    return make_uniq<ThreadScan>();
  };
  // Lets threads scan side by side, and still give rows in order of source, series and time.
  function.get_partition_data = [](ClientContext&, TableFunctionGetPartitionInput& input) {
    return OperatorPartitionData(input.local_state->Cast<ThreadScan>().part);
  };
  function.projection_pushdown = true;
  function.cardinality = estimate;
  function.to_string = explain;
}

bool gives_row_per_series(const ScanUse& use) {
  return !use.kind || std::holds_alternative<NewestScan>(*use.kind) ||
         std::holds_alternative<SensorScan>(*use.kind) ||
         std::holds_alternative<EnergyTotalScan>(*use.kind);
}

ColumnBinding read_column(LogicalGet& get, idx_t column) {
  const auto& ids = get.GetColumnIds();
  const idx_t index = std::ranges::find(ids, column, &ColumnIndex::GetPrimaryIndex) - ids.begin();
  if (index == ids.size()) get.AddColumnId(column);
  return {get.table_index, index};
}

ScanUse* scan_use_of(LogicalOperator& plan) {
  if (plan.type != LogicalOperatorType::LOGICAL_GET) return nullptr;
  auto& get = plan.Cast<LogicalGet>();
  return get.function.function == read_rows ? &get.bind_data->Cast<ScanUse>() : nullptr;
}

}  // namespace weir

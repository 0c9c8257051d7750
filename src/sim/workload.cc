#include "sim/workload.h"

#include <bit>

#include "span/rows.h"
#include "store/lineage/conflicts.h"
#include "store/test_selection.h"

namespace weir::sim {
namespace {

constexpr uint64_t kHotSeries = 3;
constexpr uint64_t kHotTimes = 4;
constexpr std::string_view kTraceKey = "request";
constexpr std::string_view kActor = "simulator";

std::string hot_key(Run& run) { return fmt::format("hot,n={}", run.below(kHotSeries)); }

// Makes spans that need several shards, and files that take several messages.
std::string long_text(Run& run, uint64_t words_max) {
  std::string text = "\"";
  for (uint64_t words = run.below(words_max); words > 0; --words) {
    text += fmt::format("{:x}", run.random());
  }
  return text + "\"";
}

std::string random_value(Run& run, RequestId id) {
  switch (run.below(8)) {
    case 0:
      return fmt::format("-{}i", id);
    case 1:
      return fmt::format("{}u", run.random());
    case 2:
      return run.chance(0.5) ? "true" : "false";
    case 3:
      return fmt::format("\"text {}\"", id);
    case 4:
      return fmt::format("{}", static_cast<double>(run.random()) / 3e15);
    default:
      return fmt::format("{}.25", id);
  }
}

}  // namespace

Effects random_write(Run& run, RequestId id) {
  Effects effects;
  const bool wide = run.scale == Scale::wide_link;
  if (run.scale != Scale::cramped && run.chance(wide ? 0.001 : 0.002)) {
    run.mark("large request");
    for (uint64_t time = 1 + run.below(wide ? 16 : 3); time > 0; --time)
      effects[{"long", time}] = long_text(run, 4000);
  }
  if (run.heavy_writes) effects[{"heavy", id}] = long_text(run, 400);
  for (uint64_t count = 1 + run.below(3); count > 0; --count) {
    const std::string key = run.chance(0.1) ? fmt::format("new,n={}", id) : hot_key(run);
    const Cell cell{key, run.below(kHotTimes)};
    effects[cell] = random_value(run, id);
  }
  return effects;
}

std::string lines_of(RequestId id, const Effects& effects) {
  std::string lines = fmt::format("{0} v=true {2}\n{1} v=true {2}\n", kTraceKey, kScratchKey, id);
  for (const auto& [cell, value] : effects) {
    lines += fmt::format("{} v={} {}\n", cell.first, value.value(), cell.second);
  }
  return lines;
}

std::pair<Act, Effects> random_deletion(Run& run, RequestId id, const Catalog& catalog) {
  Act act{std::string(kActor), "delete", std::to_string(id)};
  Effects effects;
  const std::string key = hot_key(run);
  if (const std::optional<SeriesId> series = catalog.find({"", key, "v"})) {
    const auto from = static_cast<int64_t>(run.below(kHotTimes));
    act.deletion = {.series = {*series}, .from_ns = from, .to_ns = from + 1};
    effects = {{{key, from}, std::nullopt}, {{key, from + 1}, std::nullopt}};
  }
  return {act, effects};
}

Result<View> view_of(const Snapshot& snapshot, Position floor, RequestId first) {
  View view{.position = snapshot.position()};
  Selection selection = everything(snapshot);
  if (first > 0) selection.from_ns = static_cast<int64_t>(first);
  const std::unique_ptr<Scan> scan = snapshot.scan(selection);
  for (Rows rows;;) {
    WEIR_ASSIGN(const bool more, scan->next(rows));
    if (!more) break;
    for (size_t i = 0; i < rows.size(); ++i) {
      const std::string key(snapshot.catalog().name(rows.series[i]).key);
      if (key == kScratchKey) {
        --view.expired_rows;
        continue;
      }
      view.expired_rows += key == kTraceKey ? 1 : 0;
      const bool fresh =
          key == kTraceKey
              ? view.requests.insert(rows.time_ns[i]).second
              : view.cells.emplace(Cell{key, rows.time_ns[i]}, value_text(rows, i)).second;
      if (!fresh) return violation("P5: {} at time {} is shown twice", key, rows.time_ns[i]);
    }
  }
  const auto note = [&](const Conflict& conflict) {
    view.conflicts.emplace(snapshot.catalog().name(conflict.series).key, conflict.time_ns);
    return ok();
  };
  WEIR_TRY(for_each_conflict(snapshot, selection, {}, note));
  // Two histories may each have carried out a request that was under way when they parted.
  std::set<std::pair<RequestId, size_t>> deletions;
  const std::vector<ShownBreak> breaks = snapshot.breaks();
  for (const AuditEvent& event : snapshot.audit()) {
    if (event.action != "delete" || event.position <= floor) continue;
    const RequestId id = std::stoull(event.detail);
    if (id < first) continue;
    view.requests.insert(id);
    const size_t forks = std::ranges::count_if(breaks, [&](const ShownBreak& shown) {
      return shown.position < event.position && !shown.facts.skips_a_gap();
    });
    if (deletions.emplace(id, forks).second) continue;
    return violation("P5: deletion {} is shown twice", event.detail);
  }
  return view;
}

}  // namespace weir::sim

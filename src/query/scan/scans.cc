#include "query/scan/scans.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <atomic>
#include <map>
#include <tuple>

#include "query/scan/expired_samples.h"
#include "query/scan/joined_scan.h"
#include "query/scan/scan_scope.h"
#include "query/scan/sibling_fields.h"
#include "span/rows.h"
#include "store/lineage/conflicts.h"
#include "store/read/erased_rows.h"

namespace weir {
namespace {

constexpr size_t kDeletionRowsAtOnce = 250'000;
constexpr size_t kFewEdges = 36'000;  // more than a year of quarter hours

std::atomic<size_t> edges_in_use = 0;

Status scan(const Snapshot& snapshot, const Selection& selection, const SampleScan& kind,
            PageBuilder& out) {
  Result<SiblingFields> read = read_quality(snapshot, selection, {}, *kind.quality, out);
  if (absl::IsUnavailable(read.status()) && selection.series.size() > 1) {
    for (const Selection& part : split(selection, 8)) WEIR_TRY(scan(snapshot, part, kind, out));
    return ok();
  }
  WEIR_ASSIGN(const SiblingFields qualities, std::move(read));
  const auto doubts_of = [&](SeriesId one) -> Result<std::vector<TimeBounds>> {
    const auto mark = qualities.sibling_of.find(one);
    if (mark == qualities.sibling_of.end() || kind.quality->good == "*")
      return std::vector<TimeBounds>();
    return samples_in_doubt(snapshot, {{one}, selection.from_ns, selection.to_ns}, mark->second,
                            add_saturating(qualities.of(one).same_until(), 1), out);
  };
  std::vector<TimeBounds> doubts;
  const auto samples = snapshot.scan(selection);
  std::optional<SeriesId> series;
  SiblingCursor quality;
  for (Rows rows;;) {
    WEIR_ASSIGN(const bool more, samples->next(rows));
    if (!more) return ok();
    for (size_t row = 0; row < rows.size(); ++row) {
      if (series != rows.series[row]) {
        quality = qualities.of(series.emplace(rows.series[row]));
        WEIR_ASSIGN(doubts, doubts_of(*series));
      }
      if (quality.state_at(rows.time_ns[row]) != kGoodQuality) continue;
      const auto doubt =
          std::ranges::lower_bound(doubts, rows.time_ns[row], {}, &TimeBounds::to_ns);
      if (doubt != doubts.end() && doubt->from_ns <= rows.time_ns[row]) continue;
      WEIR_TRY(out.begin_row(*series, rows.time_ns[row]));
      out.end_row({out.value(rows, row)});
    }
    WEIR_TRY(out.pulse());
  }
}

Status scan(const Snapshot& snapshot, const Selection& selection, const CorrectionsScan&,
            PageBuilder& out) {
  const auto corrections = snapshot.corrections(selection);
  std::pair<SeriesId, int64_t> sample;
  int64_t revision = 0;
  for (Corrections batch;;) {
    WEIR_ASSIGN(const bool more, corrections->next(batch));
    if (!more) return ok();
    const Rows& after = batch.after;
    WEIR_ASSIGN(const auto written, snapshot.boundaries_at(batch.before.position));
    WEIR_ASSIGN(const auto corrected, snapshot.boundaries_at(after.position));
    for (size_t row = 0; row < after.size(); ++row) {
      const std::pair next(after.series[row], after.time_ns[row]);
      if (std::exchange(sample, next) != next) revision = 0;
      WEIR_TRY(out.begin_row(after.series[row], after.time_ns[row]));
      out.end_row({out.value(batch.before, row), out.value(after, row),
                   Cell::of(written[row].wall_ns), Cell::of(corrected[row].wall_ns),
                   Cell::of(after.position[row].value), Cell::of(++revision)});
    }
    WEIR_TRY(out.pulse());
  }
}

Status scan(const Snapshot& snapshot, const Selection& selection, const DeletionsScan&,
            PageBuilder& out) {
  const std::vector<Deletion> all = snapshot.deletions({});
  // Retention erases a delete's boundary, but never its audit event.
  std::map<Position, Cell> times;
  for (const AuditEvent& event : snapshot.audit()) times[event.position] = Cell::of(event.wall_ns);
  const size_t rows_max = all.size() * selection.series.size();
  for (const Selection& part : split(selection, rows_max / kDeletionRowsAtOnce + 1)) {
    std::vector<std::tuple<SeriesId, int64_t, size_t>> rows;
    for (size_t index = 0; const Deletion& deletion : snapshot.deletions(part.series)) {
      for (const SeriesId series : deletion.series) {
        rows.emplace_back(series, deletion.from_ns, index);
      }
      ++index;
    }
    std::ranges::sort(rows);
    for (const auto& [series, from_ns, index] : rows) {
      WEIR_TRY(out.add_row(series, from_ns,
                           {Cell::of(all[index].to_ns), times[all[index].position],
                            Cell::of(all[index].position.value)}));
    }
    WEIR_TRY(out.pulse());
  }
  return ok();
}

Status scan(const Snapshot& snapshot, const Selection& selection, const ConflictsScan&,
            PageBuilder& out) {
  if (const auto& guard = snapshot.parts().guard) WEIR_TRY(guard->check(selection));
  const auto cell_of = [&](const storage::Sample& sample) {
    if (!sample.found) return Cell{};
    return sample.type == ValueType::string ? out.text(sample.text)
                                            : Cell{sample.type, sample.bits};
  };
  const auto add = [&](const Conflict& conflict) {
    WEIR_TRY(out.begin_row(conflict.series, conflict.time_ns));
    out.end_row({cell_of(conflict.shown), cell_of(conflict.lost),
                 out.text(conflict.lost.found ? "write" : "delete"),
                 Cell::of(conflict.lineage_break.value)});
    return ok();
  };
  return for_each_conflict(snapshot, selection, [&] { return out.pulse(); }, add);
}

}  // namespace

bool heeds_sensors(const ScanKind& kind) {
  return follows_aliases(kind) || std::holds_alternative<SensorScan>(kind) ||
         std::holds_alternative<AmendmentScan>(kind);
}

const Metering* metering_of(const ScanKind& kind) {
  if (const auto* energy = std::get_if<EnergyScan>(&kind)) return &energy->metering;
  const auto* total = std::get_if<EnergyTotalScan>(&kind);
  return total != nullptr ? &total->metering : nullptr;
}

std::optional<QualityFilter> quality_given(const ScanKind& kind) {
  if (const Metering* metering = metering_of(kind)) return metering->quality;
  const auto quality_of = [](const auto& scan) -> std::optional<QualityFilter> {
    if constexpr (requires { scan.quality->field; }) return scan.quality;
    return std::nullopt;
  };
  return std::visit(quality_of, kind);
}

size_t bucket_edges_of(const ScanKind& kind) {
  if (const auto* trend = std::get_if<TrendScan>(&kind)) return trend->edges_ns.size();
  const auto* energy = std::get_if<EnergyScan>(&kind);
  return energy != nullptr ? energy->metering.edges_ns.size() : 0;
}

Status run_scan(const Snapshot& pinned, const Selection& selection, const ScanKind& kind,
                PageSink& sink, const SensorCatalog& sensors, const OtherSamples& others,
                const Viewer& viewer) {
  const size_t edges = bucket_edges_of(kind);
  const absl::Cleanup give_back = [edges] { edges_in_use -= edges; };
  const size_t all_edges = edges_in_use += edges;
  if (all_edges > 4 * kBucketEdgesAtOnce && edges > kFewEdges) {
    return unavailable(
        "too many statements with many buckets are running: try again, or use a longer step");
  }
  const Snapshot snapshot = pinned.reporting_to([&] { return sink.pulse(); });
  WEIR_TRY(check_scope(snapshot, selection, kind, sensors, others, viewer));
  if (const auto* samples = std::get_if<SampleScan>(&kind); samples && !samples->quality) {
    return send_samples(snapshot, selection, samples->sieve, sink);
  }
  PageBuilder out(sink);
  const auto run = [&](const auto& how) {
    if constexpr (requires { send_changes(snapshot, selection, how, sink); }) {
      return send_changes(snapshot, selection, how, sink);
    } else if constexpr (requires { scan(snapshot, selection, how, sensors, viewer, out); }) {
      return scan(snapshot, selection, how, sensors, viewer, out);
    } else if constexpr (requires { scan(snapshot, selection, how, sensors, out); }) {
      return scan(snapshot, selection, how, sensors, out);
    } else {
      return scan(snapshot, selection, how, out);
    }
  };
  const bool may_join =
      follows_aliases(kind) && (sensors.has_aliases() || !sensors.amendments().empty());
  WEIR_TRY(may_join ? scan_joined(snapshot, selection, kind, sensors, others, viewer, out)
                    : std::visit(run, kind));
  return out.flush();
}

}  // namespace weir

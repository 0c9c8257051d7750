#include "query/scan/joined_scan.h"

#include "query/sensors/joined_rows.h"

namespace weir {
namespace {

Status add_notes(FormerNames& former_names, const SensorCatalog& sensors, const SourcedName& meter,
                 MeterNotes& notes) {
  WEIR_ASSIGN(const std::vector<NameInUse> names, former_names.names_of(meter));
  // An amendment under the present name counts at any time, unless another meter had that name.
  WEIR_ASSIGN(const auto was_anothers, former_names.last_successor(meter));
  for (const auto& [name, range] : names) {
    for (Amendment one : sensors.amendments_of(name.source, SeriesView::of(name.series))) {
      if (name != meter || was_anothers) {
        one.from_ns = std::max(one.from_ns, range.from_ns);
        one.to_ns = std::min(one.to_ns, range.to_ns);
      }
      if (one.from_ns <= one.to_ns) notes.amendments.push_back(std::move(one));
    }
    // Without that source, a bill that needs its rows is refused anyway.
    const Result<NamedSamples*> samples = former_names.samples_of(name);
    if (name == meter || !samples.ok()) continue;
    WEIR_ASSIGN(const std::optional<TimeBounds> found, (*samples)->conflicts(name.series, range));
    if (found) notes.conflicts.emplace_back(found->from_ns, found->to_ns);
  }
  std::ranges::sort(notes.amendments, {},
                    [](const Amendment& one) { return std::pair(one.from_ns, one.number); });
  return ok();
}

}  // namespace

bool follows_aliases(const ScanKind& kind) {
  return std::holds_alternative<TrendScan>(kind) || std::holds_alternative<EnergyScan>(kind) ||
         std::holds_alternative<EnergyTotalScan>(kind);
}

Status scan_joined(const Snapshot& snapshot, const Selection& selection, const ScanKind& kind,
                   const SensorCatalog& sensors, const OtherSamples& others, PageBuilder& out) {
  const auto* trend = std::get_if<TrendScan>(&kind);
  const auto run = [&](const Snapshot& rows, std::vector<SeriesId> series,
                       const MeterNotes& notes) {
    const Selection part{std::move(series), selection.from_ns, selection.to_ns};
    if (trend != nullptr) return scan(rows, part, *trend, sensors, out);
    const auto* energy = std::get_if<EnergyScan>(&kind);
    return energy != nullptr
               ? scan(rows, part, *energy, sensors, out, notes)
               : scan(rows, part, std::get<EnergyTotalScan>(kind), sensors, out, notes);
  };
  FormerNames former_names(snapshot, sensors, others);
  std::vector<SeriesId> plain;
  for (const SeriesId series : selection.series) {
    const SeriesView name = snapshot.catalog().name(series);
    std::optional<Alias> alias;
    MeterNotes notes;
    const bool is_amended =
        trend == nullptr && !sensors.amendments_of(snapshot.source(), name).empty();
    if (sensors.has_aliases()) alias = sensors.find(snapshot.source(), name).alias;
    if (trend == nullptr && sensors.has_aliases()) {
      WEIR_ASSIGN(notes.successor, former_names.last_successor({snapshot.source(), name.copy()}));
    }
    if (!is_amended && !alias && !notes.successor) {
      plain.push_back(series);
      continue;
    }
    if (!plain.empty()) WEIR_TRY(run(snapshot, std::exchange(plain, {}), {}));
    // A meter that took this name when the other left it has none of the other's readings.
    if (alias && alias->until_ns && !notes.hands_on(*alias->until_ns)) notes.successor.reset();
    if (trend == nullptr)
      WEIR_TRY(add_notes(former_names, sensors, {snapshot.source(), name.copy()}, notes));
    const JoinedRows joined(snapshot, former_names, series, notes.amendments);
    WEIR_TRY(run(snapshot.overlaid(joined), {series}, notes));
  }
  return run(snapshot, std::move(plain), {});
}

}  // namespace weir

#include "store/read/make_rollup.h"

#include <numeric>

#include "base/damage.h"
#include "span/annex.h"
#include "store/read/spare_times.h"
#include "store/read/summarizer.h"
#include "store/read/write_times.h"

namespace weir::storage {
namespace {

// A history of only these files, with the lineage's own ids and without deletions.
Result<Snapshot> history_of(std::vector<Piece> files, std::span<const RollupPtr> smaller,
                            Progress progress) {
  const SpanHeader& last = files.back().stored.header();
  const auto ids = std::make_shared<IdMap>();
  for (SeriesId id = 0; id < last.series_after; ++id) ids->add(id, id);
  const auto parts = std::make_shared<SnapshotParts>();
  const auto acts = std::make_shared<AppliedNotes>();  // which tell when the clocks were set
  for (Piece& file : files) {
    file.era = 0;
    parts->reads_kept_rollups = parts->reads_kept_rollups || has_annex(*file.stored.span);
    if (file.stored.header().audit_count == 0) continue;
    WEIR_ASSIGN(const SpanNotes notes, file.stored.span->notes());
    for (const AuditEvent& event : notes.audit) acts->audit.push_back(event);
  }
  parts->eras = {{.limit = last.last.position, .ids = ids, .notes = acts}};
  parts->covers = find_covers(files, smaller);
  parts->pieces = {std::make_shared<std::vector<Piece>>(std::move(files)), {}};
  parts->was_read = std::make_shared<std::atomic<bool>>();
  return Snapshot(parts, std::move(progress));
}

// Null if it has none.
Result<RollupPtr> annex_of(const Span& span) {
  if (!has_annex(span)) return nullptr;
  WEIR_ASSIGN(const OpenAnnex annex, open_annex(span));
  return std::make_shared<Rollup>(annex_name_of(span.header()), annex.file, nullptr);
}

Result<std::vector<SeriesId>> series_to_keep(
    const Span& span, absl::FunctionRef<RollupFate(const NamedSeries&)> fate_of) {
  WEIR_ASSIGN(const RollupPtr annex, annex_of(span));
  RollupReader former(annex);
  std::vector<SeriesId> kept;
  WEIR_ASSIGN(const std::vector<NamedSeries> names, span.names());
  for (const NamedSeries& series : names) {
    const RollupFate fate = fate_of(series);
    const RollupEntry* entry = nullptr;
    if (annex && fate == RollupFate::as_before) {
      WEIR_ASSIGN(entry, former.find(series.id));
    }
    if (fate == RollupFate::kept || entry != nullptr) kept.push_back(series.id);
  }
  return kept;
}

// A damaged neighbour may never be mended, so it must not stop the rule.
Result<SpareTimes> times_to_spare(const Surroundings& around, const Cover& annex,
                                  std::span<const SeriesId> series) {
  if (around.snapshot) {
    Result<SpareTimes> needed = times_that_need_rows(*around.snapshot, annex, series);
    if (!is_damage(needed.status()) && !absl::IsNotFound(needed.status())) return needed;
  }
  SpareTimes all;
  for (const SeriesId id : series) all[id] = {{annex.min_time_ns, annex.max_time_ns}};
  return all;
}

std::vector<SpareTime> times_in_both(std::span<const SpareTime> some,
                                     std::span<const SpareTime> others) {
  std::vector<SpareTime> both;
  while (!some.empty() && !others.empty()) {
    if (some.front().to_ns > others.front().to_ns) std::swap(some, others);
    const SpareTime time{std::max(some.front().from_ns, others.front().from_ns),
                         some.front().to_ns};
    if (time.from_ns <= time.to_ns) both.push_back(time);
    some = some.subspan(1);
  }
  return both;
}

// Of a series that an earlier thinning took out, the span has only what was spared then.
Result<std::vector<SpareRows>> rows_in(const SpanPtr& span, SpareTimes needed) {
  std::vector<SpareRows> spare;
  WEIR_ASSIGN(const RollupPtr former, annex_of(*span));
  if (former) {
    WEIR_ASSIGN(spare, spare_rows_of(*former));
    for (SpareRows& rows : spare) {
      for (auto& [id, times] : rows.times) times = times_in_both(times, needed[id]);
      std::erase_if(rows.times, [](const auto& one) { return one.second.empty(); });
    }
    WEIR_ASSIGN(const auto gone, series_in_annex(*span, [](SeriesId) { return true; }));
    for (const SeriesId id : gone) needed.erase(id);
  }
  spare.push_back({span, std::move(needed)});
  return spare;
}

}  // namespace

Status make_rollup(std::vector<Piece> files, std::span<const RollupPtr> smaller, File& out,
                   Progress progress) {
  const RollupName name = name_of(files);
  Selection all{std::vector<SeriesId>(files.back().stored.header().series_after)};
  std::iota(all.series.begin(), all.series.end(), 0);
  WEIR_ASSIGN(const Snapshot snapshot, history_of(std::move(files), smaller, std::move(progress)));
  WEIR_ASSIGN(const auto plausible_ns, latest_plausible_ns(snapshot, all));
  Rows still_raw;
  if (snapshot.parts().reads_kept_rollups) {
    WEIR_ASSIGN(still_raw, snapshot.newest(all));
  }
  RollupWriter writer(&out);
  const auto add = [&](SeriesId series, Track track, bool has_kept) {
    using Kept = RollupEntry::Kept;
    const bool ends_plausibly = plausible_ns[series] == track.summaries.back().last_ns;
    const Kept kept = std::ranges::binary_search(still_raw.series, series) ? Kept::some : Kept::all;
    return writer.add(series, std::move(track), ends_plausibly, has_kept ? kept : Kept::none);
  };
  Summarizer summarizer(add, false);
  WEIR_TRY(fold_rows(snapshot, all, summarizer));
  return writer.finish(name);
}

Result<std::vector<SeriesId>> series_in_annex(const Span& span,
                                              absl::FunctionRef<bool(SeriesId)> asked) {
  return series_to_keep(span, [&](const NamedSeries& series) {
    return asked(series.id) ? RollupFate::as_before : RollupFate::erased;
  });
}

Result<Annex> make_annex(const Stored& file, const Surroundings& around,
                         absl::FunctionRef<RollupFate(const NamedSeries&)> fate_of, File& out) {
  WEIR_ASSIGN(std::vector<SeriesId> series, series_to_keep(*file.span, fate_of));
  Annex annex;
  if (series.empty()) return annex;
  WEIR_ASSIGN(const Snapshot snapshot, history_of({{file}}, {}, {}));
  RollupWriter writer(nullptr);
  std::vector<SeriesId> summed;
  const auto add = [&](SeriesId id, Track track, bool /*has_kept*/) {
    annex.min_time_ns = std::min(annex.min_time_ns, track.summaries.front().first_ns);
    annex.max_time_ns = std::max(annex.max_time_ns, track.summaries.back().last_ns);
    summed.push_back(id);
    return writer.add(id, std::move(track), false, RollupEntry::Kept::all);
  };
  Summarizer summarizer(add, true);
  const Selection kept{.series = std::move(series),
                       .to_ns = plausible_until(file.header().last.wall_ns)};
  WEIR_TRY(fold_rows(snapshot, kept, summarizer));
  if (annex.min_time_ns > annex.max_time_ns) return annex;
  const RollupName name = annex_name_of(file.header());
  WEIR_TRY(writer.finish(name));
  const Cover cover{.rollup = std::make_shared<Rollup>(name, file_of(writer.take_bytes()), nullptr),
                    .era = around.era,
                    .min_time_ns = annex.min_time_ns,
                    .max_time_ns = annex.max_time_ns};
  WEIR_ASSIGN(SpareTimes needed, times_to_spare(around, cover, summed));
  WEIR_ASSIGN(const std::vector<SpareRows> spare, rows_in(file.span, std::move(needed)));
  WEIR_TRY(write_annex(*cover.rollup, spare, out));
  annex.file = &out;
  return annex;
}

}  // namespace weir::storage

#include "store/read/make_rollup.h"

#include <numeric>

#include "span/annex.h"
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
  const auto acts = std::make_shared<SpanNotes>();  // which tell when the clocks were set
  for (Piece& file : files) {
    file.era = 0;
    parts->reads_kept_rollups = parts->reads_kept_rollups || has_annex(*file.stored.span);
    if (file.stored.header().audit_count == 0) continue;
    WEIR_ASSIGN(const SpanNotes notes, file.stored.span->notes());
    std::ranges::copy(notes.audit, std::back_inserter(acts->audit));
  }
  parts->eras = {{.limit = last.last.position, .ids = ids, .notes = acts}};
  parts->covers = find_covers(files, smaller);
  parts->pieces = {std::make_shared<std::vector<Piece>>(std::move(files)), {}};
  parts->was_read = std::make_shared<std::atomic<bool>>();
  return Snapshot(parts, std::move(progress));
}

Result<std::vector<SeriesId>> series_to_keep(
    const Span& span, absl::FunctionRef<RollupFate(const NamedSeries&)> fate_of) {
  std::optional<RollupReader> former;
  if (has_annex(span)) {
    WEIR_ASSIGN(const OpenAnnex annex, open_annex(span));
    former.emplace(std::make_shared<Rollup>(annex_name_of(span.header()), annex.file, nullptr));
  }
  std::vector<SeriesId> kept;
  WEIR_ASSIGN(const std::vector<NamedSeries> names, span.names());
  for (const NamedSeries& series : names) {
    const RollupFate fate = fate_of(series);
    const RollupEntry* entry = nullptr;
    if (former && fate == RollupFate::as_before) {
      WEIR_ASSIGN(entry, former->find(series.id));
    }
    if (fate == RollupFate::kept || entry != nullptr) kept.push_back(series.id);
  }
  return kept;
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

Result<Annex> make_annex(const Stored& file,
                         absl::FunctionRef<RollupFate(const NamedSeries&)> fate_of) {
  WEIR_ASSIGN(std::vector<SeriesId> series, series_to_keep(*file.span, fate_of));
  Annex annex;
  if (series.empty()) return annex;
  WEIR_ASSIGN(const Snapshot snapshot, history_of({{file}}, {}, {}));
  RollupWriter writer(nullptr);
  const auto add = [&](SeriesId id, Track track, bool /*has_kept*/) {
    annex.min_time_ns = std::min(annex.min_time_ns, track.summaries.front().first_ns);
    annex.max_time_ns = std::max(annex.max_time_ns, track.summaries.back().last_ns);
    return writer.add(id, std::move(track), false, RollupEntry::Kept::all);
  };
  Summarizer summarizer(add, true);
  const Selection kept{.series = std::move(series),
                       .to_ns = plausible_until(file.header().last.wall_ns)};
  WEIR_TRY(fold_rows(snapshot, kept, summarizer));
  if (annex.min_time_ns > annex.max_time_ns) return annex;
  WEIR_TRY(writer.finish(annex_name_of(file.header())));
  annex.bytes = writer.take_bytes();
  return annex;
}

}  // namespace weir::storage

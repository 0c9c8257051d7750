#include "store/upkeep/make_rollup.h"

#include "store/read/write_times.h"
#include "store/upkeep/summarizer.h"

namespace weir::storage {

// It reads a history of only these files, with the lineage's own ids and without deletions.
Status make_rollup(std::vector<Piece> files, std::span<const RollupPtr> smaller, File& out,
                   Progress progress) {
  const RollupName name = name_of(files);
  const auto ids = std::make_shared<IdMap>();
  Selection all;
  for (SeriesId id = 0; id < files.back().stored.header().series_after; ++id) {
    ids->add(id, id);
    all.series.push_back(id);
  }
  const auto acts = std::make_shared<SpanNotes>();  // which tell when the clocks were set
  for (Piece& file : files) {
    file.era = 0;
    if (file.stored.header().audit_count == 0) continue;
    WEIR_ASSIGN(const SpanNotes notes, file.stored.span->notes());
    std::ranges::copy(notes.audit, std::back_inserter(acts->audit));
  }
  const auto parts = std::make_shared<SnapshotParts>();
  parts->eras = {{.limit = name.range.last, .ids = ids, .notes = acts}};
  parts->covers = find_covers(files, smaller);
  parts->pieces = {std::make_shared<std::vector<Piece>>(std::move(files)), {}};
  parts->was_read = std::make_shared<std::atomic<bool>>();

  const Snapshot snapshot(parts, std::move(progress));
  WEIR_ASSIGN(const auto plausible_ns, latest_plausible_ns(snapshot, all));
  RollupWriter writer(out);
  Summarizer summarizer([&](SeriesId series, Track track) {
    const bool ends_plausibly = plausible_ns[series] == track.summaries.back().last_ns;
    return writer.add(series, std::move(track), ends_plausibly);
  });
  WEIR_TRY(fold_rows(snapshot, all, summarizer));
  return writer.finish(name);
}

}  // namespace weir::storage

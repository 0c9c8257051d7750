#include "store/read/snapshot_parts.h"

#include <algorithm>

namespace weir::storage {

Result<std::vector<Boundary>> all_boundaries(const Stored& stored) {
  Result<std::vector<Boundary>> boundaries = stored.span->inner_boundaries();
  if (!boundaries.ok()) return stored.blame(boundaries.status());
  boundaries->insert(boundaries->begin(), stored.header().after);
  boundaries->push_back(stored.header().last);
  return boundaries;
}

std::vector<Piece>::const_iterator piece_at(const SnapshotParts& parts, size_t era,
                                            Position plant_position) {
  return std::ranges::lower_bound(
      parts.pieces, std::pair(era, plant_position), {},
      [](const Piece& piece) { return std::pair(piece.era, piece.stored.range().last); });
}

std::vector<Deletion> deletions_of(const SnapshotParts& parts, const Selection* selection) {
  std::vector<Deletion> found;
  for (const EraView& era : parts.eras) {
    for (const Deletion& deletion : era.notes->deletions) {
      if (deletion.position > era.limit) break;
      if (deletion.position <= era.repeated) continue;
      if (selection &&
          (deletion.to_ns < selection->from_ns || deletion.from_ns > selection->to_ns)) {
        continue;
      }
      Deletion kept{era.shown(deletion.position), {}, deletion.from_ns, deletion.to_ns};
      if (selection && era.may_be_dropped(deletion.position) &&
          deletion.position <= era.new_after()) {
        kept.position = era.doubt->elected;
      }
      for (const SeriesId lineage_id : deletion.series) {
        const std::optional<SeriesId> id = era.ids->to_store(lineage_id);
        if (id && (!selection || std::ranges::binary_search(selection->series, *id))) {
          kept.series.push_back(*id);
        }
      }
      std::ranges::sort(kept.series);
      if (!selection || !kept.series.empty()) found.push_back(std::move(kept));
    }
  }
  if (!selection) return found;
  for (const Lapse& lapse : parts.lapses) {
    Deletion& lapsed =
        found.emplace_back(Deletion{lapse.through, {}, selection->from_ns, selection->to_ns});
    for (const SeriesId id : selection->series) {
      if (id < parts.series_count && lapse.expired(parts.catalog->name(id)))
        lapsed.series.push_back(id);
    }
  }
  return found;
}

}  // namespace weir::storage

#include "store/read/snapshot_parts.h"

#include <algorithm>

#include "store/read/forgotten_series.h"

namespace weir::storage {

std::optional<Position> Stretch::resumed_after(Position position) const {
  for (const auto& [range, resumed] : given_up) {
    if (range.covers({position - 1, position})) return resumed;
  }
  return std::nullopt;
}

Result<std::vector<Boundary>> all_boundaries(const Stored& stored) {
  Result<std::vector<Boundary>> boundaries = stored.span->inner_boundaries();
  if (!boundaries.ok()) return stored.blame(boundaries.status());
  boundaries->insert(boundaries->begin(), stored.header().after);
  boundaries->push_back(stored.header().last);
  return boundaries;
}

Result<Position> end_of_tick(const Stored& stored, Position plant_position) {
  if (plant_position >= stored.range().last) return stored.range().last;
  WEIR_ASSIGN(const std::vector<Boundary> boundaries, all_boundaries(stored));
  return std::ranges::lower_bound(boundaries, plant_position, {}, &Boundary::position)->position;
}

int64_t plausible_until(int64_t wall_ns) {
  const int64_t lead_ns = Snapshot::kClockLeadMax.count();
  return std::min(wall_ns, std::numeric_limits<int64_t>::max() - lead_ns) + lead_ns;
}

PieceList::Iterator piece_at(const SnapshotParts& parts, size_t era, Position plant_position) {
  return std::ranges::lower_bound(
      parts.pieces, std::pair(era, plant_position), {},
      [](const Piece& piece) { return std::pair(piece.era, piece.stored.range().last); });
}

std::span<const AppliedDeletion> deletions_in(const EraView& era) {
  const std::span<const AppliedDeletion> all = era.notes->deletions;
  const auto first = std::ranges::upper_bound(all, era.repeated, {}, &AppliedDeletion::position);
  return {first,
          std::ranges::upper_bound(first, all.end(), era.limit, {}, &AppliedDeletion::position)};
}

std::vector<Deletion> deletions_of(const SnapshotParts& parts, const std::vector<SeriesId>& series,
                                   Position after) {
  std::vector<Deletion> found;
  for (size_t index = 0; index < parts.eras.size(); ++index) {
    const EraView& era = parts.eras[index];
    const std::span<const AppliedDeletion> all = deletions_in(era);
    const auto is_earlier = [&](const AppliedDeletion& one) {
      return era.shown(one.position) <= after;
    };
    const std::span own(std::ranges::partition_point(all, is_earlier), all.end());
    if (own.empty()) continue;
    const std::vector<SeriesId> selected = lineage_ids_of(era, series);
    for (const AppliedDeletion& deletion : own) {
      found.push_back({era.shown(deletion.position),
                       store_ids_in_both(era, deletion.series, selected), deletion.from_ns,
                       deletion.to_ns});
    }
    const std::span<Deletion> shown = std::span(found).last(own.size());
    for (const ForgottenSeries& forgotten : forgotten_series(parts, index, {series})) {
      for (const AppliedDeletion* deletion : forgotten.deletions) {
        if (deletion < own.data()) continue;
        std::vector<SeriesId>& covered = shown[deletion - own.data()].series;
        const std::vector<SeriesId> listed = std::exchange(covered, {});
        std::ranges::set_union(listed, forgotten.store_ids, std::back_inserter(covered));
      }
    }
  }
  return found;
}

std::vector<SeriesId> lineage_ids_of(const EraView& era, std::span<const SeriesId> store_ids) {
  std::vector<SeriesId> ids;
  for (const SeriesId store_id : store_ids) {
    if (const std::optional<SeriesId> id = era.ids->to_lineage(store_id)) ids.push_back(*id);
  }
  if (!era.ids->is_identity()) std::ranges::sort(ids);
  return ids;
}

std::span<const SeriesId> within_bounds_of(std::span<const SeriesId> ids,
                                           std::span<const SeriesId> others) {
  if (others.empty()) return {};
  const auto first = std::ranges::lower_bound(ids, others.front());
  return {first, std::upper_bound(first, ids.end(), others.back())};
}

std::vector<SeriesId> store_ids_in_both(const EraView& era, std::span<const SeriesId> lineage_ids,
                                        std::span<const SeriesId> other_lineage_ids) {
  std::span<const SeriesId> few = within_bounds_of(lineage_ids, other_lineage_ids);
  std::span<const SeriesId> many = within_bounds_of(other_lineage_ids, few);
  if (few.size() > many.size()) std::swap(few, many);
  std::vector<SeriesId> ids;
  auto next = many.begin();
  for (const SeriesId lineage_id : few) {
    if (next != many.end() && *next < lineage_id) {
      next = std::lower_bound(next, many.end(), lineage_id);
    }
    if (next == many.end() || *next != lineage_id) continue;
    ++next;
    if (const std::optional<SeriesId> id = era.ids->to_store(lineage_id)) ids.push_back(*id);
  }
  if (!era.ids->is_identity()) std::ranges::sort(ids);
  return ids;
}

}  // namespace weir::storage

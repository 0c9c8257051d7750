#include "store/read/deletion_index.h"

#include <algorithm>
#include <set>

#include "store/read/forgotten_series.h"

namespace weir::storage {
namespace {

void add_deletion(const AppliedDeletion& deletion, Range hidden, Timeline& timeline) {
  if (hidden.after < hidden.last)
    timeline.push_back({deletion.from_ns, deletion.to_ns, hidden.last, hidden.after});
}

// Where ranges overlap, the latest position wins.
Timeline without_overlaps(const std::vector<DeletedRange>& ranges, Position spares) {
  struct Edge {
    __int128 time_ns = 0;
    bool opens = false;
    Position position;
  };
  std::vector<Edge> edges;
  for (const DeletedRange& range : ranges) {
    if (range.from_ns > range.to_ns) continue;
    edges.push_back({range.from_ns, true, range.position});
    edges.push_back({__int128{range.to_ns} + 1, false, range.position});
  }
  std::ranges::sort(edges, {}, &Edge::time_ns);
  Timeline timeline;
  std::multiset<Position> open;
  for (size_t i = 0; i + 1 < edges.size(); ++i) {
    edges[i].opens ? open.insert(edges[i].position) : open.erase(open.find(edges[i].position));
    if (open.empty() || edges[i].time_ns == edges[i + 1].time_ns) continue;
    timeline.push_back({static_cast<int64_t>(edges[i].time_ns),
                        static_cast<int64_t>(edges[i + 1].time_ns - 1), *open.rbegin(), spares});
  }
  return timeline;
}

}  // namespace

std::span<const DeletedRange> overlapping(std::span<const DeletedRange> timeline, int64_t from_ns,
                                          int64_t to_ns) {
  const auto first = std::ranges::lower_bound(timeline, from_ns, {}, &DeletedRange::to_ns);
  return {first,
          std::ranges::upper_bound(first, timeline.end(), to_ns, {}, &DeletedRange::from_ns)};
}

Result<DeletionIndex> DeletionIndex::of_all(const SnapshotParts& parts, const Selection& selection,
                                            const Progress& progress) {
  DeletionIndex index;
  for (size_t era = 0; era < parts.eras.size(); ++era) {
    if (deletions_in(parts.eras[era]).empty()) continue;
    WEIR_ASSIGN(const std::vector<Rank> ranks, ranks_in(parts, era, progress));
    for (const Rank& rank : ranks) {
      index.add_era(parts.eras[era], selection, rank);
      index.add_forgotten(parts, era, selection, rank);
    }
  }
  index.finish(parts, selection);
  return index;
}

DeletionIndex DeletionIndex::of_expired(const SnapshotParts& parts, const Selection& selection) {
  DeletionIndex index;
  index.finish(parts, selection);
  return index;
}

auto DeletionIndex::ranks_in(const SnapshotParts& parts, size_t index, const Progress& progress)
    -> Result<std::vector<Rank>> {
  const EraView& era = parts.eras[index];
  const std::optional<Stretch>& stretch = era.stretch;
  Range early;
  Position rank;
  if (stretch && stretch->locate) {
    WEIR_ASSIGN(const SeamPlace seam, stretch->locate(progress));
    early.last = seam.end;
    rank = seam.parted;
  } else if (stretch && stretch->election) {
    early = {*stretch->election - 1, stretch->through};
    rank = stretch->elected;
  }
  std::vector<Rank> ranks{[&era, early, rank](const AppliedDeletion& deletion) {
    return Range{{}, early.has(deletion.position) ? rank : era.shown(deletion.position)};
  }};
  if (!stretch || !stretch->locate) return ranks;
  // A deletion in a seam ranks at the parting. It also hides the seam's own earlier rows.
  ranks.emplace_back(
      [&era, early, begins = parts.breaks[index - 1].position](const AppliedDeletion& deletion) {
        return early.has(deletion.position) ? Range{begins, era.shown(deletion.position)} : Range{};
      });
  for (const Range run : stretch->inherited) {
    ranks.emplace_back([early, run](const AppliedDeletion& deletion) {
      return early.has(deletion.position) ? run : Range{};
    });
  }
  return ranks;
}

void DeletionIndex::finish(const SnapshotParts& parts, const Selection& selection) {
  for (const Lapse& lapse : parts.lapses) {
    std::vector<SeriesId> lapsed = selection.series;
    std::erase_if(lapsed, [&](SeriesId id) {
      return id >= parts.series_count || !lapse.expired(parts.catalog->name(id));
    });
    if (lapsed.empty()) continue;
    add_timeline(lapsed).push_back({selection.from_ns, selection.to_ns, lapse.through});
  }
  for (Timeline& timeline : timelines_) {
    if (!timeline.empty()) timeline = without_overlaps(timeline, timeline.front().spares);
    of_any_series_.insert(of_any_series_.end(), timeline.begin(), timeline.end());
  }
  of_any_series_ = without_overlaps(of_any_series_, {});
}

void DeletionIndex::add_era(const EraView& era, const Selection& selection, const Rank& rank) {
  const std::vector<SeriesId> selected = lineage_ids_of(era, selection.series);
  // Comparing bytes finds a repeated set many times sooner than matching its ids would.
  std::map<std::string_view, Timeline*> by_set;
  for (const AppliedDeletion& deletion : deletions_in(era)) {
    if (deletion.to_ns < selection.from_ns || deletion.from_ns > selection.to_ns) continue;
    const std::span<const SeriesId> set = within_bounds_of(deletion.series, selected);
    if (set.empty()) continue;
    const std::string_view bytes(reinterpret_cast<const char*>(set.data()), set.size_bytes());
    auto known = by_set.lower_bound(bytes);
    if (known == by_set.end() || known->first != bytes) {
      const std::vector<SeriesId> store_ids = store_ids_in_both(era, set, selected);
      known =
          by_set.emplace_hint(known, bytes, store_ids.empty() ? nullptr : &add_timeline(store_ids));
    }
    if (known->second != nullptr) add_deletion(deletion, rank(deletion), *known->second);
  }
}

void DeletionIndex::add_forgotten(const SnapshotParts& parts, size_t era,
                                  const Selection& selection, const Rank& rank) {
  for (const ForgottenSeries& forgotten : forgotten_series(parts, era, selection)) {
    Timeline& timeline = add_timeline(forgotten.store_ids);
    for (const AppliedDeletion* deletion : forgotten.deletions)
      add_deletion(*deletion, rank(*deletion), timeline);
  }
}

Timeline& DeletionIndex::add_timeline(std::span<const SeriesId> store_ids) {
  Timeline& timeline = timelines_.emplace_back();
  for (const SeriesId id : store_ids) by_series_[id].push_back(&timeline);
  return timeline;
}

std::span<const Timeline* const> DeletionIndex::of(SeriesId store_id) const {
  const auto found = by_series_.find(store_id);
  if (found == by_series_.end()) return {};
  return found->second;
}

auto DeletionIndex::hidden(SeriesId store_id, int64_t from_ns, int64_t to_ns, Range written) const
    -> Hidden {
  Hidden found = Hidden::none;
  for (const Timeline* timeline : of(store_id)) {
    for (const DeletedRange& range : overlapping(*timeline, from_ns, to_ns)) {
      const Range hides{range.spares, range.position};
      if (hides.last <= written.after || hides.after >= written.last) continue;
      if (hides.covers(written) && range.from_ns <= from_ns && range.to_ns >= to_ns)
        return Hidden::all;
      found = Hidden::perhaps;
    }
  }
  return found;
}

}  // namespace weir::storage

#include "store/lineage/seam.h"

#include <absl/container/flat_hash_map.h>

#include "store/lineage/admitted_runs.h"
#include "store/read/forgotten_series.h"
#include "store/read/versions.h"

namespace weir::storage {
namespace {

// Past the parting, both histories have a request only if it was under way then. A plant takes or
// refuses a request within half of this.
constexpr Duration kUnderWayFor = 10s;

// The ranges in which the earlier eras of the last one's lineage can prove nothing.
std::vector<Range> unseen_before(const SnapshotParts& parts) {
  std::vector<Range> unseen;
  for (size_t era = 0; era + 1 < parts.eras.size(); ++era) {
    const Range range = unseen_in(parts, era);
    if (parts.eras[era].lineage == parts.eras.back().lineage && range.after < range.last) {
      unseen.push_back(range);
    }
  }
  return unseen;
}

// A history that parted inside an earlier seam is no later than that, so it ranks where that does.
Result<Position> rank_of(const SnapshotParts& parts, size_t era, Position position,
                         const Progress& progress) {
  const EraView& view = parts.eras[era];
  if (!view.stretch || !view.stretch->locate) return view.shown(std::min(position, view.limit));
  WEIR_ASSIGN(const SeamPlace seam, view.stretch->locate(progress));
  const bool is_inside = position < seam.end || is_admitted(parts, era);
  return is_inside ? seam.parted : view.shown(position);
}

struct SeamJudge {
  Result<std::vector<size_t>> operator()(const Rows& rows) const;
  // Whether the seam's own history had this shown position before it.
  bool precedes(Position position) const {
    return position <= place.parted ||
           std::ranges::any_of(inherited, [&](Range run) { return run.has(position); });
  }

  std::shared_ptr<const SnapshotParts> since;  // the earlier eras from the parting on
  SeamPlace place;
  std::vector<Range> inherited;
  Position era_begins;
  Stretch::Expired expired;
  Progress progress;
};

Result<std::vector<size_t>> SeamJudge::operator()(const Rows& rows) const {
  if (progress) WEIR_TRY(progress());
  const EraView& era = since->eras.back();
  // A sealed span's rows are not checked on arrival, so one may have no name.
  const auto sample_in = [&](size_t row) -> std::optional<SampleId> {
    const std::optional<SeriesId> series = era.ids->to_store(rows.series[row]);
    if (!series || rows.position[row] <= place.shared || rows.position[row] > place.end) {
      return std::nullopt;
    }
    return SampleId(*series, rows.time_ns[row]);
  };
  absl::flat_hash_map<SampleId, bool> is_rewritten;
  for (size_t row = 0; row < rows.size(); ++row) {
    if (const std::optional<SampleId> sample = sample_in(row)) is_rewritten[*sample] = false;
  }
  const Selection selection = selection_of(is_rewritten);
  Versions versions(since, selection, {.positions = true, .values = false}, {}, progress);
  for (std::vector<RunSummary> none; !versions.finished();) {
    Rows old;
    WEIR_TRY(versions.fill(old, none));
    for (size_t row = 0; row < old.size(); ++row) {
      const auto sample = is_rewritten.find({old.series[row], old.time_ns[row]});
      if (sample != is_rewritten.end()) sample->second |= !precedes(old.position[row]);
    }
  }
  // Readers apply the seam's own deletions, so that one copy serves every snapshot.
  std::vector<Deletion> deletions = deletions_of(*since, selection.series);
  for (size_t old = 0; old + 1 < since->eras.size(); ++old) {
    for (const auto& [own, series] : forgotten_series(*since, old, selection, era.ids.get())) {
      for (const AppliedDeletion* one : own)
        deletions.push_back(
            {since->eras[old].shown(one->position), series, one->from_ns, one->to_ns});
    }
  }
  std::erase_if(deletions, [&](const Deletion& deletion) {
    return precedes(deletion.position) || deletion.position >= era_begins ||
           deletion.to_ns < selection.from_ns || deletion.from_ns > selection.to_ns;
  });
  const auto is_overruled = [&](SampleId sample, Position position) {
    const auto hides = [&](const Deletion& deletion) { return covers(deletion, sample); };
    return is_rewritten.at(sample) || expired(sample.first, position) ||
           std::ranges::any_of(deletions, hides);
  };
  std::vector<size_t> found;
  for (size_t row = 0; row < rows.size(); ++row) {
    if (rows.position[row] > place.end) continue;
    const std::optional<SampleId> sample = sample_in(row);
    if (!sample || is_overruled(*sample, rows.position[row])) found.push_back(row);
  }
  return found;
}

// How far the seam had come by that wall time. A clock that is behind the parting dates nothing.
Result<Position> written_by(const SnapshotParts& parts, const Doubt& doubt, int64_t wall_ns) {
  Position through;
  const Piece* parting = first_piece_since(parts, doubt);
  if (parting == nullptr) return through;
  const int64_t earliest_ns = parting->stored.header().after.wall_ns;
  for (auto piece = piece_at(parts, doubt.era, doubt.repeated + 1);
       piece != parts.pieces.end() && is_compared(parts, doubt, *piece); ++piece) {
    WEIR_ASSIGN(const std::vector<Boundary> boundaries, all_boundaries(piece->stored));
    for (const Boundary& boundary : std::span(boundaries).subspan(1)) {
      if (boundary.position <= doubt.repeated) continue;
      if (boundary.wall_ns > wall_ns || boundary.wall_ns < earliest_ns) return through;
      through = boundary.position;
    }
  }
  return through;
}

}  // namespace

std::optional<Doubt> find_seam(SnapshotParts& parts, const LineageBreak& facts) {
  EraView& era = parts.eras.back();
  const size_t index = parts.eras.size() - 1;
  const Position through = facts.seam->through;
  if (through <= era.repeated) return std::nullopt;
  // Rows in a range that was given up are read as they come, so no later act may take them back.
  Position provable = facts.doubted_through;
  for (const Range& unseen : unseen_before(parts)) {
    if (unseen.last > facts.shared_through) provable = std::min(provable, unseen.after);
  }
  EraPosition shared = last_shared(parts, facts, provable);
  era.repeated = std::max(era.repeated, shared.position);
  // What goes on from an admitted run, or from a seam before a gap, ranks where that does.
  std::vector<Range> inherited;
  const auto inherit_runs_before = [&](size_t later) {
    for (const size_t run : eras_of_earlier_runs(later, facts_in(parts)))
      inherited.push_back({parts.breaks[run - 1].position, parts.breaks[run].position - 1});
  };
  inherit_runs_before(index);
  for (bool goes_on = continues_a_seam(facts); goes_on || is_admitted(parts, shared.era);) {
    const auto& [begins, earlier] = parts.breaks.at(shared.era - 1);
    goes_on = continues_a_seam(earlier);
    const EraView& run = parts.eras[shared.era];
    inherited.push_back({begins, run.shown(std::min(shared.position, run.limit))});
    inherit_runs_before(shared.era);
    shared = {earlier.shared_era, earlier.shared_through};
  }
  const EraView& parent = parts.eras.at(shared.era);
  const Position parted = parent.shown(std::min(shared.position, parent.limit));

  Position last_shown;
  bool is_kept = false;
  for (size_t old = shared.era; old < index; ++old) {
    const EraView& view = parts.eras[old];
    const Position origin = old == 0 ? Position{} : parts.breaks[old - 1].facts.new_after;
    if (view.limit == origin || view.shown(view.limit) <= parted) continue;
    last_shown = view.shown(view.limit);
    is_kept |= view.floor.position < view.limit;
  }
  if (last_shown <= parted) return std::nullopt;
  // Once what a row may repeat has expired, so has that row. The whole seam is as old as the last
  // of the earlier eras (History::last_doubting).
  if (!is_kept) {
    era.repeated = through;
  } else if (parent.floor.position > shared.position) {
    era.repeated = std::max(era.repeated, std::min(facts.doubted_through, earlier_end(parts)));
  }
  if (through <= era.repeated) return std::nullopt;
  return Doubt{.era = index,
               .repeated = era.repeated,
               .parted = parted,
               .parted_era = shared.era,
               .last_shown = last_shown,
               .era_begins = parts.breaks.back().position,
               .offset = era.offset,
               .stretch = {.through = through, .inherited = std::move(inherited)}};
}

struct SeamFinder::Walk {
  // The first of the earlier eras that has this boundary.
  Result<std::optional<size_t>> look_up(const Boundary& boundary) {
    for (size_t era = 0; era < doubt.era; ++era) {
      const Piece* piece = piece_for(parts, era, boundary.position);
      if (piece == nullptr || parts.eras[era].lineage != parts.eras.back().lineage) continue;
      auto& [loaded, boundaries] = by_era[era];
      if (std::exchange(loaded, piece) != piece) {
        WEIR_ASSIGN(boundaries, all_boundaries(piece->stored));
      }
      if (std::ranges::binary_search(boundaries, boundary.landmark(), {}, &Boundary::landmark)) {
        return era;
      }
    }
    return std::nullopt;
  }

  Status compare(const Boundary& boundary) {
    const Position position = boundary.position;
    if (found.seen < facts.doubted_through) found.place.repeats_end = position;
    if (std::ranges::any_of(unseen, [&](Range range) { return range.has(position); })) return ok();
    WEIR_ASSIGN(const std::optional<size_t> era, look_up(boundary));
    if (!era) {
      found.apart_at = boundary.log_time;
    } else if (found.place.shared == found.seen) {
      found.place.shared = position;
      WEIR_ASSIGN(found.place.parted, rank_of(parts, *era, position, progress));
    }
    return ok();
  }

  Status take(const Boundary& before, const Boundary& boundary) {
    if (before.position < doubt.repeated) {
      found.place.shared = boundary.position;
    } else if (!found.apart_at) {
      WEIR_TRY(compare(boundary));
    }
    const std::optional<OldLastWrite>& old_write = facts.seam->old_last_write;
    const Position through = old_write ? old_write->otherwise_through : facts.seam->through;
    if (found.place.parted >= doubt.last_shown) {
      found.place.end = found.place.shared;  // it has nothing to lose to
    } else if (found.apart_at && facts.seam->is_exact) {
      found.place.end = facts.seam->through;
    } else if (old_write && old_write->follows(boundary)) {
      if (boundary.position >= facts.seam->through) found.place.end = boundary.position;
    } else if (before.position >= through ||
               (found.apart_at && boundary.log_time > *found.apart_at + kUnderWayFor)) {
      found.place.end = before.position;
    } else if (boundary.position >= through) {
      found.place.end = boundary.position;
    }
    found.seen = boundary.position;
    return ok();
  }

  const SnapshotParts& parts;
  const Doubt& doubt;
  const Progress& progress;
  Found found;
  const LineageBreak& facts = parts.breaks.back().facts;
  std::vector<Range> unseen = unseen_before(parts);
  std::map<size_t, std::pair<const Piece*, std::vector<Boundary>>> by_era{};
};

Result<SeamPlace> SeamFinder::locate(const SnapshotParts& parts, const Doubt& doubt,
                                     const Progress& progress) {
  std::unique_lock lock(mutex_);
  const bool goes_on = found_ && found_->place.shared >= doubt.repeated;
  if (goes_on && found_->has_ended()) return found_->place;
  Walk walk{parts, doubt, progress, goes_on ? *found_ : Found()};
  lock.unlock();

  Found& found = walk.found;
  if (!goes_on) {
    const Position shared = doubt.parted - parts.eras[doubt.parted_era].offset;
    WEIR_ASSIGN(Position parted, rank_of(parts, doubt.parted_era, shared, progress));
    // Its part before the gap may have found a later parting than the ruling knew of.
    if (const std::optional<Stretch>& before = parts.eras[doubt.era - 1].stretch;
        continues_a_seam(walk.facts) && before && before->locate) {
      WEIR_ASSIGN(const SeamPlace place, before->locate(progress));
      parted = place.parted;
    }
    found = {.place = {doubt.repeated, parted, doubt.repeated}, .seen = doubt.repeated};
  }
  for (auto piece = piece_at(parts, doubt.era, found.seen + 1);
       piece != parts.pieces.end() && !found.has_ended(); ++piece) {
    if (progress) WEIR_TRY(progress());
    WEIR_ASSIGN(const std::vector<Boundary> boundaries, all_boundaries(piece->stored));
    for (size_t i = 1; i < boundaries.size() && !found.has_ended(); ++i) {
      if (boundaries[i].position > found.seen)
        WEIR_TRY(walk.take(boundaries[i - 1], boundaries[i]));
    }
  }
  lock.lock();
  const auto reach = [](const Found& one) { return std::pair(one.place.shared, one.seen); };
  if (!found_ || reach(found) > reach(*found_)) found_ = found;
  return found.place;
}

std::optional<Position> SeamFinder::known_end() const {
  const std::lock_guard lock(mutex_);
  return found_ && found_->has_ended() ? std::optional(found_->place.end) : std::nullopt;
}

Result<Stretch::Expired> expired_in_seam(const SnapshotParts& parts, const Doubt& doubt,
                                         const SeamPlace& place) {
  WEIR_ASSIGN(std::set<SeriesName> erased, erased_since(parts, doubt));
  std::vector<std::pair<Position, SeriesTest>> floors;
  for (const auto& [wall_ns, expired] : doubt.expired_by_time) {
    WEIR_ASSIGN(const Position through, written_by(parts, doubt, wall_ns));
    floors.emplace_back(through, expired);
  }
  return [erased = std::move(erased), floors = std::move(floors), catalog = parts.catalog,
          at_parting = doubt.expired, at_break = doubt.expired_at_break,
          place](SeriesId series, Position position) {
    if (at_break && at_break(series)) return true;
    for (const auto& [through, expired] : floors) {
      if (position <= through && expired(series)) return true;
    }
    return position <= place.repeats_end &&
           ((at_parting && at_parting(series)) ||
            (!erased.empty() && erased.contains(catalog->name(series).copy())));
  };
}

Result<RowJudge> judge_of_seam(const SnapshotParts& parts, const Doubt& doubt,
                               const SeamPlace& place, Progress progress) {
  WEIR_ASSIGN(Stretch::Expired expired, expired_in_seam(parts, doubt, place));
  const auto is_earlier = [&](const Piece& piece) {
    return piece.era < doubt.era &&
           parts.eras[piece.era].shown(piece.stored.range().last) > place.parted;
  };
  return SeamJudge{with_pieces(parts, is_earlier),
                   place,
                   doubt.stretch.inherited,
                   doubt.era_begins,
                   std::move(expired),
                   std::move(progress)};
}

}  // namespace weir::storage

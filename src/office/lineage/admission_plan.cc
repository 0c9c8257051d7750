#include "office/lineage/admission_plan.h"

#include <algorithm>

#include "office/cluster/requests.h"
#include "office/lineage/succession.h"
#include "store/lineage/admitted_runs.h"
#include "store/lineage/history.h"

namespace weir::office {

using namespace storage;

namespace {

// Each becomes an era. A further command takes the rest.
constexpr size_t kRunsMax = 64;

struct Claim {
  Descent history;
  Landmarks proved;
  bool has_a_twin = false;  // another history is in its epoch, as a copy with its memory is
};

struct LeftSpan {
  PoolName file;
  SpanHeader header;
};

// The end of a run, and the places in the store whose history is proved to have it.
struct RunEnd {
  Landmark landmark;
  std::vector<EraPosition> heirs;
};

struct Run {
  LeftSpan first;
  Boundary last;
  RunEnd end;
  EraPosition parting;  // the last place in the store that is proved to come before it
  SeriesId series = 0;  // how many were registered by its end
  int64_t rank_ns = 0;
  LineageBreak facts;
};

// The plant position up to which the histories that lead to two places are one. A gap that was
// given up belongs to the history that goes on behind it.
Position shared_by(EraPosition one, EraPosition other, const SnapshotParts& parts) {
  while (one.era != other.era) {
    EraPosition& later = one.era > other.era ? one : other;
    const LineageBreak& facts = parts.breaks[later.era - 1].facts;
    later = goes_on_past_a_gap(facts)
                ? EraPosition{later.era - 1, std::min(later.position, facts.old_last)}
                : EraPosition{facts.shared_era, std::min(later.position, facts.shared_through)};
  }
  return std::min(one.position, other.position);
}

bool has_a_twin(const Head& head, const Heads& heads) {
  return std::ranges::any_of(heads.all(), [&](const Head& other) {
    return other.epoch() == head.epoch() &&
           (other.is_aside != head.is_aside || other.contradicts(head));
  });
}

class Planner {
 public:
  Planner(const OfficeStore& store, const Heads& heads, const SpanTree& tree, Landmarks followed)
      : snapshot_(store.snapshot()),
        pool_(store.history().context().pool),
        followed_(std::move(followed)) {
    for (size_t era = 0; era <= store.breaks().size(); ++era)
      whole_after_.push_back(store.history().whole_after(era));
    for (const Head& head : heads.all())
      claims_.push_back(
          {descent_of(head.manifest), tree.proved_by(head.landmarks), has_a_twin(head, heads)});
  }

  Result<AdmissionPlan> plan(const std::vector<PoolName>& files) const {
    AdmissionPlan plan;
    std::vector<LeftSpan> unshown;
    for (const PoolName& file : files) {
      WEIR_ASSIGN(const std::vector<SpanPtr> spans, pool_->open(file));
      const size_t before = unshown.size();
      for (const SpanPtr& span : spans) {
        const SpanHeader& header = span->header();
        WEIR_ASSIGN(const Parting parting, parting_of(header, {header.last.landmark()}));
        if (parting.shared != header.last.landmark()) unshown.push_back({file, header});
      }
      if (unshown.size() == before) plan.needless.push_back(file);
    }
    std::erase_if(unshown, [this](const LeftSpan& span) { return has_expired(span.header); });
    WEIR_ASSIGN(std::vector<Run> runs, runs_of(std::move(unshown)));
    for (Run& run : runs) {
      WEIR_ASSIGN(run.end, end_at(run.last.landmark(), followed_.contains(run.last.landmark())
                                                           ? std::optional(newest())
                                                           : std::nullopt));
      WEIR_ASSIGN(run.parting, last_shared_by(run));
    }
    put_newest_first(runs);
    runs.resize(std::min(runs.size(), kRunsMax));
    WEIR_ASSIGN(std::vector<RunEnd> admitted, admitted_ends());
    for (Run& run : runs) run.facts = break_before(run);
    put_names_first(runs);
    for (Run& run : runs) {
      for (const RunEnd& earlier : admitted) {
        if (is_earlier_part(earlier, run))
          run.facts.admitted->goes_on_from.push_back(earlier.landmark);
      }
      admitted.push_back(run.end);
      const Claim* claim = claim_to(run.last.landmark());
      plan.runs.push_back(
          {std::move(run.facts), run.last, claim != nullptr ? newest_epoch(claim->history) : 0});
    }
    return plan;
  }

 private:
  // What had corrected its rows may be gone.
  bool has_expired(const SpanHeader& span) const {
    return std::ranges::any_of(snapshot_->parts().eras, [&](const EraView& era) {
      return era.floor.hash != 0 && span.last.wall_ns <= era.floor.wall_ns;
    });
  }

  // Those after its start.
  Result<std::vector<Landmark>> landmarks_in(const LeftSpan& span) const {
    const Landmark last = span.header.last.landmark();
    if (span.header.kind == SpanKind::live) return std::vector{last};
    const TreeSpan pooled{.last = last, .file = span.file};
    WEIR_ASSIGN(const std::vector<Boundary> boundaries, pooled.boundaries(*pool_));
    std::vector<Landmark> landmarks;
    std::ranges::transform(std::span(boundaries).subspan(1), std::back_inserter(landmarks),
                           &Boundary::landmark);
    return landmarks;
  }

  // A boundary inside the span counts only if the store has the span's start too.
  Result<Parting> parting_of(const SpanHeader& span, std::vector<Landmark> landmarks) const {
    for (;;) {
      WEIR_ASSIGN(Parting parting, snapshot_->parting_from(span.lineage, landmarks));
      const Position whole_after = whole_after_[parting.era];
      if (std::min(parting.shared.position, whole_after) <= span.after.position) return parting;
      std::erase_if(landmarks, [&](const Landmark& one) {
        return one.position > whole_after || one == parting.shared;
      });
    }
  }

  Result<std::vector<Run>> runs_of(std::vector<LeftSpan> spans) const {
    std::ranges::sort(spans, std::greater(), [](const LeftSpan& span) {
      const SpanHeader& header = span.header;
      return std::tuple(header.last.landmark(), header.last.position - header.after.position,
                        header.kind == SpanKind::sealed);
    });
    Landmarks untaken;
    for (const LeftSpan& span : spans) untaken.insert(span.header.last.landmark());
    std::vector<Run> runs;
    std::map<Landmark, size_t> by_start;
    for (const LeftSpan& span : spans) {
      if (!untaken.contains(span.header.last.landmark())) continue;
      WEIR_ASSIGN(const std::vector<Landmark> covered, landmarks_in(span));
      for (const Landmark& landmark : covered) untaken.erase(landmark);
      const auto later = by_start.extract(span.header.last.landmark());
      const size_t run = later ? later.mapped() : runs.size();
      if (!later) runs.push_back({.last = span.header.last, .series = span.header.series_after});
      runs[run].first = span;
      by_start.emplace(span.header.after.landmark(), run);
    }
    return runs;
  }

  // A history has all of an era that ends before the run, if the two have the same elections and no
  // boundary differs. Held spans are trusted across a gap on the same ground.
  bool has_all_of(size_t index, const Claim& claim, Position shared) const {
    const EraView& era = snapshot_->parts().eras[index];
    const auto differs = claim.proved.lower_bound({shared + 1, 0});
    const auto has_epoch = [&](const Epoch& epoch) {
      return std::ranges::count(claim.history.epochs, epoch) > 0;
    };
    return (differs == claim.proved.end() || differs->position > era.limit) &&
           std::ranges::any_of(era.notes->epochs, has_epoch) &&
           !claim.history.contradicts({era.lineage, era.notes->epochs, {.position = era.limit}});
  }

  const Claim* claim_to(const Landmark& last) const {
    const auto claim =
        std::ranges::find_if(claims_, [&](const Claim& one) { return one.proved.contains(last); });
    return claim == claims_.end() ? nullptr : &*claim;
  }

  // Whether the run's history has that boundary too, as far as their elections tell.
  bool goes_on_from(const Run& run, const Landmark& earlier) const {
    const Claim* own = claim_to(run.last.landmark());
    const Claim* other = claim_to(earlier);
    return own != nullptr && other != nullptr &&
           run.first.header.after.position >= earlier.position &&
           std::ranges::count(own->history.epochs, newest_epoch(other->history), &Epoch::id) > 0 &&
           !own->history.contradicts(other->history);
  }

  // By hashes, or by elections where those can tell the histories apart.
  bool is_earlier_part(const RunEnd& earlier, const Run& run) const {
    const Landmark& end = earlier.landmark;
    if (end.position >= run.last.position) return false;
    const auto has_it = [&](const EraPosition& place) { return leads_to(earlier, place); };
    if (has_it(run.parting) || std::ranges::any_of(run.end.heirs, has_it)) return true;
    return goes_on_from(run, end) &&
           (!claim_to(end)->has_a_twin || claim_to(run.last.landmark())->proved.contains(end));
  }

  bool leads_to(const RunEnd& end, const EraPosition& place) const {
    return std::ranges::any_of(end.heirs, [&](const EraPosition& heir) {
      return shared_by(heir, place, snapshot_->parts()) >= end.landmark.position;
    });
  }

  EraPosition newest() const {
    const std::vector<EraView>& eras = snapshot_->parts().eras;
    return {eras.size() - 1, eras.back().limit};
  }

  // A run that fills a gap ends with the boundary at which the next era begins, and needs no head.
  // `follower` is where the followed history stood when it was known to have that run.
  Result<RunEnd> end_at(const Landmark& end, std::optional<EraPosition> follower) const {
    const SnapshotParts& parts = snapshot_->parts();
    RunEnd found{end};
    if (follower) found.heirs.push_back(*follower);
    const Claim* claim = claim_to(end);
    std::vector<Landmark> later;
    if (claim != nullptr) later.assign(claim->proved.upper_bound(end), claim->proved.end());
    for (size_t era = 1; era < parts.eras.size(); ++era) {
      const LineageBreak& facts = parts.breaks[era - 1].facts;
      if (facts.is_of_an_admission() || end.position < facts.new_after) continue;
      const auto first = piece_at(parts, era, facts.new_after + 1);
      if (first == parts.pieces.end() || first->era != era ||
          end.position > first->stored.range().last) {
        continue;
      }
      WEIR_ASSIGN(const std::vector<Boundary> boundaries, all_boundaries(first->stored));
      if (std::ranges::count(boundaries, end, &Boundary::landmark) > 0)
        found.heirs.push_back({era, end.position});
    }
    if (later.empty()) return found;
    WEIR_ASSIGN(const Parting parting,
                snapshot_->parting_from(claim->history.lineage, std::move(later)));
    found.heirs.push_back({parting.era, parting.shared.position});
    return found;
  }

  Result<std::vector<RunEnd>> admitted_ends() const {
    const auto breaks = facts_in(snapshot_->parts());
    std::vector<RunEnd> ends;
    EraPosition followed;  // at the last admission
    for (size_t era = 1; era <= breaks.size(); ++era) {
      const LineageBreak& facts = breaks[era - 1];
      if (run_shown_by(era - 1, breaks) == nullptr) followed = {era - 1, facts.old_last};
      if (!facts.admitted) continue;
      WEIR_ASSIGN(ends.emplace_back(),
                  end_at(breaks[last_era_of_run(era, breaks)].old_end(),
                         facts.admitted->is_of_followed ? std::optional(followed) : std::nullopt));
    }
    return ends;
  }

  // The end of the furthest admitted run that parted there too, and that this one goes on from.
  EraPosition last_run_before(const Run& run, const EraPosition& parting) const {
    const auto breaks = facts_in(snapshot_->parts());
    EraPosition last = parting;
    std::set<uint64_t> eras{parting.era};
    for (size_t era = parting.era + 1; era < breaks.size(); ++era) {
      const LineageBreak& facts = breaks[era - 1];
      if (!facts.admitted) continue;
      const size_t last_era = last_era_of_run(era, breaks);
      const Landmark end = breaks[last_era].old_end();
      const bool parts_there =
          eras.contains(facts.shared_era) &&
          (facts.shared_era != parting.era || facts.shared_through == parting.position);
      if (!parts_there || !goes_on_from(run, end)) continue;
      eras.insert(last_era);
      if (end.position > last.position) last = {last_era, end.position};
    }
    return last;
  }

  // The first to be admitted wins. Within one history positions tell the order, whatever its clocks
  // have said. Between histories the stamps only draft the list that the operator accepts.
  void put_newest_first(std::vector<Run>& runs) const {
    for (Run& run : runs) {
      run.rank_ns = run.last.wall_ns;
      for (const Run& other : runs) {
        if (goes_on_from(run, other.last.landmark()) || is_earlier_part(other.end, run))
          run.rank_ns = std::max(run.rank_ns, other.last.wall_ns);
      }
    }
    std::ranges::stable_sort(runs, std::greater(), [](const Run& run) {
      return std::pair(run.rank_ns, run.last.position);
    });
  }

  // Ticks do not carry the names of their series. So a run that may lack one follows all earlier
  // parts of its history, if any of those has more series than it shares.
  void put_names_first(std::vector<Run>& runs) const {
    for (auto run = runs.end(); run != runs.begin();) {
      const SeriesId shared = (--run)->facts.admitted->shared_series;
      if (run->first.header.series_before <= shared) continue;
      auto behind = std::next(run);
      bool has_names = false;
      for (auto other = behind; other != runs.end(); ++other) {
        if (!is_earlier_part(other->end, *run)) continue;
        behind = std::next(other);
        has_names |= other->series > shared;
      }
      if (has_names) std::rotate(run, std::next(run), behind);
    }
  }

  Result<EraPosition> last_shared_by(const Run& run) const {
    const SpanHeader& first = run.first.header;
    WEIR_ASSIGN(std::vector<Landmark> landmarks, landmarks_in(run.first));
    landmarks.push_back(first.after.landmark());
    const Claim* claim = claim_to(run.last.landmark());
    if (claim != nullptr) {
      landmarks.insert(landmarks.end(), claim->proved.begin(),
                       claim->proved.lower_bound(first.after.landmark()));
    }
    WEIR_ASSIGN(const Parting parting, parting_of(first, std::move(landmarks)));
    const Position end = snapshot_->parts().eras[parting.era].limit;
    const bool has_all = claim != nullptr && end < first.after.position &&
                         has_all_of(parting.era, *claim, parting.shared.position);
    return EraPosition{parting.era, has_all ? end : parting.shared.position};
  }

  SeriesId series_at(const EraPosition& shared) const {
    const Piece* piece = piece_for(snapshot_->parts(), shared.era, shared.position);
    if (piece == nullptr) return 0;
    const SpanHeader& header = piece->stored.header();
    return header.last.position == shared.position ? header.series_after : header.series_before;
  }

  LineageBreak break_before(const Run& run) const {
    const SpanHeader& first = run.first.header;
    const EraPosition& proved = run.parting;
    const bool is_linked = proved.position >= first.after.position;
    const EraPosition shared = is_linked ? proved : last_run_before(run, proved);
    return LineageBreak{.lineage = first.lineage,
                        .new_after = first.after.position,
                        .shared_through = shared.position,
                        .shared_era = shared.era,
                        .doubted_through = shared.position,
                        .log_time = run.last.log_time,
                        .seam = SeamBounds{.through = run.last.position, .is_exact = true},
                        .admitted = AdmittedRun{is_linked ? first.series_before : series_at(proved),
                                                followed_.contains(run.last.landmark()) ||
                                                    leads_to(run.end, newest())}};
  }

  SnapshotPtr snapshot_;
  std::shared_ptr<PoolFolder> pool_;
  Landmarks followed_;
  std::vector<Position> whole_after_;  // by era
  std::vector<Claim> claims_;
};

}  // namespace

absl::AnyInvocable<Result<AdmissionPlan>()> plan_admission(std::vector<PoolName> left_out,
                                                           const OfficeStore& store,
                                                           const Heads& heads, const SpanTree& tree,
                                                           Landmarks followed) {
  return [planner = Planner(store, heads, tree, std::move(followed)), files = std::move(left_out)] {
    return planner.plan(files);
  };
}

bool may_admit(const OfficeStore& store) {
  const std::vector<LineageBreak>& breaks = store.breaks();
  if (store.complete_through().era < breaks.size()) return false;
  const Position end = breaks.empty() ? Position{} : breaks.back().stretch_end();
  return end == kNoEnd || end <= store.applied().position;
}

}  // namespace weir::office

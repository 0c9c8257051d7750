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

struct Run {
  LeftSpan first;
  Boundary last;
  SeriesId series = 0;  // how many were registered by its end
  int64_t rank_ns = 0;
  LineageBreak facts;
};

bool keeps_history(const LineageBreak& facts) {
  return facts.is_of_an_admission() || goes_on_past_a_gap(facts);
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
    put_newest_first(runs);
    runs.resize(std::min(runs.size(), kRunsMax));
    for (Run& run : runs) {
      WEIR_ASSIGN(run.facts, break_before(run));
    }
    put_names_first(runs);
    for (Run& run : runs) {
      for (const Admission& earlier : plan.runs) {
        if (is_earlier_part(earlier.last.landmark(), run))
          run.facts.admitted->goes_on_from.push_back(earlier.last.landmark());
      }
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

  // The same, unless elections cannot tell the histories apart.
  bool is_earlier_part(const Landmark& earlier, const Run& run) const {
    return goes_on_from(run, earlier) && (!claim_to(earlier)->has_a_twin ||
                                          claim_to(run.last.landmark())->proved.contains(earlier));
  }

  // The ends of the admitted runs that are earlier parts of this one's history. The followed
  // history keeps no head for its own runs, but they are its own until a ruling follows another.
  std::vector<Landmark> ends_of_runs_before(const Run& run, const EraPosition& shared) const {
    const auto breaks = facts_in(snapshot_->parts());
    std::vector<Landmark> ends;
    bool is_followed = followed_.contains(run.last.landmark());
    for (size_t era = breaks.size(); era > 0; --era) {
      const LineageBreak& facts = breaks[era - 1];
      is_followed &= keeps_history(facts);
      if (!facts.admitted) continue;
      const Landmark end = breaks[last_era_of_run(era, breaks)].old_end();
      // Or this run parted, after that one's end, from the history that was followed then.
      const bool is_past = shared.era < era && end.position <= shared.position &&
                           std::all_of(breaks.begin() + static_cast<ptrdiff_t>(shared.era),
                                       breaks.begin() + static_cast<ptrdiff_t>(era), keeps_history);
      const bool are_both_followed = (is_followed || is_past) && facts.admitted->is_of_followed;
      if (end.position < run.last.position && (are_both_followed || is_earlier_part(end, run)))
        ends.push_back(end);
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
  // have said.
  void put_newest_first(std::vector<Run>& runs) const {
    for (Run& run : runs) {
      run.rank_ns = run.last.wall_ns;
      for (const Run& other : runs) {
        if (goes_on_from(run, other.last.landmark()))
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
        if (!is_earlier_part(other->last.landmark(), *run)) continue;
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

  Result<LineageBreak> break_before(const Run& run) const {
    const SpanHeader& first = run.first.header;
    WEIR_ASSIGN(const EraPosition proved, last_shared_by(run));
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
                                                followed_.contains(run.last.landmark()),
                                                ends_of_runs_before(run, shared)}};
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

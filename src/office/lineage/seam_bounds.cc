#include "office/lineage/seam_bounds.h"

#include <algorithm>
#include <ranges>

#include "base/wall.h"
#include "consensus/epoch_id.h"
#include "office/lineage/succession.h"
#include "store/lineage/history.h"

namespace weir::office {
namespace {

// Clocks that agree may still differ by a part of this.
constexpr Duration kOverlapMin = 2s;

// The rival's epochs from after the parting that the store lacks.
std::vector<Epoch> foreign_epochs(const std::vector<LineageExtent>& lineages, const Manifest& rival,
                                  Position shared) {
  std::vector<Epoch> epochs = rival.epochs;
  std::erase_if(epochs, [&](const Epoch& epoch) {
    const auto has_it = [&](const LineageExtent& own) {
      return std::ranges::count(own.epochs, epoch) > 0;
    };
    return epoch.first <= shared || std::ranges::any_of(lineages, has_it);
  });
  return epochs;
}

// Whether an earlier history may have had that election, in a range that was given up. The head of
// the newest one lists its elections.
bool may_be_shared(const Epoch& epoch, uint64_t lineage, const OfficeStore& store,
                   const std::vector<Epoch>& listed) {
  if (std::ranges::count(listed, epoch) > 0) return true;
  bool would_be_listed = !listed.empty() && listed.front().first <= epoch.first;
  for (const LineageBreak& gap : store.breaks() | std::views::reverse) {
    if (gap.is_of_an_admission()) continue;
    would_be_listed &= gap.skips_a_gap();
    const Position after = gap.skips_a_gap() ? gap.old_last : gap.shared_through;
    if (!would_be_listed && gap.lineage == lineage && Range{after, gap.new_after}.has(epoch.first))
      return true;
  }
  return false;
}

Position before_first_of(const std::vector<Epoch>& epochs) {
  return epochs.empty() ? kNoEnd : epochs.front().first - 1;
}

Position first_boundary_in(const Epoch& epoch, const Manifest& rival) {
  Position first = rival.head.position;
  for (const Landmark& landmark : rival.landmarks) {
    if (landmark.position >= epoch.first) first = std::min(first, landmark.position);
  }
  return first;
}

// A copy with its memory holds no election, and one that has been off since seems younger than it
// is. So each replica dates the rival's ticks as they come. The seam's usual end must be placed.
void add_old_last_write(const Manifest& rival, Duration log_time, SeamBounds& seam) {
  const Position last_election = rival.epochs.back().first;
  const Position usual = std::exchange(seam.through, std::max(seam.through, last_election - 1));
  // Before its first election from disk, it may be a copy even where the clocks barely say so.
  const Duration until = log_time + (seam.through == usual ? kOverlapMin : -kOverlapMin);
  seam.old_last_write = {until, last_election,
                         add_saturating(rival.wall_ns, (until - rival.log_time).count()), usual};
}

}  // namespace

void place_seam(const OfficeStore& store, const Manifest& rival, const Parting& parting,
                const OldHistory& old, LineageBreak& facts) {
  const Position shared = parting.shared.position;
  const Position apart = parting.apart ? parting.apart->position : kNoEnd;
  const std::vector<LineageExtent> lineages = store.lineages();
  const std::vector<Epoch> foreign = foreign_epochs(lineages, rival, shared);
  std::vector<Epoch> own = foreign;
  std::erase_if(own, [&](const Epoch& epoch) {
    return epoch.first <= apart && may_be_shared(epoch, rival.lineage, store, old.epochs);
  });
  // Log time never runs ahead, so an election was no later than it seems.
  const bool side_by_side =
      old.ran_beside || (!own.empty() && own.front().log_time + kOverlapMin < old.end.earliest);
  // What comes after the ruling is later than all that the office has.
  facts.seam = {.through = rival.head.position, .is_exact = side_by_side};
  if (side_by_side && old.passed_at) facts.seam->through = *old.passed_at;
  if (rival.epochs.empty() ||
      std::ranges::count(lineages, rival.lineage, &LineageExtent::lineage) == 0) {
    if (!side_by_side) facts.seam->through = shared;
    return;
  }
  facts.doubted_through = std::min(apart, before_first_of(foreign));
  if (side_by_side) return;

  // A request that waited in a snapshot's memory may follow such an election.
  std::erase_if(own, [](const Epoch& epoch) { return is_warm_epoch(epoch.id); });
  // A history that a ruling has ended may have gone on all the while. Log time stands still before
  // an election, so only the last one can be shown to be later than the other history's writes.
  if (shared > store.shared_with_newest(parting.era)) {
    const bool was_elected_later =
        !own.empty() && own.back() == rival.epochs.back() && own.back().log_time > old.end.latest;
    facts.seam->is_exact = !was_elected_later || own.back().follows != parting.shared;
    if (was_elected_later) facts.seam->through = first_boundary_in(own.back(), rival);
    if (facts.seam->is_exact) return;
  }
  facts.seam->through = std::min(facts.seam->through, before_first_of(own));
  const bool has_run_since_it_began =
      !own.empty() && own.front() == rival.epochs.back() && own.front().follows == parting.shared;
  if (!has_run_since_it_began && old.end.earliest != Duration::min() && parting.lost.empty()) {
    add_old_last_write(rival, old.end.earliest, *facts.seam);
  }
}

void continue_seam(const LineageBreak& began, size_t era, LineageBreak& gap) {
  if (!storage::goes_on_past_a_gap(gap) || !began.seam || began.seam->through <= gap.new_after ||
      !(began.seam->is_exact || began.seam->old_last_write)) {
    return;
  }
  gap.seam = began.seam;
  if (gap.seam->old_last_write) gap.seam->old_last_write->otherwise_through = {};
  gap.shared_through = gap.old_last;
  gap.shared_era = era;
}

}  // namespace weir::office

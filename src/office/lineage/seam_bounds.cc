#include "office/lineage/seam_bounds.h"

#include <algorithm>
#include <ranges>

#include "consensus/epoch_id.h"
#include "office/lineage/succession.h"
#include "store/lineage/history.h"

namespace weir::office {
namespace {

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

}  // namespace

void place_seam(const OfficeStore& store, const Manifest& rival, const Parting& parting,
                const std::vector<Epoch>& old_epochs, LineageBreak& facts) {
  const Position shared = parting.shared.position;
  const Position apart = parting.apart ? parting.apart->position : kNoEnd;
  const std::vector<LineageExtent> lineages = store.lineages();
  const std::vector<Epoch> foreign = foreign_epochs(lineages, rival, shared);
  if (rival.epochs.empty() ||
      std::ranges::count(lineages, rival.lineage, &LineageExtent::lineage) == 0) {
    facts.seam = {.through = shared};
    return;
  }
  facts.doubted_through = std::min(apart, before_first_of(foreign));
  // The elections with which it may have started from its disks. A request that waited in a
  // snapshot's memory may follow a warm one.
  std::vector<Epoch> starts = foreign;
  std::erase_if(starts, [&](const Epoch& epoch) {
    return is_warm_epoch(epoch.id) ||
           (epoch.first <= apart && may_be_shared(epoch, rival.lineage, store, old_epochs));
  });
  // What comes after the ruling is later than all that the office has.
  facts.seam = {.through = std::min(rival.head.position, before_first_of(starts))};
  // A history that a ruling has ended may have gone on unheard before it was stopped. So only its
  // last start is surely the one that the operator means.
  if (shared > store.shared_with_newest(parting.era) &&
      (starts.empty() || starts.back().follows != parting.shared)) {
    facts.seam = {starts.empty() ? rival.head.position : first_boundary_in(starts.back(), rival),
                  true};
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

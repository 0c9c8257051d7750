#include "office/succession.h"

#include <algorithm>

#include "office/requests.h"

namespace weir::office {
namespace {

bool has(const std::vector<Epoch>& epochs, const Epoch& epoch) {
  return std::ranges::count(epochs, epoch) > 0;
}

// A position up to which both histories are certainly the same: the end of the last epoch that
// they have in common, in whichever of them it ends first.
Position shared_through(const LineageExtent& own, const Manifest& rival) {
  Position rival_end = rival.head.position;
  for (auto epoch = rival.epochs.rbegin(); epoch != rival.epochs.rend(); ++epoch) {
    if (auto next = std::ranges::find(own.epochs, *epoch); next != own.epochs.end()) {
      return std::min(
          {rival_end, own.last, ++next == own.epochs.end() ? own.last : next->first - 1});
    }
    rival_end = epoch->first - 1;
  }
  return {};
}

Position seal_at_or_before(const Store& store, Position position) {
  if (position >= store.sealed().position) return store.sealed().position;
  const std::vector<SpanPtr> spans = store.spans_after(position, 1);
  if (spans.empty() || spans.front()->header().after.position > position) return {};
  return spans.front()->header().after.position;
}

}  // namespace

std::vector<uint64_t> foreign_epochs(const Store& store, const Manifest& manifest) {
  std::vector<uint64_t> ids;
  for (const Epoch& epoch : manifest.epochs) {
    if (!has(store.epochs(), epoch)) ids.push_back(epoch.id);
  }
  return ids;
}

Successor successor_of_fork(const Store& store, const Manifest& rival,
                            const std::optional<Manifest>& old) {
  std::vector<LineageExtent> lineages = store.lineages();
  // A rival that claims the chain's newest epoch may have parted from it anywhere.
  if (!store.epochs().empty() && store.epochs().back().id == newest_epoch(rival)) {
    lineages.back() = {};
  }
  Successor successor{
      .lineage = rival.lineage,
      .after = std::max(seal_at_or_before(store, shared_through(lineages.back(), rival)),
                        rival.kept_after.position)};
  for (const LineageExtent& lineage : lineages) {
    successor.shared_through = std::max(successor.shared_through, shared_through(lineage, rival));
  }
  const bool lists_all = rival.epochs.empty() || rival.epochs.front().id == rival.lineage;
  successor.parting_unknown =
      rival.lineage == store.lineage() && !lists_all && successor.shared_through == Position{};
  successor.rival_epoch = newest_epoch(rival);
  std::vector<Epoch> left_behind = store.epochs();
  if (old) std::ranges::copy(old->epochs, std::back_inserter(left_behind));
  // The rival's earlier epochs may be among these. Its files of those times are replays anyway.
  for (const Epoch& epoch : left_behind) {
    if (rival.epochs.empty() || epoch != rival.epochs.back()) {
      successor.retired_epochs.push_back(epoch.id);
    }
  }
  return successor;
}

Successor successor_of_gap(const Store& store, const Manifest& newest) {
  const Position kept_after = newest.kept_after.position;
  const bool plant_has_gap = kept_after <= store.applied().position;
  const Position arriving = store.first_held_seal().value_or(newest.sending_after);
  // As little as possible is given up: a resend can bring what the plant still has.
  return {.lineage = newest.lineage,
          .after = plant_has_gap ? arriving : std::min(arriving, kept_after),
          .plant_has_gap = plant_has_gap};
}

}  // namespace weir::office

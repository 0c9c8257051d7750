#include "office/succession.h"

#include <algorithm>

#include "office/requests.h"

namespace weir::office {
namespace {

bool has(const std::vector<Epoch>& epochs, const Epoch& epoch) {
  return std::ranges::count(epochs, epoch) > 0;
}

// A position up to which both histories are certainly the same.
Position shared_through(const Store& store, const Manifest& rival) {
  const std::vector<Epoch>& own = store.epochs();
  const auto theirs = std::ranges::mismatch(
      std::ranges::subrange(
          rival.epochs.empty() ? own.end() : std::ranges::find(own, rival.epochs.front()),
          own.end()),
      rival.epochs);
  // With no epoch in common, or none of its own, the rival may have parted anywhere.
  if (theirs.in2 == rival.epochs.begin() || theirs.in2 == rival.epochs.end()) return {};
  const Position own_end =
      theirs.in1 == own.end() ? store.applied().position : theirs.in1->first - 1;
  return std::min(own_end, theirs.in2->first - 1);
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
  Successor successor{.lineage = rival.lineage,
                      .after = std::max(seal_at_or_before(store, shared_through(store, rival)),
                                        rival.kept_after.position)};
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

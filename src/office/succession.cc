#include "office/succession.h"

#include <algorithm>

#include "office/requests.h"

namespace weir::office {
namespace {

bool has(const std::vector<Epoch>& epochs, const Epoch& epoch) {
  return std::ranges::count(epochs, epoch) > 0;
}

// Where a rival parted from one history, going by the last epoch that they have in common.
struct Parting {
  Position same_through;     // both logs are certainly the same up to here
  Position doubted_through;  // as in LineageBreak
};

// A backup may hold entries that the old history dropped at its next election, and then took again
// when they were retried. Each writer waits for its answer, so these are few. If the rival has more
// of that epoch, it is the office's own history that began from a copy, and they are saved writes.
// If it has fewer, they may be either.
constexpr uint64_t kDroppedEntriesMax = 256;

Parting parting_from(const LineageExtent& own, const Manifest& rival) {
  std::optional<Position> rival_end;
  for (auto epoch = rival.epochs.rbegin(); epoch != rival.epochs.rend(); ++epoch) {
    auto next = std::ranges::find(own.epochs, *epoch);
    if (next == own.epochs.end()) {
      rival_end = epoch->first - 1;
      continue;
    }
    // A rival that is still in it may be a copy of running machines, from anywhere in it.
    const Position end = rival_end.value_or(epoch->first);
    const bool ended = ++next != own.epochs.end() && next->first <= own.last;
    const Position same = std::min(end, ended ? next->first - 1 : own.last);
    if (!ended || end == same) return {same};
    return {same, end - same <= kDroppedEntriesMax ? end : same};
  }
  return {};
}

bool skips_a_gap(const LineageBreak& facts) {
  return facts.new_after > facts.old_last && facts.shared_through == Position{};
}

// Each history that the store has, in one piece: an epoch goes on across a skipped gap.
std::vector<LineageExtent> histories_of(const Store& store) {
  const std::vector<LineageExtent> lineages = store.lineages();
  std::vector<LineageExtent> histories{lineages.front()};
  for (size_t era = 1; era < lineages.size(); ++era) {
    const LineageBreak& facts = store.breaks()[era - 1];
    if (!skips_a_gap(facts)) histories.emplace_back();
    std::ranges::copy(lineages[era].epochs, std::back_inserter(histories.back().epochs));
    histories.back().last = lineages[era].last;
  }
  return histories;
}

// An epoch that began in a skipped gap may be the chain's own, or the rival's first.
bool parted_in_a_gap(const Store& store, const Manifest& rival, Position shared) {
  return std::ranges::any_of(store.breaks(), [&](const LineageBreak& facts) {
    return skips_a_gap(facts) && facts.lineage == rival.lineage && facts.old_last <= shared &&
           shared < facts.new_after;
  });
}

bool has_epoch_of(const std::vector<LineageExtent>& lineages, const Manifest& rival) {
  return !rival.epochs.empty() && std::ranges::any_of(lineages, [&](const LineageExtent& lineage) {
    return has(lineage.epochs, rival.epochs.back());
  });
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
  const std::vector<LineageExtent> lineages = histories_of(store);
  const Position same = parting_from(lineages.back(), rival).same_through;
  Successor successor{.lineage = rival.lineage,
                      .after = std::max(seal_at_or_before(store, same), rival.kept_after.position)};
  for (const LineageExtent& lineage : lineages) {
    const Parting parting = parting_from(lineage, rival);
    if (parting.same_through < successor.shared_through) continue;
    successor.shared_through = parting.same_through;
    successor.doubted_through = parting.doubted_through;
  }
  const bool lists_all = rival.epochs.empty() || rival.epochs.front().id == rival.lineage;
  successor.parting_unknown =
      has_epoch_of(lineages, rival) || parted_in_a_gap(store, rival, successor.shared_through) ||
      (rival.lineage == store.lineage() && !lists_all && successor.shared_through == Position{});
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

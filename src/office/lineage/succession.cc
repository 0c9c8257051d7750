#include "office/lineage/succession.h"

#include <algorithm>

#include "base/wall.h"
#include "office/lineage/seam_bounds.h"
#include "store/lineage/history.h"

namespace weir::office {
namespace {

// A merged file does not say where its seals end, but the rival's files are never merged. So each
// of its landmarks up to its last seal is such an end.
Position last_shared_seal(const Manifest& rival, const Parting& parting) {
  Position seal = parting.seal;
  if (rival.seals.empty()) return seal;
  const auto consider = [&](Position end) {
    if (end <= std::min(parting.shared.position, rival.seals.back().range.last)) {
      seal = std::max(seal, end);
    }
  };
  for (const Landmark& landmark : rival.landmarks) consider(landmark.position);
  for (const SealSum& sum : rival.seals) {
    consider(sum.range.after);  // the end of the seal before, which may no longer be listed
    consider(sum.range.last);
  }
  return seal;
}

// A seam in a lost file could never be read, and neither could the rows that share its span. So the
// rival is taken to have repeated all before its own election, which is the risk `unseen-parting`.
void close_seam_in_lost_file(const Manifest& rival, const Parting& parting, LineageBreak& facts) {
  if (!facts.seam || facts.seam->is_exact) return;
  const auto own = std::ranges::find(rival.epochs, facts.seam->through + 1, &Epoch::first);
  if (own == rival.epochs.end() || facts.doubted_through < facts.seam->through) return;
  const auto hides_it = [&](Range lost) { return lost.has(facts.seam->through); };
  if (std::ranges::none_of(parting.lost, hides_it)) return;
  facts.seam->through = facts.shared_through =
      std::max(facts.shared_through, own->follows.position);
}

}  // namespace

Descent descent_of(const Manifest& manifest) {
  return {manifest.lineage, manifest.epochs, manifest.head};
}

std::vector<Landmark> landmarks_in(const Manifest& manifest) {
  std::vector<Landmark> landmarks = manifest.landmarks;
  landmarks.push_back(manifest.head.landmark());
  for (const Epoch& epoch : manifest.epochs) landmarks.push_back(epoch.follows);
  return landmarks;
}

Successor successor_of_fork(const OfficeStore& store, const Manifest& rival, const Parting& parting,
                            const std::vector<Epoch>& old_epochs) {
  const Position seal = last_shared_seal(rival, parting);
  Successor successor{.facts = {.lineage = rival.lineage,
                                .new_after = std::max(seal, rival.kept_after.position),
                                .shared_through = parting.shared.position,
                                .shared_era = parting.era,
                                .log_time = rival.log_time},
                      .rival = descent_of(rival)};
  place_seam(store, rival, parting, old_epochs, successor.facts);
  successor.parting_unseen =
      parting.unseen_after.value_or(kNoEnd) < successor.facts.doubted_through;
  close_seam_in_lost_file(rival, parting, successor.facts);

  std::vector<Epoch> left_behind = store.epochs();
  const std::vector<LineageExtent> eras = store.lineages();
  for (size_t era = store.breaks().size(); era > 0 && store.breaks()[era - 1].resumes;) {
    era = store.breaks()[era - 1].shared_era + 1;
    do {
      std::ranges::copy(eras[--era].epochs, std::back_inserter(left_behind));
    } while (era > 0 && storage::goes_on_past_a_gap(store.breaks()[era - 1]));
  }
  std::ranges::copy(old_epochs, std::back_inserter(left_behind));
  // The rival's earlier epochs may be among these. Its files of those times are replays anyway.
  for (const Epoch& epoch : left_behind) {
    if (rival.epochs.empty() || epoch != rival.epochs.back()) {
      successor.retired_epochs.push_back(epoch.id);
    }
  }
  if (const std::optional<Position> held = store.first_held_span();
      held > store.applied().position) {
    successor.past_gap = {.lineage = store.lineage(), .new_after = *held};
  }
  return successor;
}

// Log time stands still only before an election. So the rival can be traced back to the parting, or
// to the election with which it started from there, but not through a later one.
std::optional<int64_t> beginning_of(const Manifest& rival, const Parting& parting,
                                    int64_t wall_now_ns) {
  const Boundary& shared = parting.shared_boundary;
  Duration began = shared.log_time;
  size_t elections = 0;
  for (const Epoch& epoch : rival.epochs) {
    if (epoch.first <= shared.position) continue;
    if (++elections > 1 || epoch.follows != parting.shared) {
      return shared.position == Position{} ? std::nullopt : std::optional(shared.wall_ns);
    }
    began = epoch.log_time;
  }
  const Duration course = std::max(rival.log_time - began, 0ns);
  const int64_t began_ns = add_saturating(std::min(rival.wall_ns, wall_now_ns), -course.count());
  // Its clock may be slow, as that of a reverted machine is.
  return shared.position == Position{} ? began_ns : std::max(began_ns, shared.wall_ns);
}

Successor successor_of_gap(const OfficeStore& store, const Manifest& newest) {
  const Position kept_after = newest.kept_after.position;
  const bool plant_has_gap = kept_after <= store.applied().position;
  const Position arriving = store.first_held_seal().value_or(newest.sending_after);
  // As little as possible is given up: a resend can bring what the plant still has.
  return {.facts = {.lineage = newest.lineage,
                    .new_after = plant_has_gap ? arriving : std::min(arriving, kept_after)},
          .plant_has_gap = plant_has_gap};
}

std::optional<Successor> successor_of_silence(const OfficeStore& store, Position held_after,
                                              const Manifest* last) {
  if (held_after == kNoEnd || held_after <= store.applied().position) return std::nullopt;
  return Successor{.facts = {.lineage = last != nullptr ? last->lineage : store.lineage(),
                             .new_after = held_after},
                   .plant_has_gap = last == nullptr || last->kept_after.position < held_after};
}

}  // namespace weir::office

// The files that wait while their chain is forked.
#include <algorithm>

#include "office/intake/intake_job.h"

namespace weir::office {
namespace {

constexpr Duration kPileRemembered = 1min;

}  // namespace

// The plant that sent it may be gone. The rival's files are not kept, since a ruling for the rival
// names whatever that plant can no longer send.
void Intake::keep_for_the_ruling(const JobPtr& job) {
  DeferredUploads& deferred = deferred_.at(job->head.source);
  std::visit(
      [&](const auto& file) { deferred.keep(file, job->owner(), [this, job] { pass_on(job); }); },
      job->offer.file);
}

// What a forked chain does not take may be all that is left of the history that wins. But a pile
// that outlasts the ruling and meets another fork may be its cause, and would be so for ever. So it
// goes then, if that ruling gave up what waits, and the rival has no epoch for the next to set
// aside.
bool Intake::awaits_ruling(const Job& job, const SourceRecord& record) {
  if (job.head.manifest.standing == Standing::exported) return false;
  const Duration now = environment_.runtime.now();
  Pile& pile = piles_[job.head.source];
  if (now - std::exchange(pile.seen_at, now) > kPileRemembered) pile = {now};
  const auto knows_a_rival = [&](const NodeName& node) {
    const ReplicaReport* report = roster_.replica_on(node, job.head.source);
    return report != nullptr && report->fork && report->fork->rulings >= record.rulings &&
           std::ranges::any_of(report->fork->rival_epochs, [&](uint64_t epoch) {
             return !record.retired_epochs.contains(epoch);
           });
  };
  if (job.destinations.forked && (!pile.forked_after || record.held_dropped_by != record.rulings ||
                                  std::ranges::any_of(record.placement.replicas, knows_a_rival))) {
    pile.forked_after = record.rulings;
  }
  if (!job.destinations.forked || pile.forked_after != record.rulings) {
    pile.furthest.reset();
    return false;
  }
  const Manifest& manifest = job.head.manifest;
  if (pile.furthest && !job.destinations.may_continue_old_history(*pile.furthest))
    pile.furthest.reset();
  if (job.destinations.may_continue_old_history(manifest) &&
      (!pile.furthest || pile.furthest->head.position < manifest.head.position)) {
    pile.furthest = manifest;
  }
  return true;
}

std::map<std::string, Position> Intake::piled_heads() const {
  std::map<std::string, Position> heads;
  for (const auto& [source, pile] : piles_) {
    const bool waits = environment_.runtime.now() - pile.seen_at <= kPileRemembered;
    if (waits && pile.furthest) heads[source] = pile.furthest->head.position;
  }
  return heads;
}

}  // namespace weir::office

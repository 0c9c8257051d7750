// Carries out a pending ruling, one lineage break at a time.
#include <algorithm>

#include "office/control/declared_order.h"
#include "office/control/rulings.h"
#include "office/lineage/earlier_gap.h"
#include "office/lineage/risks.h"

namespace weir::office {
namespace {

// By then a running plant has sealed a tick, and sent the sealed span.
constexpr Duration kSealComesWithin = 90s;

void sign(LineageBreak& facts, const LineageBreak& ruled) {
  facts.wall_ns = ruled.wall_ns;
  facts.actor = ruled.actor;
  facts.reason = ruled.reason;
}

// A tick that a replica has copied from a peer comes without the head that proved it. If the plant
// has passed its positions since the ruling, its next sealed span shows whose it is.
bool awaits_proof(const BreakRecord& ruled, const Successor& successor) {
  return successor.left_out && !accept({{.name = "third-history"}}, ruled.accepted).ok() &&
         Range{ruled.followed->head.position, successor.rival->head.position}.covers(
             *successor.left_out) &&
         successor.silent_for.value_or(Duration::max()) <= kHeadIsCurrentFor &&
         successor.facts.log_time - ruled.facts.log_time < kSealComesWithin;
}

// An era for each run, and one in which the followed history goes on from where `replica` stands.
SourceRecord after_admission(SourceRecord source, const ReplicaReport& replica) {
  BreakRecord ruled = *std::exchange(source.pending_break, std::nullopt);
  const Position applied = replica.holdings.applied;
  ruled.admissions.push_back({.facts = {.lineage = replica.lineage,
                                        .new_after = applied,
                                        .shared_through = applied,
                                        .shared_era = source.breaks.size(),
                                        .seam = SeamBounds{applied},
                                        .resumes = true}});
  Landmark end{applied, replica.hash};
  Position shown_end = replica.position;
  for (const auto& [facts, last, epoch] : ruled.admissions) {
    BreakRecord record{.facts = facts, .ended_at = shown_end};
    sign(record.facts, ruled.facts);
    record.facts.old_last = end.position;
    record.facts.old_hash = end.hash;
    record.facts.hides_earlier_rows = true;
    ++source.rulings;
    add_break(source, std::move(record));
    if (facts.resumes) break;
    end = last.landmark();
    shown_end = std::max(shown_end + 1, facts.new_after) + (last.position - facts.new_after);
  }
  return source;
}

}  // namespace

std::optional<std::string> reason_to_drop_ruling(const std::string& name,
                                                 const SourceRecord& source,
                                                 const Witnesses& witnesses) {
  const BreakRecord& ruled = *source.pending_break;
  const Holdings& holdings = witnesses.front()->holdings;
  if (holdings.era != ruled.splits_era.value_or(source.breaks.size()) ||
      (ruled.splits_era && holdings.applied >= ruled.facts.new_after)) {
    return fmt::format("the gaps of {} have changed since the ruling", name);
  }
  std::optional<Successor> successor = successor_among(witnesses);
  if (!ruled.followed || !successor || !successor->rival) return std::nullopt;
  // What counts is the break that is about to be made, whatever the pools seemed to have.
  const Position resumes_after =
      successor->past_gap ? successor->past_gap->new_after : source.path.head.head.position;
  if (resumes_after > holdings.applied && !successor->old_gaps) {
    const Position shown = witnesses.front()->position;
    successor->old_gaps = {shown, shown + (resumes_after - holdings.applied)};
  }
  // Giving up a gap can hide a parting, and that gap was accepted.
  if (!source.breaks.empty() && source.breaks.back().facts.wall_ns == ruled.facts.wall_ns)
    successor->parting_unseen = false;
  if (awaits_proof(ruled, *successor)) successor->left_out.reset();
  const Status accepted = accept(risks_of(*successor, name), ruled.accepted).status();
  if (accepted.ok()) return std::nullopt;
  return fmt::format("a risk has shown since the ruling on {}. {}", name, message_of(accepted));
}

std::optional<SourceRecord> after_next_break(SourceRecord source, const Witnesses& witnesses) {
  const ReplicaReport& first = *witnesses.front();
  if (!source.pending_break->admissions.empty()) return after_admission(std::move(source), first);
  BreakRecord record;
  if (!source.pending_break->followed) {
    record = *source.pending_break;
    record.facts.new_after = sparing_held_files(record.facts.new_after, witnesses);
    source.pending_break.reset();
  } else {
    const std::optional<Successor> successor = successor_among(witnesses);
    if (!successor || !successor->rival || awaits_proof(*source.pending_break, *successor))
      return std::nullopt;
    record.facts = successor->past_gap.value_or(successor->facts);
    sign(record.facts, source.pending_break->facts);
    if (!successor->past_gap) {
      record.facts.seam = seam_as_declared(source.pending_break->facts.seam.value_or(SeamBounds{}),
                                           record.facts.seam.value_or(SeamBounds{}),
                                           successor->rival->head.position);
      record.followed = successor->rival;
      record.began_ns = successor->began_ns;
      source.pending_break.reset();
      source.path = {*successor->rival, successor->set_aside};
      for (const Epoch& epoch : successor->rival->epochs) source.retired_epochs.erase(epoch.id);
      retire_epochs(successor->retired_epochs, *successor->rival, source);
    }
  }
  ++source.rulings;
  record.facts.old_last = first.holdings.applied;
  record.facts.old_hash = first.hash;
  record.facts.hides_earlier_rows = true;
  record.ended_at = first.position;
  for (const ReplicaReport* replica : witnesses) {
    record.given_ns = std::max(record.given_ns, replica->given_ns);
  }
  add_break(source, std::move(record));
  return source;
}

}  // namespace weir::office

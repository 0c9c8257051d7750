#include "office/replica/copy_watch.h"

#include <algorithm>

namespace weir::office {
namespace {

constexpr Duration kAuditEvery = 10s;
constexpr Duration kAlarmAfter = 5s;

// No plant is about to send what it lacks.
bool stands_still(ChainState state) { return state >= ChainState::silent; }

}  // namespace

// A hung disk would hold up a move for good, so it counts as a lost one.
const ReplicaReport* CopyWatch::report_of(const NodeName& name) const {
  const ReplicaReport* report = peers_.report_of(name);
  const bool is_mute =
      report == nullptr || report->state == ReplicaState::failed || peers_.of(name).is_stuck;
  return is_mute ? nullptr : report;
}

bool CopyWatch::is_old_copy(const NodeName& name) const {
  return std::ranges::count(old_copies_, name) > 0;
}

void CopyWatch::doubt(const NodeName& name, Peer& peer) {
  peer.has_all = peer.is_excused = false;
  peer.audit = 0;
  repair_.forget_level_with(name);
}

void CopyWatch::start_over() {
  for (auto& [name, peer] : known_) doubt(name, peer);
}

void CopyWatch::tick(const Facts& facts) {
  if (!std::exchange(now_, facts.now) || !facts.has_caught_up) gated_at_ = facts.now;
  const std::vector<NodeName> holders = peers_.holders();
  const auto is_holder = [&](const NodeName& name) {
    return std::ranges::count(holders, name) > 0;
  };
  std::erase_if(old_copies_, is_holder);
  // What was known of a node as a holder says nothing of its old copy, nor the other way round.
  std::erase_if(known_, [&](const auto& known) {
    return known.second.is_holder ? !is_holder(known.first) : !is_old_copy(known.first);
  });
  for (auto& [name, peer] : known_) {
    if (!copier_.has_passed(name, peer.audit)) continue;
    peer.has_all = true;
    peer.audit = 0;
  }
  for (const NodeName& name : holders) {
    Peer& peer = known_[name];
    peer.is_holder = true;
    const ReplicaReport* report = report_of(name);
    report != nullptr ? note_report(name, peer, *report, facts) : note_silence(name, peer, facts);
  }
  for (const NodeName& name : old_copies_) {
    if (!known_.contains(name)) known_[name] = {.is_heard = true, .audit = ++audits_};
  }
  for (auto& [name, peer] : known_) {
    if (!peer.is_lacked() || (!peer.is_heard && !facts.has_caught_up)) peer.lacked_since.reset();
    if (peer.is_lacked() && !peer.lacked_since) peer.lacked_since = facts.now;
  }
}

void CopyWatch::note_silence(const NodeName& name, Peer& peer, const Facts& facts) {
  const auto is_still_heard = [&](const NodeName& other) {
    return peers_.of(other).silent_for < Roster::kDownAfter / 2;
  };
  // If it is this node that was away, the peer may have gone on long after its last report.
  if (std::exchange(peer.is_heard, false) &&
      (!peers_.of(name).is_heard_since_waking ||
       std::ranges::none_of(peers_.holders(), is_still_heard))) {
    doubt(name, peer);
  }
  peer.audit = 0;
  const bool is_whole = facts.state == ChainState::live || record_.awaited ||
                        (record_.retirement && record_.retirement->newest == store_.position());
  // It may have the board's point before a peer's first report has come.
  peer.is_excused |= is_whole && (facts.now - gated_at_ >= Roster::kDownAfter ||
                                  peers_.of(name).silent_for >= 2 * Roster::kDownAfter);
  peer.is_ahead = false;
  const ReplicaReport* last = peers_.of(name).last.get();
  if (last == nullptr || peer.is_excused || !stands_still(facts.state) || last->fork) return;
  Holdings sealed = last->holdings;
  sealed.held = sealed.held_files;
  peer.is_ahead = store_.lacks(sealed);
}

void CopyWatch::note_report(const NodeName& name, Peer& peer, const ReplicaReport& report,
                            const Facts& facts) {
  const bool may_be_last = stands_still(facts.state) || !report.left_out.empty();
  // It may have been cut off with the diode.
  if (!std::exchange(peer.is_heard, true) && may_be_last && report.keeps_unshown())
    doubt(name, peer);
  peer.is_excused = peer.is_ahead = false;
  if (may_be_last && absl::IsResourceExhausted(copier_.failure_with(name))) peer.has_all = false;
  if (facts.pulls_from(name) && !repair_.was_level_with(name)) return;
  if (!report.keeps_unshown()) peer.has_all = true;
  // Spans move between the pools and the stores while a break is pending.
  if (!report.keeps_unshown() || record_.pending_break) {
    peer.audit = 0;
    return;
  }
  const bool is_due =
      !peer.has_all || (stands_still(facts.state) && report.holdings != peer.audited &&
                        facts.now - peer.audited_at >= kAuditEvery);
  if (!is_due || peer.audit != 0) return;
  // A later audit waits for the store too, or both would fetch the same files.
  if (peer.has_all && !std::exchange(peer.awaits_level, true))
    return repair_.forget_level_with(name);
  peer.awaits_level = false;
  peer.audit = ++audits_;
  peer.audited = report.holdings;
  peer.audited_at = facts.now;
}

PoolCopier::Sources CopyWatch::sources() const {
  PoolCopier::Sources sources;
  for (const NodeName& name : peers_.holders()) {
    if (const ReplicaReport* report = report_of(name)) sources[name].digest = report->pool_digest;
  }
  for (const auto& [name, peer] : known_) {
    if (peer.audit != 0) sources[name].audit = peer.audit;
  }
  return sources;
}

bool CopyWatch::lacks_copies() const {
  return !now_ ||
         std::ranges::any_of(known_, [](const auto& one) { return one.second.is_lacked(); });
}

bool CopyWatch::is_copying() const {
  return !now_ || std::ranges::any_of(known_, [this](const auto& one) {
    return one.second.is_lacked() &&
           (one.second.is_heard || *now_ - gated_at_ < Roster::kDownAfter);
  });
}

std::optional<Alarm> CopyWatch::alarm_about(const NodeName& name, const Peer& peer) const {
  if (!peer.lacked_since || *now_ - *peer.lacked_since < kAlarmAfter) return std::nullopt;
  if (!peer.is_heard) {
    return Alarm{"copies_missing",
                 fmt::format("{} cannot tell whether {} has the only copy of some data of {}",
                             peers_.self, name, peers_.source),
                 fmt::format("Start {} with its disk, and erase no disk until this has ended. If "
                             "that disk is lost, replace it or drain the node.",
                             name)};
  }
  Status failure = copier_.failure_with(name);
  if (repair_.lacks_room() && !repair_.was_level_with(name)) failure = no_space("it has no room");
  if (failure.ok() || absl::IsNotFound(failure)) return std::nullopt;
  return Alarm{"copies_missing",
               fmt::format("{} cannot copy what {} has received of {} and does not show: {}",
                           peers_.self, name, peers_.source, message_of(failure)),
               fmt::format("Check the disk of {}, free some of it, or raise office.held_max. Moves "
                           "to it wait meanwhile. Erase no other disk until this has ended.",
                           peers_.self)};
}

void CopyWatch::add_to(ReplicaReport& report, std::vector<Alarm>& alarms) const {
  report.lacks_copies = lacks_copies();
  for (const auto& [name, peer] : known_) {
    if (peer.has_all && (record_.placement.move || is_old_copy(name)))
      report.copied_from.insert(name);
    if (std::optional<Alarm> alarm = alarm_about(name, peer)) {
      alarms.push_back(*std::move(alarm));
      report.cannot_copy = true;
    }
  }
}

}  // namespace weir::office

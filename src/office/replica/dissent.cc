#include "office/replica/dissent.h"

#include <algorithm>

namespace weir::office {
namespace {

constexpr Duration kCompareEvery = 1s;
// The status then goes by what reads have shown (status/as_read.h).
constexpr Duration kCompareBesideALaggardEvery = 500ms;
// So it does while a replica is down, and must soon show that the other has caught up.
constexpr Duration kCompareAfterACatchUpEvery = 200ms;
constexpr Duration kCompareWhileCalmEvery = 3s;
constexpr Duration kForGoodAfter = 3 * kCompareEvery;

bool has_just_caught_up_without_a_third(const PeerProgress& peers) {
  bool one_is_down = false;
  bool one_has_trailed = false;
  for (const NodeName& node : peers.placement.replicas) {
    const ReplicaReport* report = peers.report_of(node);
    if (report != nullptr && !report->chain.gaps.empty()) return false;
    one_is_down |= report == nullptr;
    one_has_trailed |= report != nullptr && report->trails;
  }
  return one_is_down && one_has_trailed;
}

}  // namespace

bool Dissent::is_calm() const {
  const auto is_sound = [&](const NodeName& node) {
    const ReplicaReport* report = peers_.report_of(node);
    return report != nullptr && report->state == ReplicaState::open && !report->fork &&
           report->dissenters.empty() && report->chain.gaps.empty();
  };
  return reads_.failure().empty() && std::ranges::all_of(peers_.placement.replicas, is_sound);
}

bool Dissent::leads_a_laggard() const {
  const auto lacks_some = [&](const NodeName& node) {
    return peers_.is_open(node) && !peers_.report_of(node)->chain.gaps.empty();
  };
  return !lacks_some(peers_.self) && std::ranges::any_of(peers_.replicas(), lacks_some);
}

void Dissent::tick(Duration now) {
  const Duration waited = now - compared_at_;
  const bool due =
      waited >= kCompareWhileCalmEvery || (waited >= kCompareEvery && !is_calm()) ||
      (waited >= kCompareBesideALaggardEvery && leads_a_laggard()) ||
      (waited >= kCompareAfterACatchUpEvery && has_just_caught_up_without_a_third(peers_));
  if (due && peers_.placement.is_replica(peers_.self)) {
    compared_at_ = now;
    reads_.try_a_read();
  }
  outvoted_since_ = is_outvoted() ? outvoted_since_.value_or(now) : std::optional<Duration>();
}

std::set<NodeName> Dissent::dissenters() const {
  std::set<NodeName> found;
  for (const NodeName& peer : peers_.replicas()) {
    if (reads_.dissenters().contains(peer) || repair_.contradicting().contains(peer)) {
      found.insert(peer);
    }
  }
  return found;
}

// A read has shown all that the peer has. So a history that differs from the peer's was
// never shown beyond the parting. This goes by hashes, since a resumed plant keeps its epoch.
bool Dissent::has_shown_another_history(const NodeName& peer) const {
  const ReplicaReport* own = peers_.report_of(peers_.self);
  const ReplicaReport* theirs = peers_.report_of(peer);
  if (own == nullptr || theirs == nullptr || theirs->state != ReplicaState::open) return false;
  // The peer's word may be of a former copy, while this one is being filled.
  const bool differs = own->position >= theirs->position ? theirs->dissenters.contains(peers_.self)
                                                         : repair_.contradicting().contains(peer);
  return differs && theirs->served == theirs->position && own->served < own->position &&
         own->served < theirs->served && own->hash != theirs->hash &&
         own->placement_version == theirs->placement_version &&
         own->holdings.breaks == theirs->holdings.breaks &&
         own->holdings.era == theirs->holdings.era;
}

bool Dissent::is_outvoted() const {
  if (std::ranges::any_of(peers_.replicas(),
                          std::bind_front(&Dissent::has_shown_another_history, this))) {
    return true;
  }
  const std::set<NodeName> against = dissenters();
  const size_t votes = std::ranges::count_if(against, [&](const NodeName& peer) {
    return peers_.is_open(peer) &&
           std::ranges::none_of(peers_.report_of(peer)->dissenters,
                                [&](const NodeName& other) { return against.contains(other); });
  });
  return votes >= peers_.placement.majority();
}

bool Dissent::is_outvoted_for_good(Duration now) const {
  return outvoted_since_ && now - *outvoted_since_ >= kForGoodAfter;
}

}  // namespace weir::office

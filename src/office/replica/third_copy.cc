#include "office/replica/third_copy.h"

#include <algorithm>

namespace weir::office {
namespace {

constexpr Duration kDecideWithin = 10s;
// Then the peers cannot serve it after all, and the plant may still.
constexpr Duration kCopyStalledAfter = 10s;

bool takes_packets(const ThirdCopy::Peer& peer) { return peer.usable && !peer.copies_later; }

}  // namespace

const NodeName& third_replica(const Placement& placement, const std::optional<NodeName>& landing) {
  const std::vector<NodeName>& replicas = placement.replicas;
  const auto first = std::ranges::find(replicas, landing);
  return first == replicas.begin() || first == replicas.end() ? replicas.back() : *std::prev(first);
}

ThirdCopy::State ThirdCopy::next_state(const Facts& facts) const {
  if (!facts.solving) return State::current;
  const bool can_wait = facts.node_is_busy && facts.peers.size() == 2 &&
                        std::ranges::all_of(facts.peers, takes_packets);
  const Duration lasted = facts.now - since_;
  switch (state_) {
    case State::current:
      return State::deciding;
    case State::deciding:
      if (facts.is_third && can_wait && std::ranges::all_of(facts.peers, &Peer::solving)) {
        return State::waiting;
      }
      return lasted < kDecideWithin ? state_ : State::taking;
    case State::waiting:
      // A chain that never stops catching up must not keep others at two copies.
      return can_wait && lasted < 3 * facts.catch_up ? state_ : State::copying;
    case State::copying:
      return std::ranges::any_of(facts.peers, takes_packets) && lasted < kCopyStalledAfter
                 ? state_
                 : State::taking;
    case State::taking:
      break;
  }
  return state_;
}

void ThirdCopy::tick(const Facts& facts) {
  const bool grew = std::exchange(stored_bytes_, facts.stored_bytes) < facts.stored_bytes;
  const bool peers_solve = std::ranges::any_of(facts.peers, &Peer::solving);
  const bool peer_ahead = std::ranges::any_of(facts.peers, &Peer::ahead);
  if (state_ == State::copying && (grew || (peers_solve && !peer_ahead))) since_ = facts.now;
  const State next = next_state(facts);
  if (std::exchange(state_, next) != next) since_ = facts.now;
}

}  // namespace weir::office

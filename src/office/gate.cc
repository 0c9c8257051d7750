#include "office/gate.h"

#include <algorithm>

namespace weir::office {
namespace {

constexpr Duration kProbeTimeout = 500ms;

}  // namespace

void Gate::probe(const ChainRef& chain, const std::vector<NodeName>& peers) {
  if (open_) return;
  const auto is_known = [&](const NodeName& peer) { return peers_->contains(peer); };
  if (!peers_ || peers_->size() != peers.size() || !std::ranges::all_of(peers, is_known)) {
    close();
    peers_.emplace();
  }
  for (const NodeName& peer : peers) {
    PeerState& state = (*peers_)[peer];
    if (std::exchange(state.asking, true)) continue;
    calls_.call(peer, Probe{chain}, kProbeTimeout,
                lifetime_.guard([&state](const Result<Position>& reply) {
                  state.asking = false;
                  // Any answer since the boot will do. A later one is lower only if the peer has
                  // lost its disk, and then the earlier one could never be reached.
                  if (reply.ok())
                    state.position = std::min(*reply, state.position.value_or(*reply));
                }));
  }
}

void Gate::advance(Position own) {
  if (peers_ && (forced_ || silent_peers().empty()) && own >= floor()) open_ = true;
}

void Gate::force() {
  if (peers_ && silent_peers().empty()) open_ = true;
  forced_ = true;
}

void Gate::close() {
  lifetime_.renew();
  peers_.reset();
  forced_ = false;
  open_ = false;
}

std::vector<NodeName> Gate::silent_peers() const {
  std::vector<NodeName> silent;
  if (!peers_) return silent;
  for (const auto& [peer, state] : *peers_) {
    if (!state.position) silent.push_back(peer);
  }
  return silent;
}

Position Gate::floor() const {
  Position highest;
  if (!peers_) return highest;
  for (const auto& [peer, state] : *peers_) {
    highest = std::max(highest, state.position.value_or(Position{}));
  }
  return highest;
}

}  // namespace weir::office

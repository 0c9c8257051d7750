#include "office/replica/gate.h"

#include <algorithm>

namespace weir::office {
namespace {

constexpr Duration kProbeTimeout = 500ms;
constexpr size_t kEpochsComparedMax = 256;

}  // namespace

Probe::Reply Gate::answer_for(const OfficeStore& store) {
  const std::span<const Epoch> epochs = store.epochs();
  const std::span<const Epoch> last = epochs.last(std::min(epochs.size(), kEpochsComparedMax));
  return {store.position(),
          store.breaks().size(),
          store.lineage(),
          {last.begin(), last.end()},
          store.applied()};
}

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
    auto answered = [this, &state](Result<Probe::Reply> reply) {
      state.asking = false;
      // Any answer since the boot will do. A later one is lower only if the peer has lost its
      // disk, and then the earlier one might never be reached. A dissenter may come round.
      if (reply.ok() &&
          (!state.answer || reply->position < state.answer->position || dissents(state))) {
        state.answer = *std::move(reply);
      }
    };
    calls_.call(peer, Probe{chain}, kProbeTimeout, lifetime_.guard(std::move(answered)));
  }
}

bool Gate::dissents(const PeerState& peer) const {
  if (!peer.answer) return false;
  const Probe::Reply& theirs = *peer.answer;
  return theirs.lineage != 0 && theirs.era == store_.breaks().size() &&
         store_.contradicts(theirs.lineage, theirs.epochs, theirs.applied);
}

void Gate::advance() {
  if (open_ || !peers_) return;
  open_ = std::ranges::all_of(*peers_, [&](const auto& entry) {
    const PeerState& peer = entry.second;
    return peer.answer ? store_.position() >= peer.answer->position && !dissents(peer) : forced_;
  });
}

void Gate::force() {
  if (peers_ && silent_peers().empty() && dissenting_peers().empty()) open_ = true;
  forced_ = true;
  advance();
}

void Gate::close() {
  lifetime_.renew();
  peers_.reset();
  forced_ = false;
  open_ = false;
}

template <class Test>
std::vector<NodeName> Gate::peers_that(Test test) const {
  std::vector<NodeName> names;
  if (!peers_) return names;
  for (const auto& [peer, state] : *peers_) {
    if (test(state)) names.push_back(peer);
  }
  return names;
}

std::vector<NodeName> Gate::silent_peers() const {
  return peers_that([](const PeerState& peer) { return !peer.answer; });
}

std::vector<NodeName> Gate::dissenting_peers() const {
  return peers_that([this](const PeerState& peer) { return dissents(peer); });
}

}  // namespace weir::office

#include "office/replica/peer_repair.h"

#include <algorithm>

#include "base/log.h"
#include "store/lineage/history.h"

namespace weir::office {
namespace {

constexpr Duration kRetryAfter = 1s;
constexpr Duration kLately = 2s;
// Several reports. A pull would wait longer by itself, which is right only if no other peer can
// help.
constexpr Duration kSilenceMax = 1s;

}  // namespace

// A peer that is not open may have strayed onto another history, so the open ones come first.
std::vector<NodeName> PeerRepair::due_peers(const std::map<NodeName, Peer>& peers,
                                            Duration patience) const {
  const Duration now = runtime_.now();
  const auto usable = [&](const NodeName& peer) {
    const auto failed = failed_at_.find(peer);
    return failed == failed_at_.end() || now - failed->second >= kRetryAfter;
  };
  const bool open_one_helps = std::ranges::any_of(
      needs_, [&](const auto& need) { return peers.at(need.first).open && usable(need.first); });
  std::vector<NodeName> due;
  for (const auto& [peer, need] : needs_) {
    if (usable(peer) && now - need.since >= patience && (peers.at(peer).open || !open_one_helps)) {
      due.push_back(peer);
    }
  }
  return due;
}

void PeerRepair::tick(const std::map<NodeName, Peer>& peers, Duration patience) {
  const auto lacks_from = [&](const NodeName& peer) {
    return peers.contains(peer) && store_.lacks(peers.at(peer).holdings);
  };
  // Holdings are of one era, so only a pull tells what follows a gap before a break.
  const auto may_have_later_eras = [&](const NodeName& peer) {
    return peers.at(peer).holdings.era < peers.at(peer).holdings.breaks && !was_level_with(peer);
  };
  std::erase_if(contradicting_, [&](const NodeName& peer) { return !lacks_from(peer); });
  std::erase_if(needs_, [&](const auto& need) {
    return !peers.contains(need.first) ||
           (!store_.lacks(need.second.holdings) && !may_have_later_eras(need.first));
  });
  for (const auto& [name, peer] : peers) {
    if (lacks_from(name) || may_have_later_eras(name)) {
      needs_.try_emplace(name, Need{peer.holdings, runtime_.now()});
    } else {
      level_with_.insert(name);
    }
  }
  const std::vector<NodeName> due = due_peers(peers, patience);
  const auto answers = [&](const NodeName& peer) {
    return peers.contains(peer) && peers.at(peer).silent_for < kSilenceMax;
  };
  if (exchange_.pulling(store_.source())) {
    if (!answers(pulling_from_) && std::ranges::any_of(due, answers)) {
      exchange_.abandon(store_.source());
    }
    return;
  }
  if (due.empty()) return;
  const NodeName& peer = due[runtime_.random() % due.size()];
  std::vector<NodeName> helpers;
  for (const auto& [other, need] : needs_) {
    if (other != peer && answers(other)) helpers.push_back(other);
  }
  pull(peer, peers.at(peer).holdings, std::move(helpers));
}

bool PeerRepair::has_pulled_lately() const {
  return exchange_.pulling(store_.source()) || runtime_.now() < pulled_at_ + kLately;
}

void PeerRepair::pull(const NodeName& peer, const Holdings& holdings,
                      std::vector<NodeName> helpers) {
  auto pulled = [this, peer,
                 theirs = std::pair(holdings.era, holdings.applied)](const Status& status) {
    contradicting_.erase(peer);
    lacks_room_ = absl::IsResourceExhausted(status);
    // A pull leaves out what the replica is fetching by itself.
    if ((status.ok() || (lacks_room_ && !store_.earlier_gap())) &&
        store_.history().context().expected.empty()) {
      level_with_.insert(peer);
    }
    if (status.ok()) return static_cast<void>(needs_.erase(peer));
    failed_at_[peer] = runtime_.now();
    log::debug("copying {} from {}: {}", store_.source(), peer, message_of(status));
    const EraPosition own = store_.complete_through();
    if (absl::IsFailedPrecondition(status) && theirs > std::pair(own.era, own.position)) {
      contradicting_.insert(peer);
    }
  };
  pulling_from_ = peer;
  pulled_at_ = runtime_.now();
  exchange_.pull(store_.source(), peer, std::nullopt, lifetime_.guard(std::move(pulled)),
                 std::move(helpers));
}

}  // namespace weir::office

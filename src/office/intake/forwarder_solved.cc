// How the forwarder feeds a replica that has fallen behind: with the shards that this node's own
// replica has solved, in place of the packets as they came.
//
// Each shard then crosses the office once, with no spare parity and no repeat from a later turn. It
// also waits in the replica's files, so the queue holds only its name. Replicas that keep up still
// get the packets, since those that are unsolved would otherwise be lost with this node.
#include <algorithm>

#include "office/intake/forwarder.h"

namespace weir::office {
namespace {

// A replica lags once its packets would take this part of the queue's memory.
constexpr uint64_t kLaggingDivisor = 8;

}  // namespace

const Destination* Forwarder::own_replica(const Chain& chain) const {
  const std::vector<Destination>& up = chain.destinations.up;
  const auto own = std::ranges::find(up, environment_.transport.self(), &Destination::node);
  return own != up.end() && own->takes_sealed && own->holdings ? &*own : nullptr;
}

// For when memory is full.
void Forwarder::switch_laggards() {
  for (auto& [source, chain] : chains_) {
    const Destination* own = own_replica(chain);
    if (options_.own_replicas == nullptr || own == nullptr || !own->wants.solving) continue;
    const uint64_t lagging =
        std::max(options_.memory_bytes_max / kLaggingDivisor, 2 * queued_for(chain, *own));
    for (const Destination& peer : chain.destinations.up) {
      Feed& feed = chain.feeds[peer.node];
      if (&peer == own || feed.solved_from || queued_for(chain, peer) < lagging) continue;
      queue_solved(source, chain, true);
      feed.solved_from = {chain.queued_total, chain.solved_total};
      // What it has yet to take must not keep the others' packets out of memory.
      for (auto next = chain.parcels.lower_bound(feed.next); next != chain.parcels.end(); ++next) {
        if (next->second.place != Place::memory) continue;
        spill(source, next->first, std::make_shared<Outcome>(Outcome{.queued = [] {}}));
      }
    }
  }
}

void Forwarder::queue_solved(const std::string& source, Chain& chain, bool more) {
  const auto [origin, terms] = options_.own_replicas->take_solved(source, more);
  for (auto next = terms.begin(); next != terms.end();) {
    Waiting& waiting = begin_parcel(chain, {origin}, Place::own_replica);
    waiting.taken = true;
    for (const Destination& to : chain.destinations.up) {
      if (!chain.feeds[to.node].solved_from) waiting.settled.insert(to.node);
    }
    for (; next != terms.end() && waiting.bytes < kParcelBytes; ++next) {
      waiting.bytes += waiting.parcel.labels.emplace_back(PacketLabel{{*next}}).size_bytes();
    }
    chain.solved_total += waiting.bytes;
  }
}

void Forwarder::follow_own_replica(const std::string& source, Chain& chain) {
  if (!chain.feeds_solved()) return;
  locate(source, chain);
  queue_solved(source, chain, true);
  const Destination* own = own_replica(chain);
  // Until then it may hold unsolved packets that the peer never got.
  if (own != nullptr && (own->wants.solving || queued_for(chain, *own) > 0)) return;
  for (auto& [node, feed] : chain.feeds) {
    const bool is_up = std::ranges::count(chain.destinations.up, node, &Destination::node) > 0;
    if (own == nullptr || !is_up || queued_for(chain, {node}) == 0) feed.solved_from.reset();
  }
  if (!chain.feeds_solved()) queue_solved(source, chain, false);
}

bool Forwarder::Chain::feeds_solved() const {
  return std::ranges::any_of(feeds,
                             [](const auto& one) { return one.second.solved_from.has_value(); });
}

}  // namespace weir::office

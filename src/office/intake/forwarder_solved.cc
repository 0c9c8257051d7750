// How the forwarder feeds a replica that has fallen behind. It withholds new packets from it, and
// sends the shards that this node's own replica solves from them instead.
//
// A withheld packet gives at most one shard, and none if it was spare parity or a repeat. That
// shard waits in the own replica's files, so the queue holds only its name. The peer works out the
// rest as this node did: each shard follows from a packet that it got, or is sent to it.
//
// A replica that keeps up gets every packet, since unsolved ones would be lost with this node.
#include <algorithm>

#include "office/intake/forwarder.h"

namespace weir::office {
namespace {

constexpr Duration kLandingHeardWithin = 5 * Roster::kReportEvery;

}  // namespace

// Each busy chain has two peers, and one more share is left for the own replicas.
void Forwarder::measure_queues() {
  const auto is_busy = [](const auto& chain) { return !chain.second.parcels.empty(); };
  lagging_bytes_ = options_.memory_bytes_max / (2 * std::ranges::count_if(chains_, is_busy) + 2);
  for (auto& [source, chain] : chains_) {
    for (auto& [node, feed] : chain.feeds) {
      feed.queued_bytes = 0;
      for (auto next = chain.parcels.lower_bound(feed.next); next != chain.parcels.end(); ++next) {
        const Waiting& waiting = next->second;
        if (waiting.settled.contains(node) || waiting.in_flight.contains(node)) continue;
        if (feed.queued_bytes == 0) feed.queued_since = waiting.since;
        feed.queued_bytes += waiting.bytes;
      }
    }
  }
}

// If several nodes withheld packets, a restart would leave no replica with enough to solve them.
bool Forwarder::lands_here_alone(const std::string& source, Chain& chain) const {
  const auto lands_there = [&](const Destination& peer) {
    const NodeReport* report = roster_.report_of(peer.node);
    return peer.node != environment_.transport.self() && report != nullptr &&
           report->landing.contains(source);
  };
  const Duration now = environment_.runtime.now();
  if (now - std::exchange(chain.landed_at, now) > Roster::kDownAfter ||
      std::ranges::any_of(chain.destinations.up, lands_there)) {
    chain.alone_since = now;
  }
  return now - chain.alone_since >= kLandingHeardWithin;
}

void Forwarder::withhold_from_laggards(Chain& chain, uint64_t number, Waiting& waiting) const {
  if (!lands_here_alone(waiting.parcel.origin.source, chain)) return;
  const std::vector<Destination>& up = chain.destinations.up;
  const auto own = std::ranges::find(up, environment_.transport.self(), &Destination::node);
  if (options_.own_replicas == nullptr || own == up.end() || !own->takes_sealed || !own->holdings ||
      !own->wants.solving) {
    return;
  }
  const uint64_t own_bytes = chain.feeds[own->node].queued_bytes;
  for (const Destination& peer : up) {
    Feed& feed = chain.feeds[peer.node];
    // A peer should not wait for an own replica that is slower still.
    if (peer.node == own->node || feed.queued_bytes < std::max(lagging_bytes_, own_bytes)) continue;
    if (feed.tag == 0) feed.tag = uint64_t{1} << (chain.tags_given++ % 64);
    feed.withheld_through = number;
    waiting.tags |= feed.tag;
    waiting.settled.insert(peer.node);
    waiting.no_room[peer.node] = "it is too far behind";
  }
}

void Forwarder::queue_solved(const std::string& source, Chain& chain) {
  if (chain.tags_given == 0) return;
  auto [origin, shards] = options_.own_replicas->take_solved(source);
  std::ranges::stable_sort(shards, {}, &SolvedShard::tags);
  for (auto next = shards.begin(); next != shards.end();) {
    Waiting& waiting = begin_parcel(chain, {origin}, Place::own_replica);
    const uint64_t tags = next->tags;
    waiting.taken = true;
    for (const auto& [node, feed] : chain.feeds) {
      if ((feed.tag & tags) == 0) waiting.settled.insert(node);
    }
    for (; next != shards.end() && next->tags == tags && waiting.bytes < kParcelBytes; ++next) {
      waiting.bytes += waiting.parcel.labels.emplace_back(PacketLabel{{next->term}}).size_bytes();
    }
  }
}

}  // namespace weir::office

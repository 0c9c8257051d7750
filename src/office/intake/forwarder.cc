#include "office/intake/forwarder.h"

#include <algorithm>

namespace weir::office {
namespace {

// Unanswered bytes. A chain whose disk is slow holds no more than its share of a peer's.
constexpr uint64_t kPeerWindowBytes = 16 << 20;
constexpr uint64_t kChainWindowBytes = 4 << 20;
constexpr Duration kDeliveryTimeout = 5s;

}  // namespace

void Forwarder::send(const NodeName& peer, Parcel parcel, Callback<Status> done) {
  uint64_t bytes = 0;
  for (const Packet& packet : parcel.packets) bytes += packet.bytes->size();
  PeerQueue& queue = peers_[peer];
  ChainQueue& chain = queue.chains[parcel.source];
  chain.items.push_back({std::move(parcel), bytes, std::move(done)});
  chain.bytes += bytes;
  queue.bytes += bytes;
  pump(peer, queue);
  while (queue.bytes > kQueuedBytesMax) drop_from_longest(queue);
}

void Forwarder::drop_from_longest(PeerQueue& queue) {
  ChainQueue& chain = std::ranges::max_element(queue.chains, {}, [](const auto& entry) {
                        return entry.second.bytes;
                      })->second;
  Item item = std::move(chain.items.back());
  chain.items.pop_back();
  chain.bytes -= item.bytes;
  queue.bytes -= item.bytes;
  dropped_bytes_ += item.bytes;
  item.done(unavailable("a replica takes spans more slowly than they arrive"));
}

void Forwarder::pump(const NodeName& peer, PeerQueue& queue) {
  const auto is_ready = [](const auto& entry) {
    return !entry.second.items.empty() && entry.second.sent_bytes < kChainWindowBytes;
  };
  while (queue.sent_bytes < kPeerWindowBytes) {
    auto next =
        std::find_if(queue.chains.upper_bound(queue.last_served), queue.chains.end(), is_ready);
    if (next == queue.chains.end()) next = std::ranges::find_if(queue.chains, is_ready);
    if (next == queue.chains.end()) return;
    queue.last_served = next->first;

    ChainQueue& chain = next->second;
    Item item = std::move(chain.items.front());
    chain.items.pop_front();
    chain.bytes -= item.bytes;
    queue.bytes -= item.bytes;
    chain.sent_bytes += item.bytes;
    queue.sent_bytes += item.bytes;
    calls_.call(peer, BulkDelivery{std::move(item.parcel)}, kDeliveryTimeout,
                [this, peer, &queue, &chain, bytes = item.bytes,
                 done = std::move(item.done)](const Result<Done>& taken) mutable {
                  chain.sent_bytes -= bytes;
                  queue.sent_bytes -= bytes;
                  done(taken.status());
                  pump(peer, queue);
                });
  }
}

}  // namespace weir::office

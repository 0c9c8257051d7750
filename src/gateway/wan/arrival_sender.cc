#include "gateway/wan/arrival_sender.h"

namespace weir::gateway {
namespace {

// With a round trip of up to four ticks, no file waits for an earlier one's answer.
constexpr size_t kSharedRequestsMax = 4;
constexpr uint64_t kSharedRequestBytesMax = 4 << 20;
// A larger batch has a connection to itself. This takes half a second at 1 Mbit/s.
constexpr uint64_t kSmallBytesMax = 64 << 10;
// A WAN that cannot carry the live data must not fall ever further behind. The courier puts what
// is left out here, as sealed spans if those come first.
constexpr Duration kSpansWaitMax = 1s;
constexpr Duration kTimeout = 10s;

uint64_t size_of(const std::vector<Arrival>& arrivals) {
  uint64_t bytes = 0;
  for (const Arrival& arrival : arrivals) {
    bytes += arrival.head.size();
    for (const LiveSpan& span : arrival.spans) bytes += span.bytes.size();
  }
  return bytes;
}

// The numbers tell the office that the earlier file has crossed too. A pile's heads are not joined,
// since they may be of two histories.
bool can_stand_for(const std::vector<Arrival>& later, const std::vector<Arrival>& earlier) {
  return later.size() == 1 && earlier.size() == 1 && !later[0].waited && !earlier[0].waited &&
         later[0].passage.numbering != 0 &&
         later[0].passage.numbering == earlier[0].passage.numbering &&
         size_of(later) + size_of(earlier) <= kSmallBytesMax;
}

}  // namespace

LivePace& ArrivalSender::Chain::pace_of(const Batch& batch) {
  return batch.bytes > kSmallBytesMax ? large : small;
}

void ArrivalSender::send(std::vector<Arrival> arrivals) {
  const std::string source = arrivals.front().source;
  Chain& chain = chains_[source];
  if (chain.waiting.empty() || !can_stand_for(arrivals, chain.waiting.back().arrivals)) {
    chain.waiting.push_back({.source = source, .at = runtime_.now()});
  } else {
    std::vector<LiveSpan>& earlier = chain.waiting.back().arrivals[0].spans;
    std::ranges::move(earlier, std::inserter(arrivals[0].spans, arrivals[0].spans.begin()));
  }
  chain.waiting.back().bytes = size_of(arrivals);
  chain.waiting.back().arrivals = std::move(arrivals);
  release(chain);
}

void ArrivalSender::release(Chain& chain) {
  const Duration now = runtime_.now();
  for (Batch& batch : chain.waiting) {
    // One small batch is not what fills a WAN that is answering, and one request carries it all.
    const bool is_slight = chain.waiting.size() == 1 && batch.bytes <= kSmallBytesMax &&
                           now - answered_at_ < kSpansWaitMax;
    if (is_slight || now - batch.at < kSpansWaitMax) break;
    for (Arrival& arrival : batch.arrivals) arrival.spans.clear();
    batch.bytes = size_of(batch.arrivals);
  }
  for (; !chain.waiting.empty(); chain.waiting.pop_front()) {
    Batch& batch = chain.waiting.front();
    const std::optional<size_t> node = view_.node_of(batch.source);
    if (!node || now - batch.at >= kTimeout) continue;
    if (!chain.pace_of(batch).has_room(batch.bytes, view_.round_trip(), now)) return;
    chain.pace_of(batch).note_sent(batch.bytes);
    batch.at = now;
    if (batch.bytes > kSmallBytesMax) {
      std::vector<Batch> alone;
      alone.push_back(std::move(batch));
      request(*node, std::move(alone), [] {});
    } else {
      nodes_[*node].waiting.push_back(std::move(batch));
      send_shared(*node);
    }
  }
}

void ArrivalSender::send_shared(size_t node) {
  std::deque<Batch>& waiting = nodes_[node].waiting;
  if (waiting.empty() || nodes_[node].under_way >= kSharedRequestsMax) return;
  std::vector<Batch> batches;
  for (uint64_t bytes = 0; bytes < kSharedRequestBytesMax && !waiting.empty();
       waiting.pop_front()) {
    bytes += waiting.front().bytes;
    batches.push_back(std::move(waiting.front()));
  }
  ++nodes_[node].under_way;
  request(node, std::move(batches), [this, node] {
    --nodes_[node].under_way;
    send_shared(node);
  });
}

void ArrivalSender::request(size_t node, std::vector<Batch> batches, Task ended) {
  Hear hear;
  for (Batch& batch : batches) std::ranges::move(batch.arrivals, std::back_inserter(hear.arrivals));
  line_.ask(node, hear, kTimeout,
            [this, batches = std::move(batches),
             ended = std::move(ended)](const Result<Nothing>& heard) mutable {
              if (heard.ok()) answered_at_ = runtime_.now();
              for (const Batch& batch : batches) {
                Chain& chain = chains_.at(batch.source);
                chain.pace_of(batch).note_ended(batch.bytes, batch.at, heard.ok());
                release(chain);
              }
              ended();
            });
}

}  // namespace weir::gateway

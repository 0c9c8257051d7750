// Fetches the items of one listing from a peer, and hands them over in order. On the loop.
//
// Many chunks are on their way at once, across the items' edges, while earlier items are checked
// and synced. So the peer's disk, the network and this disk all work at the same time. The loop
// only passes each chunk on to a lane, which writes it to its final place.
#pragma once

#include <deque>

#include "base/environment.h"
#include "store/exchange/exchange_protocol.h"
#include "store/write/span_ingester.h"

namespace weir::storage::exchange {

// What all downloads from one peer share, since their chunks wait in one queue there.
struct PeerFlow {
  size_t downloads = 0;
  Duration heard_at = Duration::min();
  Duration answered_through = Duration::min();  // when the newest answered request was sent
  Duration latency{};                           // of the slowest recent answers
  // Since when nothing has come, once a download has failed for that. The path may be broken, or
  // only slow, so each download then asks for a single chunk, once.
  std::optional<Duration> silent_since;

  void hear_chunk(Duration now, bool is_awaited);
};

// A whole item: a file is in a draft, which its taker must publish or discard.
struct Fetched {
  std::optional<Draft> draft;
  std::string bytes;
};

class Download {
 public:
  struct Route {
    NodeName peer;
    std::string source;
    uint64_t era = 0;
    std::shared_ptr<SegmentFolder> folder;
  };
  struct Listener {
    // Asked just before an item is begun.
    std::function<bool(const Item&)> wants;
    // One at a time, each after the last has called back. Only a stub does not wait for stubs.
    std::function<void(const Item&, Fetched, Callback<Status>)> take;
    // Once, last thing; it may destroy the download. Success does not mean that all items came: the
    // peer may have replaced one, and then the rest are left for the next listing.
    Callback<Status> done;
  };

  Download(Environment environment, PeerFlow& flow, Route route, std::vector<Item> items,
           Listener listener);
  Download(const Download&) = delete;
  ~Download();

  void start() { tick(); }
  bool awaits(uint64_t id) const { return requests_.contains(id); }
  // These are for an id that it awaits. `message` is as on kChunkChannel.
  void take_chunk(uint64_t id, std::string message);
  void take_gone(uint64_t id);

 private:
  struct Begun {
    Item item;
    Lane lane;
    uint64_t asked_bytes = 0;
    uint64_t written_bytes = 0;
    std::shared_ptr<Fetched> fetched = std::make_shared<Fetched>();  // the lane's until whole
  };
  struct Asked {
    std::shared_ptr<Begun> begun;
    uint64_t offset = 0;
    Duration first_at{};
    Duration last_at{};
    std::vector<uint64_t> requests;  // the first is its key
  };
  // Each has its own id, so that an answer shows whether the repeat or the original came.
  struct Sent {
    uint64_t first_id = 0;
    Duration at{};
  };

  void tick();
  void advance();
  bool begin_item();
  void ask(Asked& asked);
  Asked forget(uint64_t first_id);
  void hand_over();
  void drop_last_begun();
  void finish(const Status& status);

  Environment environment_;
  PeerFlow& flow_;
  Route route_;
  Lane lane_;
  Listener listener_;
  std::deque<Item> listed_;
  std::deque<std::shared_ptr<Begun>> begun_;
  std::map<uint64_t, Asked> asked_;    // by the id of the first request
  std::map<uint64_t, Sent> requests_;  // for those chunks, by id
  Duration probed_at_ = Duration::min();
  size_t writing_ = 0;       // chunks
  size_t handing_over_ = 0;  // items
  bool hands_over_stubs_ = false;
  Lifetime lifetime_;
};

}  // namespace weir::storage::exchange

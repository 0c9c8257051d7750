// Fetches the items of one listing, and hands them over in order. On the loop.
//
// Several items are on their way at once, while earlier ones are checked and synced. So the peers'
// disks, the network and this disk all work at the same time. The transfer moves the bytes.
#pragma once

#include <deque>

#include "store/exchange/exchange_protocol.h"
#include "store/write/span_ingester.h"
#include "transfer/fetcher.h"

namespace weir::storage::exchange {

// A whole item: a file is in a draft, which its taker must publish or discard.
struct Fetched {
  std::optional<Draft> draft;
  std::string bytes;
};

class Download {
 public:
  struct Route {
    // The first has listed the items. The others are asked for those that have a fingerprint.
    std::vector<transfer::Holder> holders;
    std::string source;
    uint64_t era = 0;
    std::shared_ptr<SegmentFolder> folder;
    std::string group;
    transfer::Urgency urgency{};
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

  Download(Runtime& runtime, transfer::Fetcher& fetcher, Route route, std::vector<Item> items,
           Listener listener);
  Download(const Download&) = delete;
  ~Download();

  void start() { advance(); }
  void set_urgency(transfer::Urgency urgency);

 private:
  struct Begun;

  void advance();
  bool begin_item();
  void fetch(Begun& begun, std::shared_ptr<File> file);
  void fetched(Begun& begun, const Status& outcome);
  void hand_over();
  void drop_last_begun();
  void finish(const Status& status);

  Runtime& runtime_;
  transfer::Fetcher& fetcher_;
  Route route_;
  Listener listener_;
  std::deque<Item> listed_;
  std::deque<std::unique_ptr<Begun>> begun_;
  size_t handing_over_ = 0;  // items
  bool hands_over_stubs_ = false;
  Lifetime lifetime_;
};

}  // namespace weir::storage::exchange

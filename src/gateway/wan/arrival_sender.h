// Sends heads and their live spans to an office. Each chain has a pace of its own, so that one with
// more than the WAN carries holds up no other. Small ones of all chains share their requests.
// Lives on the loop.
#pragma once

#include "gateway/wan/live_pace.h"
#include "gateway/wan/office_view.h"

namespace weir::gateway {

class ArrivalSender {
 public:
  ArrivalSender(Runtime& runtime, Line& line, const OfficeView& view)
      : runtime_(runtime), line_(line), view_(view), nodes_(line.nodes().size()) {}

  // They are of one chain, and leave in one request. If they must wait long, only the heads do.
  void send(std::vector<Arrival> arrivals);

 private:
  struct Batch {
    std::string source;
    std::vector<Arrival> arrivals;
    uint64_t bytes = 0;
    Duration at{};  // when it came, and then when its chain's pace let it go
  };
  struct Chain {
    std::deque<Batch> waiting;
    // Two, so that heads go on while one large span takes long.
    LivePace small;
    LivePace large;

    LivePace& pace_of(const Batch& batch);
  };
  struct Node {
    std::deque<Batch> waiting;
    size_t under_way = 0;  // shared requests
  };

  void release(Chain& chain);
  void send_shared(size_t node);
  void request(size_t node, std::vector<Batch> batches, Task ended);

  Runtime& runtime_;
  Line& line_;
  const OfficeView& view_;
  std::map<std::string, Chain> chains_;
  std::vector<Node> nodes_;
  Duration answered_at_{};  // any request
};

}  // namespace weir::gateway

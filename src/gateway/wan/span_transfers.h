// Moves sealed spans between a gateway and an office, in pieces. Those that leave share the WAN in
// the order asked, and each goes on where an earlier try was cut off. Lives on the loop.
#pragma once

#include <list>

#include "base/environment.h"
#include "gateway/wan/flow_window.h"
#include "gateway/wan/messages.h"

namespace weir::gateway {

class SpanTransfers {
 public:
  struct Order {
    std::string source;
    SpanId span;
    std::string path;
    Callback<Status> done;
    size_t node = 0;
  };

  SpanTransfers(Environment environment, Line& line, const std::string& office)
      : environment_(environment), line_(line), lane_("wan-" + office, Priority::bulk) {}

  // It is done once the node has all of the file.
  void send(Order order);
  void fetch(Order order);

  FlowWindow& window() { return window_; }

 private:
  struct Transfer {
    Order order;
    std::shared_ptr<File> file;      // used on the lane alone
    std::optional<uint64_t> offset;  // of the next piece; empty until the node has said
    size_t pieces_under_way = 0;
  };
  using TransferPtr = std::shared_ptr<Transfer>;

  void advance();
  void send_piece(const TransferPtr& transfer, uint64_t bytes);
  void answered(const TransferPtr& transfer, const Result<Piece::Reply>& reply);
  void fetch_more(const TransferPtr& transfer);

  Environment environment_;
  Line& line_;
  Lane lane_;
  FlowWindow window_;
  std::deque<Order> waiting_;
  std::list<TransferPtr> sending_;
};

}  // namespace weir::gateway

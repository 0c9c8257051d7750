// Moves sealed spans between a gateway and an office, in pieces. The chains take turns on the WAN,
// and each sends in the order asked. A span goes on where an earlier try was cut off. Lives on the
// loop.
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

  // Learns how each transfer has ended, unless this machine's own disk has failed it.
  using Watcher = std::function<void(const std::string& source, size_t node, bool has_failed)>;

  SpanTransfers(Environment environment, Line& line, const std::string& office, Watcher watcher)
      : environment_(environment),
        line_(line),
        lane_("wan-" + office, Priority::bulk),
        watcher_(std::move(watcher)) {}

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
  struct Chain {
    std::deque<Order> waiting;
    std::list<TransferPtr> sending;
  };

  void advance();
  void begin_more(Chain& chain);
  TransferPtr next_to_send() const;
  void end(const TransferPtr& transfer, const Status& outcome);
  void give_up(const Order& like, const Status& why);
  void send_piece(const TransferPtr& transfer, uint64_t bytes);
  void answered(const TransferPtr& transfer, const Result<Piece::Reply>& reply);
  void fetch_more(const TransferPtr& transfer);

  Environment environment_;
  Line& line_;
  Lane lane_;
  Watcher watcher_;
  FlowWindow window_;
  std::map<std::string, Chain> chains_;  // those that have a span to send
  std::string last_served_;
};

}  // namespace weir::gateway

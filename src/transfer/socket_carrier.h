// Carries pieces over TCP. A piece has a connection and a yielding thread to itself while it is
// under way, so its bytes never pass the loop, and a piece that stalls holds up no other.
//
// A receiver usually dials its holder. A holder that cannot be dialled, as a gateway, calls in
// (call_in.h), and then answers the same requests over those connections.
#pragma once

#include <deque>

#include "net/http.h"
#include "net/socket.h"
#include "transfer/lender.h"

namespace weir::transfer {

// Blocks, and gives a connection that has been upgraded.
using Dial = std::function<Result<std::unique_ptr<Socket>>()>;

// For a route that upgrades a connection, to answer its requests from `lender`.
HttpResponse lend_over_connection(Runtime& runtime, const Lender& lender, std::string asker);

// It must outlive the runtime's tasks, and the server that brings its callers.
class SocketCarrier final : public Carrier {
 public:
  // Runs on the loop. It gives null for a holder that calls in.
  using Directory = std::function<Dial(const std::string& holder)>;

  SocketCarrier(Runtime& runtime, Directory directory)
      : runtime_(runtime), directory_(std::move(directory)) {}

  void carry(const std::string& holder, const PiecePtr& piece) override;
  // From any thread. For a route that upgrades a connection with which `holder` has called in.
  HttpResponse take_caller(std::string holder);
  // Closes each connection once it is idle. A server cannot stop before that.
  void close();

 private:
  struct Line {
    std::shared_ptr<Socket> socket;
    Duration idle_since{};
  };
  struct Lines {
    std::vector<Line> idle;  // the last was used last, so its TCP window is open
    std::deque<std::weak_ptr<Piece>> waiting;
  };

  void begin(const std::string& holder, const PiecePtr& piece, std::shared_ptr<Socket> socket,
             Dial dial);
  void put_back(const std::string& holder, std::shared_ptr<Socket> socket);
  void sweep_later();

  Runtime& runtime_;
  Directory directory_;
  std::map<std::string, Lines> lines_;
  uint64_t begun_ = 0;
  bool is_sweeping_ = false;
  bool is_closed_ = false;
};

}  // namespace weir::transfer

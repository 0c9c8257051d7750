// Carries the visits of a node's statements to the holders of their chains. Each holder has one
// courier, which takes all the visits that have come during its last exchange. So a busy node needs
// few messages and connections, and a holder that is silent delays only those that need it.
#pragma once

#include <deque>
#include <mutex>

#include "base/lane_pool.h"
#include "query/protocol.h"

namespace weir {

// Thread-safe.
class Couriers {
 public:
  // Blocks.
  using Exchange = std::function<Result<VisitsReply>(const std::string& url, VisitsRequest)>;
  // Runs on the courier's thread. It gets nothing if the holder has failed.
  using Done = Callback<std::optional<SurveyFinds>>;

  explicit Couriers(Exchange exchange) : exchange_(std::move(exchange)) {}

  void send(const std::string& url, Visit visit, Done done);
  // How long the exchange under way with that holder has taken.
  Duration busy_for(const std::string& url);

 private:
  struct Queue {
    std::deque<std::pair<Visit, Done>> waiting;
    std::optional<Duration> busy_since;
  };

  void carry(const std::string& url, Queue& queue);

  const Exchange exchange_;
  std::mutex mutex_;
  std::map<std::string, Queue> queues_;  // none is ever removed
  LanePool threads_;
};

}  // namespace weir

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
  static constexpr Duration kHangsAfter = 500ms;  // as long as another node may be silent

  // Blocks.
  using Exchange = std::function<Result<VisitsReply>(const std::string& url, VisitsRequest)>;
  // Runs on the carrier's thread. It gets nothing if the holder has failed.
  using Done = Callback<std::optional<SurveyFinds>>;

  explicit Couriers(Exchange exchange) : exchange_(std::move(exchange)) {}

  // Who makes the exchange if none is under way. The caller then blocks until it has ended.
  enum class Carrier : uint8_t { courier, caller };

  void send(const std::string& url, Visit visit, Carrier carrier, Done done);
  // How long the exchange under way with that holder has taken.
  Duration busy_for(const std::string& url);
  // Whether the last exchange with that holder has failed a moment ago, or the present one hangs.
  bool is_failing(const std::string& url);

 private:
  struct Queue {
    std::deque<std::pair<Visit, Done>> waiting;
    std::optional<Duration> busy_since;
    Duration failing_until = Duration::min();
  };

  using Lock = std::unique_lock<std::mutex>;

  void call_courier(const std::string& url, Queue& queue, Lock& lock);
  void carry_once(const std::string& url, Queue& queue, Lock& lock);

  const Exchange exchange_;
  std::mutex mutex_;
  std::map<std::string, Queue> queues_;  // none is ever removed
  LanePool threads_;
};

}  // namespace weir

// Gets each span to a majority of its chain's replicas.
//
// A live span is sent to all of them. A sealed one is offered to all, and each fetches it at its
// own pace, from this node or from a peer that has it by then. So the quickest two make the
// majority, and nobody has to choose them.
#pragma once

#include "office/door/stock.h"

namespace weir::office {

// A span whose proof has been checked.
struct Parcel {
  std::string source;
  SpanQuestion of;
  std::string live_bytes;
  std::string path;  // of a sealed one
  std::shared_ptr<const File> file;
  bool may_be_old = false;  // as in SpanOffer
};

// Lives on the loop, as long as its node. All that it is given must outlive it.
class Deliveries {
 public:
  using Done = Callback<Result<gateway::Need>>;

  Deliveries(Environment environment, DoorCalls& calls, const Directory& directory,
             const Roster& roster);

  // The source must be enrolled.
  void deliver(Parcel parcel, Done done);

  bool has_backlog(const std::string& source) const;
  // Whether spans have been under way without a pause for some time.
  bool is_busy(const std::string& source) const;
  // When a live span last fell short of a majority, for lack of answers from nodes that are up.
  Duration unanswered_at(const std::string& source) const;

 private:
  struct Delivery;
  using DeliveryPtr = std::shared_ptr<Delivery>;
  struct Chain {
    // Each is lent for as long as a replica has yet to answer its offer.
    std::multimap<SpanId, std::shared_ptr<const File>> lent;
    Duration backlog_at = Duration::min();
    Duration unanswered_at = Duration::min();
    Duration busy_since{};
    size_t under_way = 0;
  };

  Duration now() const { return environment_.runtime.now(); }
  void send_to(const NodeName& node, const DeliveryPtr& delivery, int attempt);
  void answered(const NodeName& node, const DeliveryPtr& delivery, const Result<Holding>& answer);
  void settle(Delivery& delivery);

  Environment environment_;
  DoorCalls& calls_;
  const Directory& directory_;
  const Roster& roster_;
  std::map<std::string, Chain> chains_;
};

}  // namespace weir::office

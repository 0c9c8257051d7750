// Gets each span to a majority of its chain's replicas.
//
// New data goes to all of them. A backlog goes to two, and the third copies it from those when the
// office has room. The door stays with its two until one fails, or the third is far faster: the
// third must first copy all that it has missed, so a change costs a slow office dearly.
#pragma once

#include "office/door/piece_sender.h"
#include "office/door/stock.h"

namespace weir::office {

// Lives on the loop, as long as its node. All that it is given must outlive it.
class Deliveries {
 public:
  using Done = Callback<Result<gateway::Need>>;

  Deliveries(Environment environment, Calls& pieces, const Directory& directory,
             const Roster& roster)
      : environment_(environment), pieces_(pieces), directory_(directory), roster_(roster) {}

  // The source must be enrolled, here and below.
  void deliver(Parcel parcel, Done done);
  void tick();

  // The replicas that get the chain's backlog.
  std::vector<NodeName> fed(const std::string& source) const;
  bool has_backlog(const std::string& source) const;
  // Whether spans have been under way without a pause for some time.
  bool is_busy(const std::string& source) const;
  // When a live span last fell short of a majority, for lack of answers from nodes that are up.
  Duration unanswered_at(const std::string& source) const;

 private:
  struct Delivery;
  using DeliveryPtr = std::shared_ptr<Delivery>;
  struct Chain {
    std::map<NodeName, Duration> failed_at;  // in this backlog
    std::map<NodeName, std::multiset<Range>> coming;
    Duration backlog_at = Duration::min();
    Duration unanswered_at = Duration::min();
    Duration busy_since{};
    size_t under_way = 0;
  };

  Duration now() const { return environment_.runtime.now(); }
  ChainPeers peers_of(const std::string& source) const;
  std::vector<NodeName> ranked_takers(const std::string& source) const;
  void send_to(const NodeName& node, const DeliveryPtr& delivery);
  void send_to_spare(const DeliveryPtr& delivery);
  void watch_second(const DeliveryPtr& delivery, Duration period);
  void tell_coming(const std::string& source, const NodeName& node);
  PieceSender& sender_to(const NodeName& node);
  void answered(const NodeName& node, const DeliveryPtr& delivery, const Result<Holding>& answer);
  void settle(Delivery& delivery);

  Environment environment_;
  Calls& pieces_;
  const Directory& directory_;
  const Roster& roster_;
  std::map<NodeName, PieceSender> senders_;
  std::map<std::string, Chain> chains_;
};

}  // namespace weir::office

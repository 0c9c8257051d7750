// All that a replica knows of the nodes that hold its chain. Its node tells it by messages, so it
// shares nothing that changes with the node or with another chain.
#pragma once

#include "office/cluster/directory.h"
#include "office/cluster/roster.h"

namespace weir::office {

class PeerProgress {
 public:
  // Its members are as in Roster. Times are by this node's clock.
  struct Holder {
    NodeName node;
    std::shared_ptr<const ReplicaReport> last;  // null if it has reported no copy
    bool is_up = false;
    bool is_stuck = false;
    bool is_heard_since_waking = false;
    Duration silent_for = Duration::max();
    Duration heard_at{};
    int64_t wall_ns = 0;      // its node's clock, at `heard_at`
    Duration last_made_at{};  // no earlier than it was
    Duration made_since{};    // and no later
  };
  using Message = std::vector<Holder>;

  static Message message_for(const std::string& source, const Placement& placement,
                             const Roster& roster, Duration now);

  // These are the replica's own, and outlive this.
  PeerProgress(const NodeName& self, const std::string& source, const Placement& placement)
      : self(self), source(source), placement(placement) {}

  void hear(Message message) { holders_ = std::move(message); }
  // Whether any holder has come up, gone down or has news in `message`.
  bool is_news(const Message& message) const;

  std::vector<NodeName> replicas() const { return without_self(placement.replicas); }
  // The same, and any node that is joining them.
  std::vector<NodeName> holders() const { return without_self(placement.holders()); }
  // For any other node, one that has never been heard.
  const Holder& of(const NodeName& node) const;
  // Null if that node is down, or has no copy.
  const ReplicaReport* report_of(const NodeName& node) const;
  bool is_open(const NodeName& node) const;
  Position furthest_open() const;
  // Whether each peer that is up is at ease (cluster/report_pace.h).
  bool are_at_ease() const;

  const NodeName& self;
  const std::string& source;
  const Placement& placement;

 private:
  std::vector<NodeName> without_self(std::vector<NodeName> nodes) const;

  Message holders_;
};

}  // namespace weir::office

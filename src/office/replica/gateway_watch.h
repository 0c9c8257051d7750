// What a chain's gateways say of themselves. None of it is signed, so it only explains and
// forecasts. No I/O.
#pragma once

#include "office/cluster/chain_report.h"
#include "office/door/messages.h"

namespace weir::office {

// What is on its way to a replica, by all the gateways that are being heard.
struct Supply {
  std::optional<Position> filling_after;  // as in gateway::Progress
  std::optional<uint64_t> missing_bytes;
  uint64_t taken_bytes = 0;
  uint64_t waiting_bytes = 0;
  uint64_t unfinished_bytes = 0;
  bool wan_is_slower = false;    // those bytes wait at a gateway, and not at the office's door
  bool feeds_others = false;     // a backlog is going to other replicas, and not to this one
  bool crosses_a_wan = false;    // all of those gateways are outside the office
  uint64_t wan_bytes_per_s = 0;  // the fastest of those that are known
};

class GatewayWatch {
 public:
  // `names` are those of an earlier run.
  GatewayWatch(NodeName self, const std::vector<std::string>& names, Duration now);

  void hear(const NodeName& door, GatewayNote note, Duration now);

  Supply supply(Duration now) const;
  // Of those that run outside the office.
  std::vector<GatewayReport> reports(Duration now) const;
  std::vector<Alarm> alarms(const std::string& source, Duration now) const;
  std::vector<std::string> names() const;

 private:
  struct Heard {
    GatewayNote note;
    Duration at{};
    Duration waiting_since{};
  };

  NodeName self_;
  // By the gateway's name, or for one inside an office node by that node's.
  std::map<std::pair<std::string, NodeName>, Heard> heard_;
  uint64_t taken_bytes_ = 0;
};

}  // namespace weir::office

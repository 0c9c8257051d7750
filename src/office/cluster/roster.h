// The other nodes, as far as their reports show them.
#pragma once

#include <map>

#include "office/cluster/report.h"

namespace weir::office {

class Roster {
 public:
  static constexpr Duration kReportEvery = 100ms;
  static constexpr Duration kDownAfter = 3s;

  explicit Roster(Duration now) : started_(now), now_(now) {}

  // Time in which this node did not run is nobody else's silence.
  void tick(Duration now);
  // Ignores a report that was overtaken.
  void record(const NodeName& node, NodeReport report);

  // The last report, unless the node is down.
  const NodeReport* report_of(const NodeName& node) const;
  const ReplicaReport* replica_on(const NodeName& node, const std::string& source) const;
  bool is_up(const NodeName& node) const { return report_of(node) != nullptr; }
  // Whether the node is up, and has on its disk the directory that it reports.
  bool keeps_directory(const NodeName& node) const {
    return is_up(node) && !report_of(node)->directory_unsaved;
  }
  // The first node that takes the source's files from its diode.
  std::optional<NodeName> landing_of(const std::string& source) const;
  // Of the source's packets, on any node, that wait for the replica on `node`.
  uint64_t queued_bytes(const std::string& source, const NodeName& node) const;
  Room room_of(const NodeName& node) const { return is_up(node) ? report_of(node)->room : Room{}; }
  bool is_open(const NodeName& node, const std::string& source) const;
  // Since this node started, if never heard.
  Duration silent_for(const NodeName& node) const;

 private:
  struct Entry {
    NodeReport report;
    Duration heard{};
  };

  const std::set<NodeName>& intakes_of(const std::string& source) const;

  Duration started_;
  Duration now_;
  std::map<NodeName, Entry> entries_;
  // By source, the few nodes that have ever had its files. A large office is not searched for them.
  std::map<std::string, std::set<NodeName>> intakes_;
};

}  // namespace weir::office

#include "office/status/point_alarms.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace weir::office {

std::vector<NodeName> down_among(const std::vector<NodeName>& nodes, const Roster& roster) {
  std::vector<NodeName> down;
  std::ranges::copy_if(nodes, std::back_inserter(down), [&](const NodeName& node) {
    return roster.silent_for(node) >= kAlarmAfter;
  });
  return down;
}

bool lacks_a_second(const Placement& placement, const Roster& roster) {
  const std::vector<NodeName> nodes = placement.counted();
  return nodes.size() - down_among(nodes, roster).size() < std::min<size_t>(2, nodes.size());
}

std::vector<std::string> read_failures(const std::string& source, const Placement& placement,
                                       const Roster& roster) {
  std::vector<std::string> reasons;
  for (const NodeName& node : placement.replicas) {
    const NodeReport* report = roster.report_of(node);
    if (roster.silent_for(node) >= kAlarmAfter) {
      reasons.push_back(node + " is down");
    } else if (report != nullptr && report->failing_reads.contains(source)) {
      reasons.push_back(fmt::format("on {}, {}", node, report->failing_reads.at(source)));
    } else {
      return {};
    }
  }
  return reasons;
}

std::optional<Alarm> point_alarm(const std::string& source, const Placement& placement,
                                 const Roster& roster) {
  const board::Chain* chain = roster.chain(source);
  const std::string way_out = fmt::format(
      "Failing that, `weir override {}` goes on with what the running replicas have. Queries may "
      "then lack rows that they once showed.",
      source);
  if (chain != nullptr && chain->standing == board::Standing::lost) {
    return Alarm{"chain_lost",
                 fmt::format("{} has shown rows up to position {}, and no replica has them all. "
                             "Its queries are refused",
                             source, chain->point.position),
                 "Put back a disk that has them, or have them sent again. " + way_out};
  }
  const std::vector<std::string> failures = read_failures(source, placement, roster);
  const std::vector<NodeName> down = down_among(placement.counted(), roster);
  if (!failures.empty() && chain != nullptr && chain->standing == board::Standing::inherited) {
    return Alarm{
        "chain_inherited",
        fmt::format("{} cannot be read until all its replicas have said what they have{}", source,
                    down.empty()
                        ? ""
                        : fmt::format(", and {} cannot be reached", fmt::join(down, " and "))),
        "Start each of them, and see the chain's other alarms. " + way_out};
  }
  if (!failures.empty()) {
    return Alarm{"chain_unreadable",
                 fmt::format("{} cannot be read: {}", source, fmt::join(failures, "; ")),
                 "Start a node that is down, or mend this node's network if it is up. Make room on "
                 "one that is stuck, and see the chain's other alarms. " +
                     way_out};
  }
  if (!lacks_a_second(placement, roster)) return std::nullopt;
  return Alarm{"chain_stalled",
               fmt::format("{} shows no new rows while {} cannot be reached", source,
                           fmt::join(down, " and ")),
               fmt::format("The office begins a new copy by itself, if a node has room. Otherwise "
                           "start one of them, or add a node. `weir override {}` goes on with a "
                           "single copy.",
                           source)};
}

}  // namespace weir::office

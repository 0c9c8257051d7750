#include "office/cluster/zones.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "board/keeper_choice.h"

namespace weir::office {
namespace {

std::string remedy_for(const Directory& directory, const SourceRecord& chain) {
  std::set<std::string> zones;
  for (const auto& [node, record] : directory.nodes) {
    if (!record.draining) zones.insert(zone_of(directory, node));
  }
  if (zones.size() < chain.placement.replicas.size())
    return fmt::format(
        "Three replicas need three zones, and the office has {}. Add a node in another, or correct "
        "node.zone.",
        zones.size());
  if (chain.pinned)
    return "Its setting `replicas` keeps it there. `weir node add` ends that, even for a node that "
           "the office has.";
  return "Start the nodes of the zone that it lacks, or make room there. A move also waits for "
         "catch-ups to end, and while its chain is halted or forked.";
}

}  // namespace

// A colon is in no name.
std::string zone_of(const Directory& directory, const NodeName& node) {
  const auto record = directory.nodes.find(node);
  const bool is_named = record != directory.nodes.end() && !record->second.zone.empty();
  return is_named ? record->second.zone : ':' + node;
}

std::map<std::string, std::vector<NodeName>> named_zones(const Directory& directory) {
  std::map<std::string, std::vector<NodeName>> zones;
  for (const NodeName& node : directory.members()) {
    if (const std::string& zone = directory.nodes.at(node).zone; !zone.empty())
      zones[zone].push_back(node);
  }
  return zones;
}

size_t crowding_of(const Directory& directory, const std::vector<NodeName>& nodes) {
  std::vector<std::string> zones;
  for (const NodeName& node : nodes) {
    if (std::string zone = zone_of(directory, node); std::ranges::count(zones, zone) == 0)
      zones.push_back(std::move(zone));
  }
  return nodes.size() - zones.size();
}

size_t crowding_after(const Directory& directory, const Placement& placement, const Move& move) {
  return crowding_of(directory, after_move(placement, move).replicas);
}

void ZoneWatch::adopt(const Directory& directory, Duration now) {
  std::vector<std::string> crowded;
  for (const auto& [source, record] : directory.sources) {
    const Placement& placement = record.placement;
    const size_t crowding = crowding_of(directory, placement.replicas);
    if (crowding == 0) continue;
    if (placement.move && crowding_after(directory, placement, *placement.move) < crowding)
      return chains_.alarm.reset();
    crowded.push_back(source);
  }
  if (crowded.empty()) return chains_.alarm.reset();
  const SourceRecord& first = directory.sources.at(crowded.front());
  chains_.set(
      Alarm{"zones_unmet",
            fmt::format(
                "{} has replicas in one zone, among {}, so losing that zone would stop it{}",
                crowded.front(), fmt::join(first.placement.replicas, ", "),
                crowded.size() > 1 ? fmt::format(". {} more chains are like it", crowded.size() - 1)
                                   : ""),
            remedy_for(directory, first)},
      now);
}

void ZoneWatch::follow(const board::Roster& roster, Duration now) {
  const std::set<std::string> fatal =
      board::survival_of(roster, [](const NodeName&) { return true; }).fatal_zones;
  if (fatal.empty() || roster.members.size() == 1) return keepers_.alarm.reset();
  keepers_.set(
      Alarm{"zones_unmet",
            fmt::format(
                "zone {} has half of the keepers {} or more, so losing it would stop the office",
                *fatal.begin(), fmt::join(roster.keepers.all(), ", ")),
            "Start the nodes of the zones that have fewer, add nodes there, or correct node.zone."},
      now);
}

void ZoneWatch::Unmet::set(std::optional<Alarm> next, Duration now) {
  if (!alarm) since = now;
  alarm = std::move(next);
}

std::optional<Alarm> ZoneWatch::alarm(Duration now) const {
  for (const Unmet* unmet : {&chains_, &keepers_}) {
    if (unmet->alarm && now - unmet->since >= kAlarmAfter) return unmet->alarm;
  }
  return std::nullopt;
}

}  // namespace weir::office

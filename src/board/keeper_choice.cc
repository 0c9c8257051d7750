#include "board/keeper_choice.h"

#include <algorithm>

namespace weir::board {
namespace {

size_t count_wanted(size_t members, size_t alive, size_t candidates) {
  if (members < kKeepersMax)
    return std::min(std::clamp(alive, members / 2 + 1, members), candidates);
  return alive > 4 && candidates >= kKeepersMax ? kKeepersMax : std::min<size_t>(4, candidates);
}

// How many of `nodes` may fail, whichever they are, before `holds` does. Empty if it fails now.
std::optional<size_t> margin(const Nodes& nodes, absl::FunctionRef<bool(const Nodes&)> holds) {
  if (!holds(nodes)) return std::nullopt;
  const std::vector<NodeName> list(nodes.begin(), nodes.end());
  size_t fewest = list.size();
  for (uint32_t failed = 1; failed < 1U << list.size(); ++failed) {
    Nodes left;
    for (size_t place = 0; place < list.size(); ++place) {
      if ((failed >> place & 1) == 0) left.insert(list[place]);
    }
    if (!holds(left)) fewest = std::min(fewest, list.size() - left.size());
  }
  return fewest - 1;
}

}  // namespace

Nodes choose_keepers(const Members& members, const Nodes& present,
                     absl::FunctionRef<Fitness(const NodeName&)> fitness) {
  struct Candidate {
    NodeName node;
    std::string zone;
    bool is_lost = false;
    bool is_leaving = false;
    bool is_new = false;
  };
  std::vector<Candidate> candidates;
  size_t staying = 0;
  for (const auto& [node, member] : members) {
    staying += member.is_leaving ? 0 : 1;
    const bool is_new = !present.contains(node);
    if (is_new && (member.is_leaving || fitness(node) != Fitness::fit)) continue;
    candidates.push_back(
        {node, member.zone, fitness(node) == Fitness::lost, member.is_leaving, is_new});
  }
  if (staying == 0) return present;
  const size_t alive = std::ranges::count(candidates, false, &Candidate::is_lost);
  const size_t wanted = count_wanted(staying, alive, candidates.size());

  Nodes chosen;
  std::map<std::string, size_t> in_zone;
  while (chosen.size() < wanted) {
    const auto next = std::ranges::min_element(candidates, {}, [&](const Candidate& one) {
      return std::tuple(one.is_lost, one.is_leaving, one.zone.empty() ? 0 : in_zone[one.zone],
                        one.is_new);
    });
    chosen.insert(next->node);
    ++in_zone[next->zone];
    candidates.erase(next);
  }
  // A change needs the new set too, so one that could not act would stop the office.
  const auto is_alive = [&](const NodeName& node) { return fitness(node) != Fitness::lost; };
  return is_majority({chosen}, is_alive) ? chosen : present;
}

Survival survival_of(const Roster& roster, Counts is_up) {
  Nodes up = roster.keepers.all();
  std::erase_if(up, [&](const NodeName& node) { return !is_up(node); });
  const auto go_on = [&](const Nodes& left) {
    return is_majority(roster.keepers, [&](const NodeName& node) { return left.contains(node); });
  };
  const auto resume = [&](const Nodes& left) {
    return is_quorum(roster.keepers, [&](const NodeName& node) {
      return left.contains(node) ? Voice::gated : Voice::none;
    });
  };
  Survival survival{margin(up, go_on).value_or(0), margin(up, resume)};
  std::map<std::string, Nodes> left_by_zone;
  for (const auto& [node, member] : roster.members) {
    if (!member.zone.empty()) left_by_zone.try_emplace(member.zone, up).first->second.erase(node);
  }
  for (const auto& [zone, left] : left_by_zone) {
    if (!go_on(left)) survival.fatal_zones.insert(zone);
  }
  return survival;
}

}  // namespace weir::board

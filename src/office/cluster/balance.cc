#include "office/cluster/balance.h"

#include <algorithm>
#include <cmath>
#include <deque>

#include "office/cluster/zones.h"

namespace weir::office {
namespace {

constexpr size_t kFedReplicas = 2;
// A chain moves only between nodes that differ by this many of its weight. At 1 it would gain
// nothing.
constexpr double kDifferenceMin = 1.5;
// Nodes that differ by less than this part of a node's share are even.
constexpr double kTolerance = 0.05;
// A chain goes to its landing node up to this part of that node's share, and stays up to all of it.
constexpr double kLandingShare = 0.99;

// How many chains of this weight a load is worth.
double in_units(Weight load, Weight unit) {
  return (load.disk * unit.disk + load.work * unit.work) /
         (unit.disk * unit.disk + unit.work * unit.work);
}

bool contains(const std::vector<NodeName>& nodes, const NodeName& node) {
  return std::ranges::count(nodes, node) > 0;
}

// With the landing node first. The intake counts round from there, so this changes nothing for it.
std::vector<NodeName> feeding_order(const SourceRecord& source) {
  const Placement& placement = source.placement;
  std::vector<NodeName> replicas =
      placement.move ? after_move(placement, *placement.move).replicas : placement.replicas;
  std::ranges::rotate(replicas, std::ranges::find(replicas, source.lands_on));
  return replicas;
}

// The replicas that could as well be elsewhere.
std::vector<NodeName> movable(const SourceRecord& source) {
  std::vector<NodeName> replicas = feeding_order(source);
  std::erase(replicas, source.lands_on);
  return replicas;
}

}  // namespace

Balance::Balance(const Directory& directory, std::vector<NodeName> nodes, Weights weights)
    : directory_(directory),
      nodes_(std::move(nodes)),
      weights_(std::move(weights)),
      share_(static_cast<double>(kReplicasPerChain * directory.sources.size()) /
             std::max<double>(nodes_.size(), 1)) {
  for (const auto& [name, record] : directory.nodes) loads_[name];
  for (const auto& [name, source] : directory.sources) count(source, weight_of(name), 1);
}

Weight Balance::weight_of(const std::string& name) const {
  const auto known = weights_.find(name);
  return known == weights_.end() ? Weight{} : known->second;
}

void Balance::count(const SourceRecord& source, Weight weight, int sign) {
  const auto add_to = [&](Weight& sum) {
    sum = {sum.disk + sign * weight.disk, sum.work + sign * weight.work};
  };
  const std::vector<NodeName> replicas = feeding_order(source);
  for (size_t index = 0; index < replicas.size(); ++index) {
    Load& load = loads_[replicas[index]];
    add_to(load.stored);
    if (index < kFedReplicas) load.received += sign * weight.work;
    for (const NodeName& other : replicas) load.shared[other] += sign;
  }
  if (contains(replicas, source.lands_on)) {
    add_to(loads_[source.lands_on].landed);
  } else if (!source.lands_on.empty()) {
    loads_[source.lands_on].received += sign * weight.work;
  }
}

void Balance::place(SourceRecord& source, std::vector<NodeName> replicas) {
  count(source, {}, -1);
  source.placement.replicas = std::move(replicas);
  count(source, {}, 1);
}

// Many diodes may deliver to one node. Its disk is no larger for that.
bool Balance::has_room_to_land(const NodeName& node, Weight weight) const {
  return contains(nodes_, node) && in_units(loads_.at(node).landed, weight) <
                                       kLandingShare * in_units({share_, share_}, weight);
}

std::optional<NodeName> Balance::best_for(const SourceRecord& source, Weight weight,
                                          const std::vector<NodeName>& staying,
                                          const Usable& usable) const {
  std::vector<std::string> zones;
  zones.reserve(staying.size());
  for (const NodeName& node : staying) zones.push_back(zone_of(directory_, node));
  const auto rank = [&](const NodeName& node) {
    const Load& load = loads_.at(node);
    const bool lands = node == source.lands_on && has_room_to_land(node, weight);
    // Two nodes that are down stop every chain that they share.
    int shared = 0;
    for (const NodeName& replica : staying) {
      const auto chains = load.shared.find(replica);
      if (chains != load.shared.end()) shared += chains->second * chains->second;
    }
    // Among equals, the next by name, counting round from the landing node.
    return std::tuple(std::ranges::count(zones, zone_of(directory_, node)), !lands,
                      std::round(in_units(load.stored, weight)), shared,
                      std::round(load.received / weight.work), node < source.lands_on);
  };
  std::optional<NodeName> best;
  decltype(rank({})) best_rank;
  for (const NodeName& node : nodes_) {
    if (source.placement.is_replica(node)) continue;
    const auto its_rank = rank(node);
    if ((best && its_rank >= best_rank) || !usable(node)) continue;
    best = node;
    best_rank = its_rank;
  }
  return best;
}

std::optional<NodeName> Balance::destination(const std::string& name,
                                             const std::vector<NodeName>& staying,
                                             const Usable& usable) const {
  return best_for(directory_.sources.at(name), weight_of(name), staying, usable);
}

std::optional<Move> Balance::move_off(const std::string& name, const NodeName& leaving,
                                      const Usable& usable, size_t zones_gained) const {
  const Placement& placement = directory_.sources.at(name).placement;
  std::vector<NodeName> staying = placement.replicas;
  std::erase(staying, leaving);
  const std::optional<NodeName> joining = destination(name, staying, usable);
  if (!joining) return std::nullopt;
  const Move move{*joining, leaving};
  const bool suits = crowding_after(directory_, placement, move) + zones_gained <=
                     crowding_of(directory_, placement.replicas);
  return suits ? std::optional(move) : std::nullopt;
}

std::vector<NodeName> Balance::fullest_first(std::vector<NodeName> nodes, Weight weight) const {
  std::ranges::stable_sort(nodes, std::greater(), [&](const NodeName& node) {
    return in_units(loads_.at(node).stored, weight);
  });
  return nodes;
}

std::vector<NodeName> Balance::fill(const SourceRecord& source) const {
  SourceRecord filled = source;
  while (filled.placement.replicas.size() < kReplicasPerChain) {
    const std::optional<NodeName> node =
        best_for(filled, {}, filled.placement.replicas, [](const NodeName&) { return true; });
    if (!node) break;
    filled.placement.replicas.push_back(*node);
  }
  return filled.placement.replicas;
}

bool Balance::receives_more(const NodeName& busy, const NodeName& other, double work) const {
  return loads_.at(busy).received - loads_.at(other).received >=
         std::max(kDifferenceMin * work, kTolerance * share_);
}

// A chain can pass a stream from a replica that is fed to its third. This finds the shortest row
// of such chains that ends at a node which receives clearly less.
Balance::Orders Balance::relieve(const NodeName& busy, const Filter& may_change) const {
  struct Row {
    Orders orders;
    double passed = 0;  // the stream that its last node gains
    double growth = 0;  // of the squares of what the nodes before that one receive
  };
  std::map<NodeName, Row> reached{{busy, {}}};
  for (std::deque<NodeName> queue{busy}; !queue.empty(); queue.pop_front()) {
    const NodeName& node = queue.front();
    const Row& row = reached.at(node);
    const auto growth_if_it_passes = [&](double stream) {
      const double change = row.passed - stream;
      return row.growth + change * (2 * loads_.at(node).received + change);
    };
    if (receives_more(busy, node, row.passed) && growth_if_it_passes(0) <= -row.passed * row.passed)
      return row.orders;
    for (const auto& [name, source] : directory_.sources) {
      if (!source.placement.is_replica(node) || node == source.lands_on) continue;
      std::vector<NodeName> order = feeding_order(source);
      const NodeName third = order.back();
      if (order.size() <= kFedReplicas || reached.contains(third) || !may_change(name)) continue;
      std::iter_swap(std::ranges::find(order, node), order.end() - 1);
      const double stream = weight_of(name).work;
      (reached[third] = {row.orders, stream, growth_if_it_passes(stream)}).orders[name] = order;
      queue.push_back(third);
    }
  }
  return {};
}

Balance::Orders Balance::reordering(const Filter& may_change) const {
  const auto idlest = std::ranges::min_element(
      nodes_, {}, [this](const NodeName& node) { return loads_.at(node).received; });
  double lightest = 1;
  for (const auto& [name, weight] : weights_) lightest = std::min(lightest, weight.work);
  for (const NodeName& node : nodes_) {
    if (!receives_more(node, *idlest, lightest)) continue;
    if (Orders orders = relieve(node, may_change); !orders.empty()) return orders;
  }
  return {};
}

std::optional<Move> Balance::move_for_zones(const std::string& name) const {
  const SourceRecord& source = directory_.sources.at(name);
  if (crowding_of(directory_, source.placement.replicas) == 0) return std::nullopt;
  for (const NodeName& leaving : fullest_first(movable(source), weight_of(name))) {
    if (std::optional<Move> move = move_off(name, leaving, [](const NodeName&) { return true; }, 1))
      return move;
  }
  return std::nullopt;
}

std::optional<Move> Balance::move_to_landing(const std::string& name) const {
  const SourceRecord& source = directory_.sources.at(name);
  const Weight weight = weight_of(name);
  if (source.placement.is_replica(source.lands_on) || !has_room_to_land(source.lands_on, weight)) {
    return std::nullopt;
  }
  const auto is_landing = [&](const NodeName& node) { return node == source.lands_on; };
  for (const NodeName& leaving : fullest_first(movable(source), weight)) {
    if (std::optional<Move> move = move_off(name, leaving, is_landing)) return move;
  }
  return std::nullopt;
}

std::optional<Move> Balance::move_to_lighter(const std::string& name, const Usable& usable) const {
  const SourceRecord& source = directory_.sources.at(name);
  const Weight weight = weight_of(name);
  const double share = in_units({share_, share_}, weight);
  const auto stored = [&](const NodeName& node) {
    return in_units(loads_.at(node).stored, weight);
  };
  std::vector<NodeName> replicas = feeding_order(source);
  if (loads_.contains(source.lands_on) &&
      in_units(loads_.at(source.lands_on).landed, weight) - 1 < share) {
    std::erase(replicas, source.lands_on);
  }
  const double idlest = nodes_.empty() ? 0 : stored(std::ranges::min(nodes_, {}, stored));
  // The fullest may be unable to leave its zone.
  for (const NodeName& leaving : fullest_first(replicas, weight)) {
    const double stored_max = stored(leaving) - std::max(kDifferenceMin, kTolerance * share);
    if (idlest > stored_max) break;
    const auto is_lighter = [&](const NodeName& node) {
      return stored(node) <= stored_max && usable(node);
    };
    if (std::optional<Move> move = move_off(name, leaving, is_lighter)) return move;
  }
  return std::nullopt;
}

std::optional<Move> Balance::move_back(const std::string& name) const {
  const NodeName& lost = directory_.sources.at(name).placement.lost;
  if (lost.empty()) return std::nullopt;
  return move_to_lighter(name, [&](const NodeName& node) { return node == lost; });
}

std::optional<Move> Balance::move_for_disk(const std::string& name) const {
  return move_to_lighter(name, [](const NodeName&) { return true; });
}

// For when no reordering helps. It never makes the disks less even.
std::optional<Move> Balance::move_for_network(const std::string& name) const {
  const SourceRecord& source = directory_.sources.at(name);
  const Weight weight = weight_of(name);
  const auto stored = [&](const NodeName& node) {
    return in_units(loads_.at(node).stored, weight);
  };
  const std::vector<NodeName> order = feeding_order(source);
  for (const NodeName& leaving : movable(source)) {
    if (leaving == order.back()) continue;
    std::optional<Move> move = move_off(name, leaving, [&](const NodeName& node) {
      return node != source.lands_on && stored(node) + 1 <= stored(leaving) &&
             receives_more(leaving, node, weight.work);
    });
    if (move) return move;
  }
  return std::nullopt;
}

void place_all(Directory& directory) {
  Balance balance(directory, directory.members());
  // The landing nodes first, so that the other replicas can make up for them.
  for (auto& [name, source] : directory.sources) {
    if (source.pinned || source.lands_on.empty()) continue;
    if (balance.fill(source).front() == source.lands_on) balance.place(source, {source.lands_on});
  }
  for (auto& [name, source] : directory.sources) balance.place(source, balance.fill(source));
  const auto improve = [&] {
    const Balance::Orders orders = balance.reordering(
        [&](const std::string& source) { return !directory.sources.at(source).pinned; });
    for (const auto& [name, order] : orders) balance.place(directory.sources.at(name), order);
    if (!orders.empty()) return true;
    for (const auto step : {&Balance::move_for_disk, &Balance::move_for_network}) {
      for (auto& [name, source] : directory.sources) {
        const std::optional<Move> move = source.pinned ? std::nullopt : (balance.*step)(name);
        if (!move) continue;
        balance.place(source, after_move(source.placement, *move).replicas);
        return true;
      }
    }
    return false;
  };
  while (improve()) {
  }
}

}  // namespace weir::office

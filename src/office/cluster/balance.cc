#include "office/cluster/balance.h"

#include <algorithm>
#include <deque>

namespace weir::office {
namespace {

constexpr size_t kFedReplicas = 2;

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

Balance::Balance(const Directory& directory, std::vector<NodeName> nodes)
    : directory_(directory), nodes_(std::move(nodes)) {
  for (const auto& [name, record] : directory.nodes) loads_[name];
  for (const auto& [name, source] : directory.sources) {
    const std::vector<NodeName> replicas = feeding_order(source);
    for (size_t index = 0; index < replicas.size(); ++index) {
      ++loads_[replicas[index]].stored;
      if (index < kFedReplicas) ++loads_[replicas[index]].received;
    }
    if (source.lands_on.empty()) continue;
    Load& landing = loads_[source.lands_on];
    ++(contains(replicas, source.lands_on) ? landing.landed : landing.received);
  }
  const size_t count = std::max<size_t>(nodes_.size(), 1);
  share_ = (kReplicasPerChain * directory.sources.size() + count - 1) / count;
}

// Many diodes may deliver to one node. Its disk is no larger for that.
bool Balance::has_room_to_land(const NodeName& node) const {
  return contains(nodes_, node) && loads_.at(node).landed < std::max<size_t>(share_, 1);
}

std::optional<NodeName> Balance::destination(
    const SourceRecord& source, const std::function<bool(const NodeName&)>& usable) const {
  const auto rank = [&](const NodeName& node) {
    const bool lands = node == source.lands_on && has_room_to_land(node);
    // Among equals, the next by name, counting round from the landing node.
    return std::tuple(!lands, loads_.at(node).stored, loads_.at(node).received,
                      node < source.lands_on);
  };
  std::optional<NodeName> best;
  for (const NodeName& node : nodes_) {
    if (source.placement.is_replica(node) || (best && rank(node) >= rank(*best))) continue;
    if (usable(node)) best = node;
  }
  return best;
}

std::vector<NodeName> Balance::fill(const SourceRecord& source) const {
  SourceRecord filled = source;
  while (filled.placement.replicas.size() < kReplicasPerChain) {
    const std::optional<NodeName> node = destination(filled, [](const NodeName&) { return true; });
    if (!node) break;
    filled.placement.replicas.push_back(*node);
  }
  return filled.placement.replicas;
}

// A chain can pass a stream from a replica that is fed to its third. This finds the shortest row
// of such chains that ends at a node with at least two streams fewer.
Balance::Orders Balance::relieve(const NodeName& busy, const Filter& may_change) const {
  std::map<NodeName, Orders> reached{{busy, {}}};
  for (std::deque<NodeName> queue{busy}; !queue.empty(); queue.pop_front()) {
    const NodeName& node = queue.front();
    if (loads_.at(node).received + 2 <= loads_.at(busy).received) return reached.at(node);
    for (const auto& [name, source] : directory_.sources) {
      if (!source.placement.is_replica(node) || node == source.lands_on) continue;
      std::vector<NodeName> order = feeding_order(source);
      const NodeName third = order.back();
      if (order.size() <= kFedReplicas || reached.contains(third) || !may_change(name)) continue;
      std::iter_swap(std::ranges::find(order, node), order.end() - 1);
      (reached[third] = reached.at(node))[name] = order;
      queue.push_back(third);
    }
  }
  return {};
}

Balance::Orders Balance::reordering(const Filter& may_change) const {
  size_t least = SIZE_MAX;
  for (const NodeName& node : nodes_) least = std::min(least, loads_.at(node).received);
  for (const NodeName& node : nodes_) {
    if (loads_.at(node).received < least + 2) continue;
    if (Orders orders = relieve(node, may_change); !orders.empty()) return orders;
  }
  return {};
}

std::optional<Move> Balance::move_to_landing(const SourceRecord& source) const {
  if (source.placement.is_replica(source.lands_on) || !has_room_to_land(source.lands_on)) {
    return std::nullopt;
  }
  return Move{source.lands_on, std::ranges::max(movable(source), {}, [&](const NodeName& node) {
                return loads_.at(node).stored;
              })};
}

std::optional<Move> Balance::move_for_disk(const SourceRecord& source) const {
  const auto stored = [&](const NodeName& node) { return loads_.at(node).stored; };
  std::vector<NodeName> replicas = feeding_order(source);
  if (loads_.contains(source.lands_on) && loads_.at(source.lands_on).landed <= share_) {
    std::erase(replicas, source.lands_on);
  }
  if (replicas.empty()) return std::nullopt;
  const NodeName fullest = std::ranges::max(replicas, {}, stored);
  const std::optional<NodeName> joining = destination(
      source, [&](const NodeName& node) { return stored(node) + 2 <= stored(fullest); });
  return joining ? std::optional(Move{*joining, fullest}) : std::nullopt;
}

// For when no reordering helps. It never makes the disks less even.
std::optional<Move> Balance::move_for_network(const SourceRecord& source) const {
  const std::vector<NodeName> order = feeding_order(source);
  for (const NodeName& leaving : movable(source)) {
    if (leaving == order.back()) continue;
    const Load& busy = loads_.at(leaving);
    const std::optional<NodeName> joining = destination(source, [&](const NodeName& node) {
      const Load& load = loads_.at(node);
      return node != source.lands_on && load.stored < busy.stored &&
             load.received + 2 <= busy.received;
    });
    if (joining) return Move{*joining, leaving};
  }
  return std::nullopt;
}

void place_all(Directory& directory) {
  const std::vector<NodeName> nodes = directory.members();
  // The landing nodes first, so that the other replicas can make up for them.
  for (auto& [name, source] : directory.sources) {
    if (source.pinned || source.lands_on.empty()) continue;
    if (Balance(directory, nodes).fill(source).front() != source.lands_on) continue;
    source.placement.replicas = {source.lands_on};
  }
  for (auto& [name, source] : directory.sources) {
    source.placement.replicas = Balance(directory, nodes).fill(source);
  }
  const auto improve = [&] {
    const Balance balance(directory, nodes);
    const Balance::Orders orders = balance.reordering(
        [&](const std::string& source) { return !directory.sources.at(source).pinned; });
    for (const auto& [name, order] : orders) directory.sources.at(name).placement.replicas = order;
    if (!orders.empty()) return true;
    for (const auto step : {&Balance::move_for_disk, &Balance::move_for_network}) {
      for (auto& [name, source] : directory.sources) {
        const std::optional<Move> move = source.pinned ? std::nullopt : (balance.*step)(source);
        if (!move) continue;
        source.placement = after_move(source.placement, *move);
        return true;
      }
    }
    return false;
  };
  while (improve()) {
  }
}

}  // namespace weir::office

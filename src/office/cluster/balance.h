// Where replicas belong, so that each node stores and receives an equal share.
//
// A diode delivers to one node. In a catch-up that node feeds the first two of the chain's
// replicas, and the third copies later. So the node that a chain lands on should be its first
// replica, which saves a copy. With 14 chains on six nodes, each then stores seven, and receives
// four or five: from a diode, or as the second replica.
#pragma once

#include <functional>

#include "office/cluster/directory.h"

namespace weir::office {

// The load on each node, as it will be once the moves that have begun are complete.
class Balance {
 public:
  struct Load {
    size_t stored = 0;    // chains
    size_t received = 0;  // the streams that come in during a catch-up of all chains
    size_t landed = 0;    // chains that it holds and takes from their diode
  };
  using Orders = std::map<std::string, std::vector<NodeName>>;  // replicas, by source
  using Filter = std::function<bool(const std::string& source)>;

  // Only `nodes` may be given chains. `directory` must outlive this, unchanged.
  Balance(const Directory& directory, std::vector<NodeName> nodes);

  const std::map<NodeName, Load>& loads() const { return loads_; }

  // The three replicas of a chain that has fewer so far, or as many as there are nodes.
  std::vector<NodeName> fill(const SourceRecord& source) const;
  // The best node to join the chain, of those that are `usable`.
  std::optional<NodeName> destination(const SourceRecord& source,
                                      const std::function<bool(const NodeName&)>& usable) const;

  // The steps towards an even load, in the order to try them. A reordering moves no data.
  Orders reordering(const Filter& may_change) const;
  std::optional<Move> move_to_landing(const SourceRecord& source) const;
  std::optional<Move> move_for_disk(const SourceRecord& source) const;
  std::optional<Move> move_for_network(const SourceRecord& source) const;

 private:
  bool has_room_to_land(const NodeName& node) const;
  Orders relieve(const NodeName& busy, const Filter& may_change) const;

  const Directory& directory_;
  std::vector<NodeName> nodes_;
  std::map<NodeName, Load> loads_;
  size_t share_ = 0;  // of chains for each node, rounded up
};

// Gives replicas to each source that has none, and evens the load. For an office without data.
void place_all(Directory& directory);

}  // namespace weir::office

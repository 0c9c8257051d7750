// Where replicas belong, so that each node stores and receives an equal share.
//
// A diode delivers to one node. In a catch-up that node feeds the first two of the chain's
// replicas, and the third copies later. So the node that a chain lands on should be its first
// replica, which saves a copy. With 14 chains on six nodes, each then stores seven, and receives
// four or five: from a diode, or as the second replica.
//
// Zones come before all that. A node that must be replaced is replaced in a zone that the chain
// lacks, if there is one, and no other move puts more of a chain's replicas into one zone.
//
// Chains count by their weights. Each step lowers the sum of the squares of the nodes' loads, and
// by a margin, so the steps come to an end and a weight that wavers moves nothing back.
#pragma once

#include <functional>

#include "office/cluster/weights.h"

namespace weir::office {

// The load on each node, as it will be once the moves that have begun are complete.
class Balance {
 public:
  using Orders = std::map<std::string, std::vector<NodeName>>;  // replicas, by source
  using Filter = std::function<bool(const std::string& source)>;

  using Usable = std::function<bool(const NodeName&)>;

  // Only `nodes` may be given chains. `directory` must outlive this, and change only by `place`.
  Balance(const Directory& directory, std::vector<NodeName> nodes, Weights weights = {});

  // The three replicas of a new chain that has fewer so far, or as many as there are nodes.
  std::vector<NodeName> fill(const SourceRecord& source) const;
  // The best node to join the chain, of those that are `usable`. `staying` will be its peers.
  std::optional<NodeName> destination(const std::string& name, const std::vector<NodeName>& staying,
                                      const Usable& usable) const;
  // Gives the directory's record of a new chain other replicas.
  void place(SourceRecord& source, std::vector<NodeName> replicas);

  // The steps towards an even load, in the order to try them. A reordering moves no data.
  Orders reordering(const Filter& may_change) const;
  std::optional<Move> move_for_zones(const std::string& name) const;
  std::optional<Move> move_to_landing(const std::string& name) const;
  std::optional<Move> move_back(const std::string& name) const;  // to the node with an old copy
  std::optional<Move> move_for_disk(const std::string& name) const;
  std::optional<Move> move_for_network(const std::string& name) const;

 private:
  struct Load {
    Weight stored{0, 0};
    Weight landed{0, 0};             // of the chains that it holds and takes from their diode
    double received = 0;             // the streams that come in during a catch-up of all chains
    std::map<NodeName, int> shared;  // how many chains it holds together with each other node
  };

  Weight weight_of(const std::string& name) const;
  void count(const SourceRecord& source, Weight weight, int sign);
  std::optional<NodeName> best_for(const SourceRecord& source, Weight weight,
                                   const std::vector<NodeName>& staying,
                                   const Usable& usable) const;
  // To the best `usable` node that leaves the chain in as many zones, or in `zones_gained` more.
  std::optional<Move> move_off(const std::string& name, const NodeName& leaving,
                               const Usable& usable, size_t zones_gained = 0) const;
  std::vector<NodeName> fullest_first(std::vector<NodeName> nodes, Weight weight) const;
  bool has_room_to_land(const NodeName& node, Weight weight) const;
  std::optional<Move> move_to_lighter(const std::string& name, const Usable& usable) const;
  bool receives_more(const NodeName& busy, const NodeName& other, double work) const;
  Orders relieve(const NodeName& busy, const Filter& may_change) const;

  const Directory& directory_;
  std::vector<NodeName> nodes_;
  Weights weights_;
  std::map<NodeName, Load> loads_;
  double share_ = 0;  // of average chains for each node
};

// Gives replicas to each source that has none, and evens the load. For an office without data.
void place_all(Directory& directory);

}  // namespace weir::office

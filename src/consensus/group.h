#pragma once

#include <algorithm>
#include <vector>

#include "consensus/entry.h"

namespace weir::raft {

// Who is in a log's group, as one node sees it.
struct Group {
  NodeName self;
  std::vector<NodeName> voters;  // sorted

  bool is_voter(const NodeName& name) const { return std::ranges::binary_search(voters, name); }
  uint8_t index_of(const NodeName& voter) const {
    return static_cast<uint8_t>(std::ranges::find(voters, voter) - voters.begin());
  }
  // Whether this voter's vote and disk count towards a quorum.
  bool decides(const NodeName& name, Membership membership) const {
    return membership.stage == Stage::all || membership.out != index_of(name);
  }
  // The same under every membership, so that any two quorums share a node.
  size_t quorum() const { return voters.size() / 2 + 1; }

  std::vector<NodeName> other_voters() const {
    std::vector<NodeName> others = voters;
    std::erase(others, self);
    return others;
  }
};

}  // namespace weir::raft

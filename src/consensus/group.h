#pragma once

#include <algorithm>
#include <vector>

#include "consensus/entry.h"

namespace weir::raft {

// Who is in a log's group, as one node sees it.
struct Group {
  NodeName self;
  std::vector<NodeName> voters;  // sorted
  NodeName log_node;             // a fourth, which has no application's state; may be empty

  bool is_log_node() const { return self == log_node; }
  bool is_member(const NodeName& name) const {
    return is_voter(name) || (!log_node.empty() && name == log_node);
  }
  bool is_voter(const NodeName& name) const { return std::ranges::binary_search(voters, name); }
  uint8_t index_of(const NodeName& voter) const {
    return static_cast<uint8_t>(std::ranges::find(voters, voter) - voters.begin());
  }
  // Whether this voter's vote and disk count towards a quorum.
  bool decides(const NodeName& name, Membership membership) const {
    if (!is_voter(name)) return membership.is_wide();
    return !membership.has_one_out() || membership.out != index_of(name);
  }
  // Every quorum has most of the voters, so any two share a node.
  size_t quorum(Membership membership) const {
    return membership.is_wide() ? 3 : voters.size() / 2 + 1;
  }

  std::vector<NodeName> other_voters() const {
    std::vector<NodeName> others = voters;
    std::erase(others, self);
    return others;
  }
  std::vector<NodeName> peers() const {
    std::vector<NodeName> others = other_voters();
    if (!log_node.empty() && !is_log_node()) others.push_back(log_node);
    return others;
  }
};

}  // namespace weir::raft

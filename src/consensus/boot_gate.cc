#include "consensus/boot_gate.h"

namespace weir::raft {

std::vector<NodeName> BootGate::waiting_for() const {
  if (!asking_ || open_) return {};
  std::vector<NodeName> silent = group_.other_voters();
  std::erase_if(silent, [&](const NodeName& peer) { return answers_.contains(peer); });
  return silent;
}

void BootGate::hear(const NodeName& peer, uint64_t nonce, Term term, const Point& last) {
  if (!asking_ || nonce != nonce_) return;
  answers_[peer] = last;
  highest_term_ = std::max(highest_term_, term);
}

void BootGate::ask_again(uint64_t nonce) {
  if (!heard()) return;
  nonce_ = nonce;
  answers_.clear();
  asking_ = true;
}

void BootGate::judge(const Point& own_synced, bool overridden) {
  if (open_) return;
  if (asking_) {
    Point highest;
    for (const auto& [peer, last] : answers_) {
      highest = std::ranges::max(highest, last, {}, &Point::rank);
    }
    if (enough(std::ranges::max(highest, own_synced, {}, &Point::rank), overridden)) {
      floor_ = highest;
      asking_ = false;
    }
  }
  open_ = heard() && own_synced.rank() >= floor_->rank();
}

bool BootGate::enough(const Point& most_advanced, bool overridden) const {
  const std::vector<NodeName> silent = waiting_for();
  if (silent.empty()) return true;
  if (answers_.empty()) return false;
  // This node's own membership may be as old as its disk, so only the more advanced log counts.
  return overridden ||
         most_advanced.membership == Membership{Stage::sealed, group_.index_of(silent.front())};
}

}  // namespace weir::raft

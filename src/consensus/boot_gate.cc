#include "consensus/boot_gate.h"

namespace weir::raft {
namespace {

// A silent voter is voted out long before it is this far behind.
constexpr Duration kBehindMax = 1min;

// Whether `witness` shows that a voter whose log ends at `last` once had more.
bool has_seen_more(const ProbeReply& witness, size_t voter, const Point& last) {
  return (voter < witness.confirmed.size() && last.position < witness.confirmed[voter]) ||
         last.log_time + kBehindMax < witness.base_time;
}

}  // namespace

std::vector<NodeName> BootGate::waiting_for() const {
  if (!asking_ || open_) return {};
  std::vector<NodeName> silent = group_.other_voters();
  std::erase_if(silent, [&](const NodeName& peer) { return has_answered(peer); });
  return silent;
}

std::vector<NodeName> BootGate::unheard() const {
  std::vector<NodeName> silent = waiting_for();
  if (!silent.empty() && !group_.log_node.empty() && !group_.is_log_node() &&
      !has_answered(group_.log_node)) {
    silent.push_back(group_.log_node);
  }
  return silent;
}

// A disk of another history holds nothing of ours, like an empty one. But the strange disk may be
// this node's own, so it takes a second node to say which history is ours.
bool BootGate::has_answered(const NodeName& peer) const {
  const auto agrees = [](const auto& named) { return named.second.kin == Kin::same; };
  const auto found = answers_.find(peer);
  return found != answers_.end() &&
         (found->second.kin != Kin::other || std::ranges::any_of(answers_, agrees));
}

bool BootGate::is_outvoted() const {
  std::set<uint64_t> others;
  return std::ranges::any_of(answers_, [&](const auto& named) {
    return group_.is_voter(named.first) && named.second.kin == Kin::other &&
           !others.insert(named.second.lineage).second;
  });
}

void BootGate::hear(const NodeName& peer, uint64_t nonce, const Answer& answer) {
  if (!asking_ || nonce != nonce_) return;
  answers_[peer] = answer;
  if (answer.kin != Kin::other) highest_term_ = std::max(highest_term_, answer.term);
}

void BootGate::ask_again(uint64_t nonce) {
  if (!heard()) return;
  nonce_ = nonce;
  answers_.clear();
  asking_ = true;
}

void BootGate::begin_anew(uint64_t nonce) {
  nonce_ = nonce;
  answers_.clear();
  first_answers_.reset();
  floor_.reset();
  asking_ = true;
  open_ = false;
}

bool BootGate::check_again(uint64_t nonce) {
  if (first_answers_) return false;
  std::map<NodeName, Answer> first = std::move(answers_);
  begin_anew(nonce);
  first_answers_ = std::move(first);
  return true;
}

Tidings BootGate::tidings(const ProbeReply& own) const {
  Tidings tidings;
  std::map<NodeName, const ProbeReply*> kin{{group_.self, &own}};
  for (const auto& [peer, answer] : answers_) {
    if (answer.kin == Kin::other) continue;
    kin[peer] = &answer.reply;
    tidings.add(answer.reply.tidings);
  }
  std::vector<const ProbeReply*> witnesses{&own};
  for (const auto& [peer, answer] : first_answers_ ? *first_answers_ : answers_) {
    if (answer.kin != Kin::other) witnesses.push_back(&answer.reply);
  }
  const auto any = [&](const auto& holds) {
    return std::ranges::any_of(witnesses, [&](const ProbeReply* one) { return holds(*one); });
  };
  const Membership membership = std::ranges::max(*floor_, own.last, {}, &Point::rank).membership;
  const auto lacks = [&](const NodeName& voter) {
    if (membership.stage == Stage::sealed && !group_.decides(voter, membership)) return false;
    if (!kin.contains(voter)) return answers_.contains(voter);
    const ProbeReply& its = *kin.at(voter);
    return !its.whole || any([&](const ProbeReply& witness) {
      return has_seen_more(witness, group_.index_of(voter), its.last);
    });
  };
  // The log node counts only where it has stood in for a voter.
  const auto is_silent = [&](const NodeName& voter) { return !kin.contains(voter); };
  const bool stands_in = membership.is_wide() && std::ranges::any_of(group_.voters, is_silent);
  const bool log_node_lacks =
      stands_in && kin.contains(group_.log_node) && !kin.at(group_.log_node)->whole;
  if (any([](const ProbeReply& one) { return one.has_history; }) &&
      std::ranges::count_if(group_.voters, lacks) + (log_node_lacks ? 1 : 0) >= 2) {
    tidings.after_loss = true;
  }
  return tidings;
}

void BootGate::judge(const Point& own_synced, bool overridden) {
  if (open_) return;
  if (asking_) {
    Point highest;
    for (const auto& [peer, answer] : answers_) {
      if (answer.kin == Kin::other || !group_.is_voter(peer)) continue;
      highest = std::ranges::max(highest, answer.last, {}, &Point::rank);
    }
    if (enough(std::ranges::max(highest, own_synced, {}, &Point::rank), overridden)) {
      floor_ = highest;
      asking_ = false;
    } else if (const std::optional<Point> floor = floor_among_three(highest, own_synced)) {
      floor_ = floor;
      asking_ = false;
    }
  }
  open_ = heard() && own_synced.rank() >= floor_->rank();
}

// Each entry was on three of the four disks, so on two of any three, and at most one of those is
// old.
std::optional<Point> BootGate::floor_among_three(Point highest, const Point& own_synced) const {
  if (group_.log_node.empty() || unheard().size() != 1 || (wary_ && !heard())) return std::nullopt;
  if (!group_.is_log_node() && answers_.at(group_.log_node).kin != Kin::other) {
    highest = std::ranges::max(highest, answers_.at(group_.log_node).last, {}, &Point::rank);
  }
  const Stage stage = std::ranges::max(highest, own_synced, {}, &Point::rank).membership.stage;
  return stage == Stage::wide_sealed ? std::optional(highest) : std::nullopt;
}

bool BootGate::enough(const Point& most_advanced, bool overridden) const {
  const std::vector<NodeName> silent = waiting_for();
  if (silent.empty()) return true;
  if (silent.size() > 1) return false;
  if (wary_ && !heard()) return overridden;
  // This node's own membership may be as old as its disk, so only the more advanced log counts.
  return overridden ||
         most_advanced.membership == Membership{Stage::sealed, group_.index_of(silent.front())};
}

}  // namespace weir::raft

#include "board/desk.h"

#include <algorithm>

namespace weir::board {
namespace {

constexpr Duration kRepeatAfter = 50ms;
constexpr Duration kCutOffAfter = 1s;
// A whole directory may have to cross a busy network first.
constexpr Duration kUndeliveredAfter = 3s;

}  // namespace

BoardPtr Desk::proposal() const {
  return clerk_.step() == Clerk::Step::proposing ? clerk_.board() : nullptr;
}

bool Desk::has_heard(const NodeName& node, Duration since) const {
  const auto peer = peers_.find(node);
  return peer != peers_.end() && peer->second.heard_at >= since;
}

bool Desk::should_resign(Duration now) const {
  if (!is_in_office_ || !clerk_.survivors().empty()) return false;
  const Roster& roster = *clerk_.board()->roster;
  const auto is_heard = [&](const NodeName& node) { return has_heard(node, now - kCutOffAfter); };
  if (!is_majority(roster.keepers, is_heard)) return now - proposed_at_ > kCutOffAfter;
  if (proposal()) {
    // Slow disks are no reason, since they would be as slow for another clerk.
    return now - proposed_at_ > kUndeliveredAfter &&
           !is_majority(roster.keepers, [&](const NodeName& node) {
             return is_heard(node) && peers_.at(node).last.accepted == clerk_.board()->id;
           });
  }
  const auto can_serve = [&](const NodeName& node) {
    const auto member = roster.members.find(node);
    return member != roster.members.end() && !member->second.is_leaving && is_heard(node) &&
           !peers_.at(node).last.is_unfit && !peers_.at(node).last.is_stopping;
  };
  return clerk_.has_settled() && !roster.keepers.is_joint() && !reviews_roster_ &&
         is_heard(self_) && !can_serve(self_) &&
         std::ranges::any_of(roster.keepers.present, can_serve);
}

void Desk::hear(const NodeName& from, const Voted& voted, const BoardPtr& board, Duration now) {
  if (voted.roll == 0) {
    clerk_.hear(from, voted.vote, board);
  } else if (voted.called_by == clerk_.term()) {
    clerk_.hear_present(from, voted.roll, voted.vote);
  }
  if (voted.vote.promise != clerk_.term()) return;
  Peer& peer = peers_[from];
  peer.heard_at = now;
  // A founder's vote may overtake its hello, and the new office would then seem to have lost disks.
  if (peer.last.boot == voted.vote.boot) peer.last.is_empty &= voted.vote.is_empty;
  // So that the first board opens those who voted.
  if (peer.last.boot == voted.vote.boot) return;
  tally_.forget(from);
  peer.has_all_reports = false;
  peer.last = {
      .boot = voted.vote.boot, .is_open = voted.vote.is_open, .is_empty = voted.vote.is_empty};
}

void Desk::hear(Hello hello, Duration now) {
  Peer& peer = peers_[hello.node];
  const bool is_same_process = hello.boot == peer.last.boot;
  if (is_same_process && hello.serial <= peer.last.serial) return;
  if (!is_same_process) tally_.forget(hello.node);
  peer.has_all_reports &= is_same_process && hello.serial == peer.last.serial + 1;
  if (hello.has_all_reports) {
    std::set<std::string> chains;
    for (const auto& [chain, report] : hello.reports) chains.insert(chain);
    tally_.forget(hello.node, chains);
    peer.has_all_reports = true;
  }
  for (auto& [chain, report] : std::exchange(hello.reports, {})) {
    tally_.record(hello.node, chain, std::move(report));
  }
  reviews_roster_ |= !hello.is_open || hello.is_stopping;
  peer.heard_at = now;
  if (!hello.is_unfit) peer.fit_at = now;
  peer.last = std::move(hello);
}

void Desk::claim_again(Clerk clerk) {
  clerk_ = std::move(clerk);
  joint_.reset();
  repeat_at_ = kLongAgo;
}

Fitness Desk::fitness_of(const NodeName& node, Duration now) const {
  const auto found = peers_.find(node);
  const Peer peer = found == peers_.end() ? Peer{} : found->second;
  if (now - std::max(peer.fit_at, opened_at_) >= timing_.replace_keeper_after) return Fitness::lost;
  // Of three, the other two could not restart while this one is a keeper.
  if (peer.last.is_stopping) {
    return clerk_.board()->keepers().all().size() == 3 ? Fitness::lost : Fitness::unsure;
  }
  return now - peer.fit_at < kCutOffAfter && peer.last.is_open ? Fitness::fit : Fitness::unsure;
}

void Desk::beat(const Board& settled, Turn& turn) {
  Nodes heard_in_full;
  Nodes others;
  for (const NodeName& node : clerk_.board()->nodes()) {
    Peer& peer = peers_[node];
    // A point that rests on a dead replica's word may be one that no living one can scan.
    if (turn.now - peer.heard_at > kCutOffAfter) {
      peer.has_all_reports = false;
      tally_.forget(node);
    }
    (peer.has_all_reports ? heard_in_full : others).insert(node);
  }
  turn.send(heard_in_full, Beat{clerk_.term(), settled.id});
  turn.send(others, Beat{.term = clerk_.term(), .settled = settled.id, .wants_all_reports = true});
  reviews_roster_ = true;
}

void Desk::repeat_request(Turn& turn) {
  Nodes nodes = clerk_.electorate();
  if (clerk_.step() == Clerk::Step::claiming) {
    // Those who have voted learn from it that this node is still trying.
    turn.send(nodes, Claim{clerk_.term(), clerk_.board()->id, !clerk_.survivors().empty()});
  } else {
    // A voter that has restarted since must vote again, which only the roll call shows.
    for (const NodeName& voter : clerk_.voters()) nodes.erase(voter);
    turn.send(nodes, Propose{delta_between(*parent_, *clerk_.board())});
  }
  if (clerk_.roll() > 0) turn.send(clerk_.voters(), CallRoll{clerk_.term(), clerk_.roll()});
}

Roster Desk::next_roster(const BoardId& passed, Duration now) const {
  Roster roster = *clerk_.board()->roster;
  roster.clerk = self_;
  if (roster.founder == 0) roster.founder = clerk_.term().boot;
  for (auto& [node, member] : roster.members) {
    const auto peer = peers_.find(node);
    if (peer != peers_.end() && peer->second.last.boot != 0 && !peer->second.last.is_open) {
      member.boot = peer->second.last.boot;
    }
  }
  const auto is_empty = [&](const NodeName& node) {
    return peers_.contains(node) && peers_.at(node).last.is_empty;
  };
  if (roster.office != 0 && (is_majority({roster.keepers.present}, is_empty) ||
                             is_majority({roster.keepers.former}, is_empty)))
    roster.doubted = clerk_.term();
  if (const Nodes& survivors = clerk_.survivors(); !survivors.empty()) {
    roster.doubted = clerk_.term();
    Members living;
    for (const NodeName& node : survivors) {
      living[node].zone = roster.members.contains(node) ? roster.members.at(node).zone : "";
    }
    roster.keepers = {choose_keepers(living, {}, [](const NodeName&) { return Fitness::fit; })};
  }
  if (!clerk_.has_settled()) return roster;
  if (roster.office == 0) {
    roster.office = roster.founder;
  } else if (roster.keepers.is_joint()) {
    if (!needs_barrier(passed)) roster.keepers.former.clear();
  } else if (Nodes chosen =
                 choose_keepers(roster.members, roster.keepers.present,
                                [&](const NodeName& node) { return fitness_of(node, now); });
             chosen != roster.keepers.present) {
    roster.keepers = {std::move(chosen), roster.keepers.present};
  }
  return roster;
}

void Desk::propose(Board draft, Turn& turn) {
  parent_ = clerk_.board();
  clerk_.propose(std::move(draft));
  proposed_at_ = turn.now;
  repeat_at_ = kLongAgo;
}

void Desk::advance(const Board& settled, const BoardId& passed, Turn& turn) {
  if (clerk_.step() == Clerk::Step::ready) {
    is_in_office_ = true;
    const Board& last = *clerk_.board();
    const bool is_first = !clerk_.has_settled();
    if (!last.keepers().is_joint()) joint_.reset();
    if (last.keepers().is_joint() && !is_first && !joint_) joint_ = last.id;
    for (size_t place = 0; is_first && place < last.chains.size(); ++place) {
      tally_.reconsider(last.chains[place].name);
    }
    const bool has_points = tally_.has_news() && turn.is_due(proposed_at_ + timing_.board_every);
    if (std::exchange(reviews_roster_, false) || is_first || has_points || !last.is_founded() ||
        (joint_ && !needs_barrier(passed))) {
      Board draft = last;
      Roster roster = next_roster(passed, turn.now);
      if (roster != *last.roster) draft.roster = std::make_shared<const Roster>(std::move(roster));
      const bool must = is_first || draft.roster != last.roster;
      if (((must || has_points) && tally_.advance(draft.chains)) || must) {
        propose(std::move(draft), turn);
      }
    }
  }
  if (clerk_.may_call_roll())
    turn.send(clerk_.voters(), CallRoll{clerk_.term(), clerk_.call_roll()});
  while (clerk_.step() != Clerk::Step::ready && turn.is_due(repeat_at_)) {
    repeat_at_ = turn.now + kRepeatAfter;
    repeat_request(turn);
  }
  while (is_in_office_ && turn.is_due(beat_at_)) {
    beat_at_ = turn.now + kBeatEvery;
    beat(settled, turn);
  }
}

// The edit was made from the last board, so no point moves before it. Those that move with it do
// so under its rulings and placements.
Result<BoardId> Desk::edit(const Edit& edit, Turn& turn) {
  WEIR_CHECK(clerk_.has_settled());
  Board draft = *clerk_.board();
  WEIR_TRY(apply(edit, draft));
  for (const ChainEdit& chain : edit.chains) tally_.reconsider(chain.name);
  tally_.advance(draft.chains);
  reviews_roster_ |= edit.members.has_value();
  propose(std::move(draft), turn);
  return clerk_.board()->id;
}

}  // namespace weir::board

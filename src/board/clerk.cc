#include "board/clerk.h"

#include <algorithm>

#include "board/delta.h"

namespace weir::board {
namespace {

void check_keepers_follow(const Keepers& next, const Keepers& last, bool last_is_settled) {
  if (next == last) return;
  WEIR_CHECK(last_is_settled && !next.present.empty());
  WEIR_CHECK(last.is_joint() ? next == Keepers{last.present} : next.former == last.present);
}

void check_chains_follow(const Chains& next, const Chains& last) {
  WEIR_CHECK(next.continues(last));
  next.for_each_change(last, [&](size_t place) {
    if (place >= last.size()) return;
    const Chain& before = last[place];
    const Chain& after = next[place];
    WEIR_CHECK(after.ruling >= before.ruling);
    if (after.ruling > before.ruling) return;
    WEIR_CHECK(after.point.position > before.point.position || after.point.is_at(before.point));
    WEIR_CHECK(after.point.through_ns >= before.point.through_ns);
  });
}

}  // namespace

Clerk::Clerk(Term term, BoardPtr known) : term_(term), board_(std::move(known)), twins_{board_} {
  WEIR_CHECK(board_->id.term < term_);
}

Clerk Clerk::forced(Term term, BoardPtr known, Nodes survivors) {
  WEIR_CHECK(!survivors.empty());
  Clerk clerk(term, std::move(known));
  clerk.survivors_ = std::move(survivors);
  return clerk;
}

Nodes Clerk::electorate() const {
  Nodes nodes;
  if (step_ == Step::proposing) nodes = board_->keepers().all();
  if (step_ == Step::claiming) {
    nodes = survivors_;
    for (const BoardPtr& twin : twins_) nodes.merge(twin->keepers().all());
    if (!board_->is_founded()) nodes.merge(board_->nodes());
  }
  return nodes;
}

Nodes Clerk::voters() const {
  Nodes nodes;
  for (const auto& [node, ballot] : ballots_) nodes.insert(node);
  return nodes;
}

// A board of its own term that it has not proposed shows that this machine was reverted.
bool Clerk::is_outranked_by(const Vote& vote) const {
  if (vote.promise > term_) return true;
  return vote.board.term == term_ && vote.board != board_->id && !board_->id.is_after(vote.board);
}

void Clerk::hear(const NodeName& from, const Vote& vote, const BoardPtr& board) {
  if (is_outranked_by(vote)) return begin(Step::deposed);
  if (vote.promise != term_) return;
  if (step_ == Step::claiming) {
    if (board && board->id == vote.board) note_board(board);
    const bool is_known =
        std::ranges::any_of(twins_, [&](const BoardPtr& twin) { return twin->id == vote.board; });
    if (!is_known && !board_->id.is_after(vote.board)) return;
  } else if (step_ != Step::proposing || vote.board != board_->id) {
    return;
  }
  Ballot& ballot = ballots_[from];
  if (ballot.vote != vote) ballot = {vote, roll_ + 1, 0};
}

void Clerk::note_board(const BoardPtr& board) {
  if (board->id.is_after(board_->id)) {
    board_ = board;
    twins_ = {board};
  } else if (board->id.has_number_of(board_->id) &&
             std::ranges::count(twins_, board->id, &Board::id) == 0) {
    twins_.push_back(board);
  }
}

// The reverted clerk may have voted for both twins. Any other keeper has voted for one at most.
bool Clerk::may_be_settled(const Board& twin, Counts counts) const {
  return is_majority(twin.keepers(), [&](const NodeName& node) {
    return node == twin.roster->clerk || !counts(node) || ballots_.at(node).vote.board == twin.id;
  });
}

// Null while it takes more votes to tell which twin was settled. With an even number of keepers,
// all their votes always tell.
BoardPtr Clerk::choose(Counts counts) const {
  // What nodes bring to the founding has no term, and has never been settled.
  if (twins_.size() == 1 || board_->id.term == Term{}) return board_;
  BoardPtr chosen = board_;
  size_t open_choices = 0;
  bool has_heard_all = true;
  for (const BoardPtr& twin : twins_) {
    if (!may_be_settled(*twin, counts)) continue;
    chosen = twin;
    ++open_choices;
    has_heard_all &= std::ranges::all_of(twin->keepers().all(), counts);
  }
  return open_choices <= 1 || has_heard_all || !survivors_.empty() ? chosen : nullptr;
}

// The board with which the step ends, if those keepers' votes end it.
BoardPtr Clerk::carried_by(Counts counts) const {
  const auto voice = [&](const NodeName& node) {
    if (!counts(node)) return Voice::none;
    const Vote& vote = ballots_.at(node).vote;
    if (vote.is_open) return Voice::open;
    return vote.is_empty ? Voice::empty : Voice::gated;
  };
  if (step_ == Step::proposing) return is_quorum(board_->keepers(), voice) ? board_ : nullptr;
  BoardPtr base = step_ == Step::claiming ? choose(counts) : nullptr;
  if (!base || base->keepers().present.empty()) return nullptr;
  if (!survivors_.empty()) return std::ranges::all_of(survivors_, counts) ? base : nullptr;
  if (base->is_founded()) return is_quorum(base->keepers(), voice) ? base : nullptr;
  // Empty disks may be all that is left of an office, or of the few that were its first keepers.
  const bool may_found =
      std::ranges::all_of(base->keepers().all(), counts) && is_majority({base->nodes()}, counts);
  return may_found ? base : nullptr;
}

bool Clerk::may_call_roll() const {
  return std::ranges::any_of(ballots_,
                             [&](const auto& one) { return one.second.first_roll > roll_; }) &&
         carried_by([&](const NodeName& node) { return ballots_.contains(node); });
}

uint64_t Clerk::call_roll() {
  WEIR_CHECK(may_call_roll());
  return ++roll_;
}

void Clerk::hear_present(const NodeName& from, uint64_t roll, const Vote& vote) {
  if (is_outranked_by(vote)) return begin(Step::deposed);
  const auto own = ballots_.find(from);
  if (own == ballots_.end() || roll < own->second.first_roll || roll > roll_) return;
  if (vote.boot != own->second.vote.boot) return void(ballots_.erase(own));
  own->second.last_roll = std::max(own->second.last_roll, roll);
  // An answer also stands for the earlier calls that its vote had come before.
  for (uint64_t call = roll; call >= own->second.first_roll; --call) {
    BoardPtr carried = carried_by([&](const NodeName& node) {
      const auto ballot = ballots_.find(node);
      return ballot != ballots_.end() && ballot->second.first_roll <= call &&
             call <= ballot->second.last_roll;
    });
    if (!carried) continue;
    board_ = std::move(carried);
    return begin(Step::ready);
  }
}

void Clerk::propose(Board draft) {
  WEIR_CHECK(step_ == Step::ready);
  if (survivors_.empty()) check_keepers_follow(draft.keepers(), board_->keepers(), has_settled());
  check_chains_follow(draft.chains, board_->chains);
  WEIR_CHECK(draft.directory->version >= board_->directory->version);
  board_ = seal(std::move(draft), term_, has_settled() ? board_->id.number + 1 : 1, *board_);
  survivors_.clear();
  begin(Step::proposing);
}

void Clerk::begin(Step step) {
  step_ = step;
  ballots_.clear();
  twins_.clear();
  rolls_before_ = roll_;
}

}  // namespace weir::board

#include "board/core.h"

#include <algorithm>

namespace weir::board {
namespace {

constexpr Duration kHelloEvery = 200ms;
// A quarter of the time between boards, so that few reports wait for a second one.
constexpr Duration kReportEvery = 5ms;
constexpr Duration kClerkGoneAfter = 400ms;

}  // namespace

Core::Core(NodeName self, uint64_t boot, Kept on_disk, Timing timing, Duration now)
    : self_(std::move(self)),
      timing_(timing),
      keeper_(self_, boot, std::move(on_disk)),
      barrier_(self_, boot),
      turn_{.now = now} {
  WEIR_CHECK(boot != 0);
  const bool is_alone = best()->keepers().all() == Nodes{self_};
  stand_at_ = is_alone ? now : now + at_random(Desk::kBeatEvery * 2, kClerkGoneAfter);
}

const BoardPtr& Core::best() const {
  const BoardPtr& kept = keeper_.kept().board;
  return kept->id.is_after(keeper_.settled()->id) ? kept : keeper_.settled();
}

bool Core::hears_clerk(Duration now) const { return now - route_.heard_at < kClerkGoneAfter; }

bool Core::may_edit() const {
  return desk_ && desk_->clerk().has_settled() &&
         desk_->clerk().board()->id == keeper_.settled()->id && keeper_.settled()->is_founded();
}

void Core::hear(const NodeName& from, Envelope envelope, Duration now) {
  turn_.now = now;
  if (envelope.office != 0 && office() != 0 && envelope.office != office()) {
    strangers_[from] = now;
    return;
  }
  std::visit([&](auto& message) { take(from, std::move(message)); }, envelope.message);
}

void Core::synced(Kept kept, Duration now) {
  turn_.now = now;
  const bool was_open = keeper_.is_open();
  keeper_.synced(std::move(kept));
  if (keeper_.is_open() != was_open) hello_at_ = kLongAgo;
  send_votes(true);
}

Turn Core::advance(Duration now) {
  turn_.now = now;
  take_own_mail();
  do {
    turn_.wake_at = Duration::max();
    stand_if_due();
    run_desk();
    say_hello();
    barrier_.advance(keeper_.settled(), turn_);
  } while (take_own_mail());
  return std::exchange(turn_, Turn{.now = now});
}

bool Core::take_own_mail() {
  bool has_taken = false;
  // Taking one may add more.
  for (size_t place = 0; place < turn_.mail.size(); ++place) {
    Outgoing& outgoing = turn_.mail[place];
    if (std::erase(outgoing.to, self_) == 0) continue;
    Message own = outgoing.to.empty() ? std::move(outgoing.message) : outgoing.message;
    std::visit([&](auto& message) { take(self_, std::move(message)); }, own);
    has_taken = true;
  }
  std::erase_if(turn_.mail, [](const Outgoing& outgoing) { return outgoing.to.empty(); });
  return has_taken;
}

Result<BoardId> Core::edit(const Edit& edit, Duration now) {
  WEIR_CHECK(may_edit());
  turn_.now = now;
  return desk_->edit(edit, turn_);
}

void Core::doubt(uint64_t boot, Duration now) {
  turn_.now = now;
  keeper_.doubt(boot);
  barrier_.start_over(boot);
  reporter_.send_all_again();
  desk_.reset();
  wait_for_clerk();
}

void Core::prepare_to_stop() {
  if (!std::exchange(is_stopping_, true)) hello_at_ = kLongAgo;
}

BoardPtr Core::find(const BoardId& id) const {
  if (keeper_.kept().board->id == id) return keeper_.kept().board;
  if (desk_ && desk_->clerk().board()->id == id) return desk_->clerk().board();
  return shelf_.find(id);
}

// Null if this node lacks the board that the delta begins with.
BoardPtr Core::follow(const NodeName& from, const Delta& delta) {
  if (BoardPtr known = find(delta.to)) return known;
  if (const BoardPtr base = find(delta.from)) return apply(delta, *base).value_or(nullptr);
  turn_.send(from, Behind{keeper_.settled()->id});
  return nullptr;
}

void Core::learn(const BoardPtr& settled) {
  if (settled && keeper_.learn(settled)) shelf_.add(settled);
}

// A vote waits for the disk, unless that already has all that it is to get.
void Core::send_votes(bool has_synced) {
  const bool is_current = keeper_.kept() == keeper_.on_disk();
  if (!is_current && !has_synced) return;
  for (const auto& [clerk, has] : owed_) {
    Voted voted{keeper_.vote()};
    if (has && voted.vote.board != *has && !has->is_after(voted.vote.board)) {
      voted.board = shelf_.delta_for(*has, *keeper_.on_disk().board);
    }
    turn_.send(clerk, std::move(voted));
  }
  if (is_current) owed_.clear();
}

void Core::take(const NodeName& from, const Claim& claim) {
  highest_ = std::max(highest_, claim.term);
  // So a node that is cut off from a working clerk cannot depose it.
  const bool is_content = hears_clerk(turn_.now) && !route_.is_relayed && route_.node != from;
  if (is_content && !claim.is_forced) return;
  if (from != self_ && claim.term >= keeper_.kept().promise) {
    rival_heard_at_ = turn_.now;
    if (claim.term > keeper_.kept().promise) rival_promised_at_ = turn_.now;
    if (desk_ && claim.term > desk_->clerk().term()) desk_.reset();
  }
  keeper_.keep_settled();
  keeper_.promise(claim.term);
  owed_[from] = claim.has;
  send_votes(false);
}

void Core::take(const NodeName& from, const Propose& propose) {
  if (const BoardPtr board = follow(from, propose.board)) keeper_.accept(board);
  owed_[from].reset();
  send_votes(false);
}

void Core::take(const NodeName& from, const CallRoll& call) {
  turn_.send(from, Voted{keeper_.vote(), call.term, call.roll});
}

void Core::take(const NodeName& from, const Voted& voted) {
  highest_ = std::max(highest_, voted.vote.promise);
  if (!desk_) return;
  desk_->hear(from, voted, voted.board ? follow(from, *voted.board) : nullptr, turn_.now);
}

void Core::take(const NodeName& from, const Settled& settled) {
  if (settled.board.to > keeper_.settled()->id) learn(follow(from, settled.board));
}

void Core::take(const NodeName& from, const Beat& beat) {
  highest_ = std::max(highest_, beat.term);
  if (beat.is_last) {
    if (beat.term != route_.term) return;
    route_.heard_at = kLongAgo;
    if (from != self_) stand_at_ = turn_.now + at_random(0ms, Desk::kBeatEvery / 2);
    return;
  }
  const bool is_better = beat.term > route_.term ||
                         (beat.term == route_.term && (!beat.is_relayed || route_.node == from));
  if (hears_clerk(turn_.now) && !is_better) return;
  if (desk_ && from != self_ && desk_->clerk().survivors().empty()) {
    if (desk_->is_in_office() && beat.term <= desk_->clerk().term()) return;
    desk_.reset();
  }
  if (beat.wants_all_reports) reporter_.send_all_again();
  route_ = {from, beat.term, beat.is_relayed, turn_.now};
  attempts_ = 0;
  wait_for_clerk();
  if (beat.settled > keeper_.settled()->id) turn_.send(from, Behind{keeper_.settled()->id});
}

void Core::take(const NodeName& from, Hello hello) {
  highest_ = std::max(highest_, hello.promise);
  if (desk_ && desk_->is_in_office()) return desk_->hear(std::move(hello), turn_.now);
  if (from != hello.node) return;
  shelf_.update(from, hello.settled, turn_);
  if (!hears_clerk(turn_.now) || route_.is_relayed || route_.node == from || route_.node == self_) {
    return;
  }
  turn_.send(from, Beat{.term = route_.term, .wants_all_reports = true, .is_relayed = true});
  turn_.send(route_.node, std::move(hello));
}

void Core::take(const NodeName& from, const Behind& behind) {
  shelf_.update(from, behind.settled, turn_);
  const BoardPtr proposal = desk_ ? desk_->proposal() : nullptr;
  // The first board of a term may follow one that was never settled, and that few have.
  if (proposal && proposal->id.number == 1 && proposal->keepers().has(from)) {
    turn_.send(from, Propose{shelf_.delta_for(keeper_.settled()->id, *proposal)});
  }
}

void Core::take(const NodeName& from, const Ask& ask) {
  if (ask.settled > keeper_.settled()->id) learn(find(ask.settled));
  if (from != self_) shelf_.update(from, ask.settled, turn_);
  if (const std::optional<BoardId> shown = keeper_.shown(); shown && !withholds_) {
    turn_.send(from, Shown{ask.passage, *shown});
  }
}

void Core::take(const NodeName& from, const Shown& shown) {
  barrier_.hear(from, shown);
  if (from != self_ && shelf_.update(from, shown.settled, turn_)) barrier_.ask_again(from, turn_);
}

void Core::say_hello() {
  const bool has_route = hears_clerk(turn_.now);
  const bool hurries = has_route && !route_.is_relayed && reporter_.has_news();
  if (turn_.is_due(hello_at_ + (hurries ? kReportEvery : kHelloEvery))) {
    hello_at_ = turn_.now;
    Hello hello{self_,
                keeper_.boot(),
                ++hellos_,
                keeper_.is_open(),
                keeper_.kept().is_empty,
                is_unfit_,
                is_stopping_,
                keeper_.kept().promise,
                keeper_.kept().board->id,
                keeper_.settled()->id};
    if (has_route) {
      reporter_.add_news_to(hello);
      turn_.send(route_.node, std::move(hello));
    } else {
      turn_.send(best()->keepers().all(), std::move(hello));
    }
    turn_.is_due(hello_at_ + kHelloEvery);
  }
}

}  // namespace weir::board

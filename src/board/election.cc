// The part of Core that becomes clerk, and stops being it. None of this bears on safety.
#include <algorithm>

#include "base/hash.h"
#include "board/core.h"

namespace weir::board {
namespace {

// Five beats, and up to as long again so that one keeper stands first.
constexpr Duration kStandAfter = 500ms;
constexpr uint32_t kDoublingsMax = 5;
// More terms than the keepers that were given up can go through.
constexpr uint64_t kForcedLeap = uint64_t{1} << 32;

}  // namespace

Term Core::next_term(uint64_t leap) {
  highest_ = std::max({highest_, keeper_.kept().promise, best()->id.term});
  return highest_ = {highest_.count + leap, keeper_.boot()};
}

Duration Core::at_random(Duration low, Duration high) {
  return low + Duration(checksum({}, keeper_.boot() + ++draws_) % (high - low).count());
}

void Core::wait_for_clerk() {
  stand_at_ = turn_.now + (is_unfit_ ? 4 : 1) * at_random(kStandAfter, 2 * kStandAfter);
}

void Core::force(Nodes survivors, Duration now) {
  survivors.insert(self_);
  desk_.emplace(self_, timing_, Clerk::forced(next_term(kForcedLeap), best(), std::move(survivors)),
                now);
}

// A claim is repeated until it is outranked, so slow disks need no longer timeout. They do need
// rivals to give the claim time, which those do for longer after each attempt of their own.
void Core::stand_if_due() {
  if (desk_ || !turn_.is_due(stand_at_)) return;
  const bool rival_is_trying =
      turn_.now < rival_heard_at_ + kStandAfter &&
      turn_.now < rival_promised_at_ + 2 * kStandAfter * (1 << std::min(attempts_, kDoublingsMax));
  const bool may_stand = best()->keepers().has(self_) && (may_found_ || best()->is_founded()) &&
                         !is_stopping_ && keeper_.kept() == keeper_.on_disk();
  if (rival_is_trying || !may_stand) {
    stand_at_ = turn_.now + at_random(Desk::kBeatEvery, kStandAfter);
    return void(turn_.is_due(stand_at_));
  }
  ++attempts_;
  desk_.emplace(self_, timing_, Clerk(next_term(), best()), turn_.now);
  wait_for_clerk();
}

void Core::run_desk() {
  if (!desk_) return;
  const Clerk& clerk = desk_->clerk();
  if (clerk.has_settled() && own_ != clerk.board()->id) push(clerk.board());
  if (desk_->should_resign(turn_.now)) return resign();
  if (clerk.step() == Clerk::Step::deposed || best()->id.term > clerk.term()) {
    if (!desk_->is_in_office()) return resign();
    // Mostly by a keeper that stood while it was cut off.
    desk_->claim_again(Clerk(next_term(), best()));
  }
  desk_->advance(*keeper_.settled(), barrier_.board()->id, turn_);
  if (desk_->needs_barrier(barrier_.board()->id) && barrier_.ended() >= own_passage_) {
    own_passage_ = barrier_.request();
  }
}

// Keepers have the board already, and need only hear that it is settled.
void Core::push(const BoardPtr& settled) {
  own_ = settled->id;
  const Nodes keepers = settled->keepers().all();
  Nodes others = settled->nodes();
  others.merge(keeper_.settled()->nodes());
  std::erase_if(others, [&](const NodeName& node) { return keepers.contains(node); });
  turn_.send(keepers, Settled{{.from = own_, .to = own_}});
  if (!others.empty()) turn_.send(others, Settled{delta_between(*keeper_.settled(), *settled)});
  learn(settled);
}

void Core::resign() {
  if (desk_->is_in_office()) {
    turn_.send(best()->nodes(), Beat{.term = desk_->clerk().term(), .is_last = true});
  }
  desk_.reset();
  wait_for_clerk();
  turn_.is_due(stand_at_);
}

}  // namespace weir::board

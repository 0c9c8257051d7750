#include "store/exchange/shared_work.h"

#include "base/hash.h"
#include "base/log.h"

namespace weir::storage::exchange {
namespace {

// The largest merge takes a minute, and may wait for those of a few other chains.
constexpr Duration kPatience = 10min;
// A caller that waits asks every second. One that has not asked for this long has given up.
constexpr Duration kPauseMax = 1min;
// Finding a peer silent takes 3 s, which would otherwise be added to every file.
constexpr Duration kLeaveAloneFor = 1min;

}  // namespace

SharedWork::~SharedWork() {
  if (done_) finish(unavailable("the chain has left this node"));
}

// The order differs from chain to chain, which spreads the work over the nodes.
void SharedWork::line_up(const NodeName& self, std::vector<NodeName> peers) {
  const auto place_of = [this](const NodeName& node) {
    return checksum(context_.options.source + node);
  };
  std::ranges::sort(peers, {}, place_of);
  const auto behind = std::ranges::lower_bound(peers, place_of(self), {}, place_of);
  std::reverse(peers.begin(), behind);
  ahead_ = behind - peers.begin();
  peers_ = std::move(peers);
}

// Once a peer has taken too long, it is not waited for again for as long.
bool SharedWork::is_patient() {
  if (waited_at_ < now() - kPauseMax) waiting_since_.reset();
  if (waiting_since_ &&
      now() - *waiting_since_ >= std::min(kPatience, context_.compaction_delay_max)) {
    log::info("{}: a peer takes too long to merge files or sum them up, so this node does it",
              context_.options.source);
    waiting_since_.reset();
    impatient_until_ = now() + kPatience;
  }
  return now() >= impatient_until_;
}

void SharedWork::copy(Pull::Goal goal, bool would_make, Callback<Status> done) {
  WEIR_CHECK(!done_);
  round_ = {std::move(goal), peers_, would_make && is_patient() ? ahead_ : 0};
  done_ = std::move(done);
  ask_next();
}

void SharedWork::ask_next() {
  while (round_.asked < round_.peers.size()) {
    const NodeName& peer = round_.goal.peer = round_.peers[round_.asked++];
    const auto until = left_alone_until_.find(peer);
    if (until != left_alone_until_.end() && now() < until->second) continue;
    return start_pull_(round_.goal,
                       lifetime_.guard(std::bind_front(&SharedWork::take, this, peer)));
  }
  waiting_since_.reset();
  finish(unavailable("no peer has a copy"));
}

void SharedWork::take(const NodeName& peer, const Status& copied) {
  if (copied.ok()) {
    waiting_since_.reset();
    return finish(copied);
  }
  if (!absl::IsNotFound(copied)) {
    log::info("{}: cannot copy a compacted file or a rollup: {}", context_.options.source,
              message_of(copied));
    left_alone_until_[peer] = now() + kLeaveAloneFor;
  } else if (round_.asked <= round_.awaited) {
    waited_at_ = now();
    waiting_since_ = waiting_since_.value_or(waited_at_);
    return finish(copied);
  }
  ask_next();
}

void SharedWork::finish(const Status& status) {
  runtime_.post([done = std::exchange(done_, nullptr), status]() mutable { done(status); });
}

}  // namespace weir::storage::exchange

// The node's part in noticing that a machine was reverted with its memory (revert_detector.h).
#include "base/log.h"
#include "base/wall.h"
#include "consensus/node.h"

namespace weir {
namespace {

constexpr Duration kOvertakenByMax = 250ms;

}  // namespace

void ReplicatedLog::Node::doubt_disk() {
  if (stopped_ || !has_peers()) return;
  change_proposer();
  open(true);
}

void ReplicatedLog::Node::shut_gate() {
  if (!core_) return;
  core_->shut_gate();
  wake();
}

void ReplicatedLog::Node::change_proposer() {
  proposals_.start_over(environment_.runtime.random() | 1);
}

void ReplicatedLog::Node::hear_stamp(const NodeName& voter, const Stamp& stamp) {
  using enum RevertDetector::Verdict;
  if (!core_ || !group_.is_member(voter)) return;
  const RevertDetector::Verdict verdict = reverts_.hear(voter, stamp);
  // A gate that was passed without this peer may have been passed before a snapshot.
  if (verdict == sound || (verdict == reverted_or_restarted && !core_->gate().heard())) return;
  log::warning("{}: {} knows more of this node than it does itself, so it passes its gate again",
               options_.channel, voter);
  doubt_disk();
}

// Until a reverted leader hears a peer, it sends other entries for positions that it has filled.
bool ReplicatedLog::Node::is_overtaken_append(const raft::Message& message) {
  if (!std::holds_alternative<raft::Append>(message.body)) return false;
  const std::pair appender(message.term, message.stamp.run);
  if (std::exchange(appender_, appender) != appender || message.sent_at > newest_append_at_) {
    newest_append_at_ = message.sent_at;
  }
  return add_saturating(message.sent_at.count(), kOvertakenByMax.count()) <
         newest_append_at_.count();
}

}  // namespace weir

// The node's part in bringing the application up to the committed log. The application may be
// behind the log's base (it lost files) or ahead of the log's end (it was quicker to the disk).
#include "base/log.h"
#include "consensus/node.h"

namespace weir {
namespace {

// Between two batches the loop gets to its other work.
constexpr size_t kBatchBytesMax = size_t{1} << 20;
constexpr int kRetryTicks = 4;
// Entries that are still to be applied may fill the cache this many times over.
constexpr int kUnappliedCacheFactor = 4;

}  // namespace

void ReplicatedLog::Node::trim(Position position) {
  snapshot_ = std::max(snapshot_, position);
  trim_wanted_ = std::max(trim_wanted_, position);
  wake();
}

void ReplicatedLog::Node::pause_applying(bool paused) {
  if (std::exchange(paused_, paused) && !paused) wake();
}

void ReplicatedLog::Node::feed_application() {
  core_->evict(applied_.position, options_.cache_bytes_max);
  core_->evict(core_->log().synced(), kUnappliedCacheFactor * options_.cache_bytes_max);
  if (paused_ || loading_ || catching_up_ || environment_.runtime.now() < retry_at_) return;
  if (catch_up_if_behind() || !find_applied_in_log()) return;

  const raft::EntryLog& log = core_->log();
  Entries entries = log.slice(applied_.position, log.committed(), kBatchBytesMax);
  if (entries.empty()) return;
  if (entries.front().payload) return apply(entries);
  loading_ = true;
  load(std::move(entries), [this](const Entries& loaded) {
    loading_ = false;
    if (!loaded.empty()) return apply(loaded);
    retry_at_ = environment_.runtime.now() + kRetryTicks * options_.tick;
  });
}

bool ReplicatedLog::Node::catch_up_if_behind() {
  if (core_->wanted_base() && core_->wanted_base()->position <= snapshot_) {
    core_->install();
    wake();
  }
  const raft::Point& base = core_->log().base();
  // A target may fall: the only node that had reached it may be gone, and its successor may have
  // sent the entries instead.
  if (catch_up_target_ || core_->wanted_base() || base.position > applied_.position) {
    catch_up_target_ = core_->wanted_base().value_or(base).mark();
  }
  if (!catch_up_target_) return false;

  const LogMark target = *catch_up_target_;
  std::vector<NodeName> peers = group_.other_voters();
  std::ranges::stable_partition(peers, [&](const auto& peer) { return peer == core_->leader(); });
  catching_up_ = true;
  application_.catch_up(target, peers, lifetime_.guard([this, target](Result<LogMark> reached) {
    // Posted, since the application may answer at once.
    environment_.runtime.post(lifetime_.guard(
        [this, target, reached = std::move(reached)] { on_caught_up(target, reached); }));
  }));
  return true;
}

void ReplicatedLog::Node::on_caught_up(LogMark target, const Result<LogMark>& reached) {
  catching_up_ = false;
  if (!reached.ok() || reached->position < target.position) {
    log::debug("catching up to {}: {}", target.position, message_of(reached.status()));
    retry_at_ = environment_.runtime.now() + kRetryTicks * options_.tick;
    return;
  }
  // This may be a step back: after a repair, a node may have applied more than its log now holds.
  applied_ = *reached;
  applied_point_.reset();
  snapshot_ = std::max(snapshot_, applied_.position);
  catch_up_target_.reset();
  proposals_.abandon_sent();
  ++catch_ups_;
  log::info("{}: caught up to {} from a peer's snapshot", options_.channel, applied_.position);
  wake();
}

bool ReplicatedLog::Node::find_applied_in_log() {
  if (applied_point_) return true;
  const raft::EntryLog& log = core_->log();
  if (log.holds(applied_)) {
    core_->learn_committed(applied_);
    applied_point_ = log.point(applied_.position);
    applied_at_ = environment_.runtime.now();
    wake();
    return true;
  }
  // A leader that has committed in its own term holds all that was ever committed.
  const bool knows_all = core_->leads() && log.point(log.committed()).term == core_->term();
  if (applied_.position <= log.committed() || knows_all) stop_diverged();
  return false;
}

void ReplicatedLog::Node::apply(const Entries& entries) {
  applied_at_ = environment_.runtime.now();
  bool opened = false;
  for (const auto& [head, payload] : entries) {
    if (paused_) return;
    applied_ = head.point.mark();
    applied_point_ = head.point;
    opened = opened || head.epoch != 0 || head.point.position == core_->announced();
    application_.apply({.position = head.point.position,
                        .hash = head.point.hash,
                        .log_time = head.point.log_time,
                        .wall_ns = head.wall_ns,
                        .epoch = head.epoch != 0 ? std::optional(head.epoch) : std::nullopt,
                        .payload = payload});
    // No stamp shows a revert if both peers have restarted while this machine was off.
    if (proposals_.has_forgotten(head.proposal, *payload)) change_proposer();
    proposals_.applied(head, applied_at_);
  }
  if (opened || applied_.position < core_->log().committed()) wake();
}

void ReplicatedLog::Node::stop_diverged() {
  stop({"log_diverged",
        fmt::format("this node's history up to position {} is not the one that its peers agree on",
                    applied_.position),
        "Stop this node, move its data folder aside, and start it empty."});
}

bool ReplicatedLog::Node::in_leaders_epoch() const {
  return !core_->leader().empty() && applied_point_ && applied_point_->term == core_->term() &&
         applied_.position >= core_->announced();
}

}  // namespace weir

// What the node tells people and monitoring about itself.
#include <fmt/ranges.h>

#include "base/formats.h"
#include "consensus/node.h"

namespace weir {
namespace {

// An election or a restart is over well before this.
constexpr Duration kAlarmAfter = 10s;
// A follower refuses votes for six of its ticks, the first of which may come at once.
constexpr int kLeaseTicks = 5;
// Most of a proposal's life.
constexpr int kStandStillTicks = 60;
// Its own port may be to blame, and then another leader is no help.
constexpr Duration kComplainAgainAfter = 1min;
// Longer than a hand-over, or the rest of an election.
constexpr int kAwaitLeaderTicks = 10;

Alarm waiting_alarm(const raft::Core& core) {
  const std::vector<NodeName> silent = core.gate().waiting_for();
  if (!silent.empty()) {
    return {"log_gate_waiting",
            fmt::format("{} cannot tell whether its disk is current until it hears from {}",
                        core.group().self, fmt::join(silent, " and ")),
            "Start that node, on an empty disk if need be. An override carries on without it, and "
            "loses any saved writes that only it still holds."};
  }
  const raft::Membership membership = core.log().last().membership;
  if (membership.is_wide()) {
    return {"log_no_leader", fmt::format("{} has no leader to follow", core.group().self),
            "Check that three of the four nodes run, reach each other and have working disks."};
  }
  if (membership.stage == raft::Stage::all) {
    return {"log_no_leader", fmt::format("{} has no leader to follow", core.group().self),
            "Check that two of the three voters run, reach each other and have working disks."};
  }
  std::vector<NodeName> pair = core.group().voters;
  std::erase_if(pair,
                [&](const NodeName& name) { return !core.group().decides(name, membership); });
  return {"log_no_leader",
          fmt::format("the third node is voted out, so a leader needs both {}",
                      fmt::join(pair, " and ")),
          "Start the missing one, on an empty disk if need be. An override lets the voted-out "
          "node stand in, and loses any saved writes that only the missing one still holds."};
}

std::optional<Alarm> voter_alarm(const VoterHealth& voter) {
  if (voter.silent_for >= kAlarmAfter) {
    return Alarm{"log_voter_down",
                 fmt::format("{} does not answer{}, so one more failure stops writes", voter.name,
                             voter.voted_out ? " and is voted out" : ""),
                 "Start it, or start an empty node under its name. It rejoins by itself."};
  }
  if (voter.fit && voter.stalled_for >= kAlarmAfter) {
    return Alarm{"log_voter_down",
                 fmt::format("{} answers but stores no entries, so it cannot help to save writes",
                             voter.name),
                 "Unless it is catching up, check that large packets pass between the nodes."};
  }
  if (!voter.voted_out || !voter.reachable) return std::nullopt;
  return Alarm{
      "log_voter_down",
      fmt::format("{} is back but still voted out, so one more failure stops writes", voter.name),
      "It rejoins once it has caught up. If it does not, check its disk and its network."};
}

std::optional<Alarm> log_node_alarm(const VoterHealth& node) {
  if (std::max(node.silent_for, node.stalled_for) < kAlarmAfter) return std::nullopt;
  return Alarm{
      "log_voter_down",
      fmt::format("the log node {} stores no entries, so a power cut may stop the link", node.name),
      "Start it, on an empty disk if need be. It rejoins by itself."};
}

}  // namespace

void ReplicatedLog::Node::watch_progress() {
  // Those have an alarm of their own, which must not be followed by another once a leader is back.
  if (environment_.runtime.now() - served_at_ >= kAlarmAfter) proposals_.failures().forget();
  const bool moved = std::exchange(applied_at_tick_, applied_.position) != applied_.position;
  behind_ticks_ = moved || applied_.position >= core_->saved() ? 0 : behind_ticks_ + 1;
  core_->set_condition({ailing_ || !keeps_up(), is_ill_served(), stopping_, may_widen()});
}

// The log node knows nothing of the application, and so could not announce a notice.
bool ReplicatedLog::Node::may_widen() const {
  return group_.is_log_node() ||
         (!group_.log_node.empty() && is_in_force(kFormatsOf050) && application_.notices().empty());
}

bool ReplicatedLog::Node::is_ill_served() {
  const Position received = core_->received();
  const bool starves =
      std::exchange(received_at_tick_, received) == received && received < core_->saved();
  unserved_ticks_ = starves && proposals_.waiting_bytes() > 0 ? unserved_ticks_ + 1 : 0;
  const int patience = raft::kStandsStillTicks + raft::ticks_to_carry(proposals_.waiting_bytes());
  if (core_->leads() || !in_leaders_epoch() || !core_->disk_well() || catch_up_target_ ||
      std::max(unserved_ticks_, proposals_.unheard_ticks()) <= patience + 1) {
    return false;
  }
  const Duration now = environment_.runtime.now();
  if (now >= complained_.second + kComplainAgainAfter) complained_ = {core_->term(), now};
  return complained_.first == core_->term();
}

bool ReplicatedLog::Node::may_stop() const {
  return !has_peers() || !core_ || !core_->gate().is_open() || core_->may_stop() ||
         environment_.runtime.now() - served_at_ >= kAwaitLeaderTicks * options_.tick;
}

bool ReplicatedLog::Node::keeps_up() const {
  return !catch_up_target_ && behind_ticks_ < kStandStillTicks;
}

bool ReplicatedLog::Node::gets_no_entries() const {
  if (!core_ || core_->leads()) return false;
  if (!core_->leader().empty()) return core_->received() < core_->saved();
  // Two nodes that hear each other may elect a leader at any moment.
  return environment_.runtime.now() - heard_at_ >= kStandStillTicks * options_.tick;
}

bool ReplicatedLog::Node::saves_proposals() const {
  const bool in_step = role() == LogRole::leader || role() == LogRole::follower;
  if (!in_step || core_->leader().empty() || !disk_error_.ok() || !keeps_up() ||
      proposals_.are_unheard()) {
    return false;
  }
  size_t working = 0;
  for (const VoterHealth& voter : core_->voters()) {
    const bool stands_still =
        std::max(voter.silent_for, voter.stalled_for) >= kStandStillTicks * options_.tick;
    if (stands_still && voter.name == group_.self) return false;
    if (!stands_still && !voter.voted_out) ++working;
  }
  return core_->voters().empty() || working >= group_.quorum(core_->log().last().membership);
}

LogRole ReplicatedLog::Node::role() const {
  if (stopped_) return LogRole::stopped;
  if (!core_ || !core_->gate().is_open()) return LogRole::gated;
  if (core_->leads() && in_leaders_epoch()) return LogRole::leader;
  return core_->leads() || core_->stands() ? LogRole::candidate : LogRole::follower;
}

bool ReplicatedLog::Node::holds_lease() const {
  return role() == LogRole::leader &&
         core_->led_since(environment_.runtime.now() - kLeaseTicks * options_.tick);
}

Duration ReplicatedLog::Node::log_time() const {
  if (!applied_point_) return {};
  return applied_point_->log_time + (environment_.runtime.now() - applied_at_);
}

LogStatus ReplicatedLog::Node::status() const {
  LogStatus status{.role = role(),
                   .applied = applied_.position,
                   .catching_up = catching_up_,
                   .saves = saves_proposals(),
                   .alarms = alarms()};
  if (!core_) return status;
  status.leader = core_->leader();
  status.term = core_->term().value;
  status.first = core_->log().base().position + 1;
  status.last = core_->log().last().position;
  status.committed = core_->log().committed();
  status.waiting_for = core_->gate().waiting_for();
  if (core_->gate().heard()) status.floor = core_->gate().floor().position;
  status.voters = core_->voters();
  const raft::Membership membership = core_->log().last().membership;
  status.is_wide = membership.is_wide();
  for (const NodeName& voter : group_.voters) {
    if (group_.decides(voter, membership)) status.deciders.push_back(voter);
  }
  return status;
}

std::vector<Alarm> ReplicatedLog::Node::alarms() const {
  if (stopped_) return {*stopped_};
  std::vector<Alarm> alarms;
  if (!disk_error_.ok()) {
    alarms.push_back({"log_disk_failing", "the log's disk fails: " + message_of(disk_error_),
                      "Free space or replace the disk. The node resumes by itself."});
  }
  if (!core_) return alarms;
  if (core_->leader().empty() && environment_.runtime.now() - served_at_ >= kAlarmAfter) {
    alarms.push_back(waiting_alarm(*core_));
  }
  for (const VoterHealth& voter : core_->voters()) {
    std::optional<Alarm> alarm =
        group_.is_voter(voter.name) ? voter_alarm(voter) : log_node_alarm(voter);
    if (alarm) alarms.push_back(*std::move(alarm));
  }
  if (alarms.empty() && proposals_.failures().length(environment_.runtime.now()) >= kAlarmAfter) {
    alarms.push_back(
        {"log_saves_nothing",
         fmt::format("writes through {} keep failing, though it has a leader", group_.self),
         "Check that large packets pass between the nodes, and that their disks are not slow."});
  }
  return alarms;
}

void ReplicatedLog::Node::report(Metrics& metrics) const {
  const LogStatus now = status();
  const auto gauge = [&](const char* name, const char* help, auto value) {
    metrics.gauge(name, help, static_cast<double>(value));
  };
  const auto counter = [&](const char* name, const char* help, uint64_t value) {
    metrics.counter(name, help, static_cast<double>(value));
  };
  gauge("weir_log_leader", "1 on the node that leads", now.role == LogRole::leader);
  gauge("weir_log_gated", "1 while the boot gate is shut", now.role == LogRole::gated);
  gauge("weir_log_term", "Rises with each election", now.term);
  gauge("weir_log_first_position", "The oldest entry kept", now.first.value);
  gauge("weir_log_committed_position", "The newest entry known to be saved", now.committed.value);
  gauge("weir_log_applied_position", "The newest entry applied here", now.applied.value);
  gauge("weir_log_waiting_bytes", "Proposals that await their outcome", proposals_.waiting_bytes());
  counter("weir_log_repairs_total", "Damaged logs that were cut and refetched", repairs_);
  counter("weir_log_catch_ups_total", "Snapshots fetched from peers", catch_ups_);
  counter("weir_log_bad_messages_total", "Unreadable messages from peers", bad_messages_);
  gauge("weir_log_voted_out", "1 while a long-dead voter is voted out",
        std::ranges::any_of(now.voters, [this](const VoterHealth& one) {
          return one.voted_out && group_.is_voter(one.name);
        }));
  if (!group_.log_node.empty()) gauge("weir_log_wide", "1 while the log node counts", now.is_wide);
  for (const VoterHealth& voter : now.voters) {
    metrics.gauge("weir_log_voter_fit", "1 if the voter answers, is current and has a working disk",
                  voter.fit ? 1 : 0, {{"voter", voter.name}});
  }
}

}  // namespace weir

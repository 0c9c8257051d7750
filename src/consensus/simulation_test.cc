// Whole groups under random faults, from a seed.
#include "consensus/test_cluster.h"

namespace weir::testing {
namespace {

struct Coverage {
  uint64_t lost_disks = 0;
  uint64_t boots_as_a_pair = 0;
  uint64_t catch_ups = 0;
  uint64_t overrides = 0;
  uint64_t entries = 0;
  uint64_t led_by_log_node = 0;
};

class Storm {
 public:
  Storm(uint64_t seed, bool routine, bool has_log_node, Coverage& coverage)
      : cluster_(seed), coverage_(coverage) {
    if (has_log_node) cluster_.add_log_node();
    cluster_.entries_are_routine = routine;
    cluster_.options.vote_out_after = dice_.chance(0.7) ? 1200ms : 60s;
    cluster_.options.cache_bytes_max = dice_.chance(0.5) ? 300 : 1 << 20;
    cluster_.options.append_bytes_max = dice_.chance(0.5) ? 1 : 1 << 20;
    cluster_.network.faults = {.delay_max = dice_.chance(0.3) ? 40ms : 1ms,
                               .loss = dice_.chance(0.3) ? 0.05 : 0,
                               .duplication = dice_.chance(0.3) ? 0.05 : 0,
                               .reordering = dice_.chance(0.3) ? 0.05 : 0};
    for (Member& member : cluster_.members) {
      member.machine.lane_delay_max = dice_.chance(0.3) ? 80ms : 1ms;
    }
    cluster_.start();
  }

  void rage() {
    const uint64_t calm = 2 + dice_.below(12);
    for (int step = 0; step < 300 && !::testing::Test::HasFailure(); ++step) {
      Member& member = any_member();
      if (member.log) use(member);
      if (dice_.below(calm) == 0) strike(any_member());
      if (!member.log && &member != long_dead_ && dice_.chance(0.4)) member.start();
      cluster_.scheduler.run_for(dice_.between(0ms, dice_.chance(0.3) ? 400ms : 10ms));
      observe();
    }
  }

  void heal() {
    cluster_.network.faults = {};
    for (Member& member : cluster_.members) {
      member.machine.disk.faults = {};
      if (!member.log) continue;
      member.log->pause_applying(false);
    }
    cluster_.start();
    cluster_.scheduler.run_for(6s);
    for (Member& member : cluster_.members) {
      ASSERT_TRUE(cluster_.write(member)) << member.machine.self() << " cannot write" << describe();
      coverage_.catch_ups += member.catch_ups;
    }
    ASSERT_TRUE(cluster_.converges());
    for (const VoterHealth& voter : cluster_.await_leader()->log->status().voters) {
      EXPECT_TRUE(voter.fit && !voter.voted_out) << voter.name << describe();
    }
    EXPECT_TRUE(may_announce_loss_ || !cluster_.announced.after_loss) << "a false alarm";
    coverage_.entries += cluster_.history.last().value;
  }

 private:
  std::string describe() const {
    std::string text;
    for (const Member& member : cluster_.members) {
      const LogStatus now = member.log->status();
      text += fmt::format("\n{}: {} under '{}' in term {}, log {}..{}, committed {}, applied {}",
                          member.machine.self(), name_of(now.role), now.leader, now.term, now.first,
                          now.last, now.committed, now.applied);
      for (const Alarm& alarm : now.alarms) text += "; " + alarm.message;
    }
    return text;
  }

  Member& any_member() { return cluster_.members[dice_.below(cluster_.members.size())]; }

  void use(Member& member) {
    for (uint64_t n = dice_.below(4); n > 0; --n) cluster_.propose(member, dice_.below(100));
    if (dice_.chance(0.05)) member.snapshot_and_trim();
    if (dice_.chance(0.05)) backups_[&member] = member.machine.disk.image();
    if (dice_.chance(0.02)) member.log->hand_over().IgnoreError();
    if (overriding_ && dice_.chance(0.1) && member.log->override_gate().ok()) ++coverage_.overrides;
    member.log->pause_applying(dice_.chance(0.05));
  }

  void strike(Member& member) {
    fake::Disk::Faults& disk = member.machine.disk.faults;
    switch (dice_.below(23)) {
      case 0:
        return crash(member, false);
      case 1:
        return crash(member, true);
      case 2:
        return crash_within_a_write(member);
      case 3:
        return black_out();
      case 4:
        return member.machine.pause_for(dice_.between(0ms, 2s));
      case 5:
        return cluster_.network.isolate(member.machine.self());
      case 6:
        cluster_.network.faults.cut.emplace(member.machine.self(), any_member().machine.self());
        return;
      case 7:
        disk.sync_failure = 0.3;
        return;
      case 8:
        disk.capacity_bytes = member.machine.disk.used_bytes() + dice_.below(300);
        return;
      case 9:
        long_dead_ = dice_.chance(0.7) && long_dead_ == nullptr ? &member : nullptr;
        return crash(member, true);
      case 10:
      case 11:
        return lose_disk(member);
      case 12:
        return topple_leaders();
      case 13:
        return forget_at_the_worst_moment(member);
      case 14:
        return stay_away(member);
      case 15:
        return stop(member);
      case 16:
        cluster_.network.faults.narrow = {member.machine.self()};
        cluster_.network.faults.narrow_bytes = 200 + dice_.below(100);
        return;
      default:
        return mend();
    }
  }

  // At any moment of a planned stop.
  void stop(Member& member) {
    if (member.log) member.log->prepare_to_stop();
    cluster_.scheduler.run_until([&] { return !member.log || member.log->may_stop(); },
                                 dice_.between(0s, 2s));
    crash(member, false);
  }

  void mend() {
    cluster_.network.faults.narrow.clear();
    cluster_.network.faults.cut.clear();
    for (Member& member : cluster_.members) {
      member.machine.disk.faults.sync_failure = 0;
      member.machine.disk.faults.capacity_bytes = fake::Disk::Faults().capacity_bytes;
    }
  }

  static void crash(Member& member, bool power) {
    power ? member.lose_power() : member.kill();
    member.machine.disk.thaw();
  }

  void crash_within_a_write(Member& member) {
    member.machine.disk.faults.changes_until_frozen = dice_.below(10);
    member.machine.disk.faults.on_frozen = [this, &member] {
      cluster_.scheduler.at({}, [this, &member] { crash(member, dice_.chance(0.5)); });
    };
  }

  // Cuts each new leader off within moments, which leaves logs of many terms side by side.
  void topple_leaders() {
    uint64_t term = 0;
    Member* leader = nullptr;
    const auto elected = [&] {
      for (Member& member : cluster_.members) {
        const LogStatus now = member.log ? member.log->status() : LogStatus();
        if (now.leader != member.machine.self() || now.term <= term) continue;
        term = now.term;
        leader = &member;
        return true;
      }
      return false;
    };
    const double loss = std::exchange(cluster_.network.faults.loss, dice_.chance(0.5) ? 0.2 : 0);
    for (int round = 0; round < 5 && dice_.run_until(elected, 3s); ++round) {
      if (dice_.chance(0.5))
        dice_.run_for(dice_.between(0ms, 6 * cluster_.network.faults.delay_max));
      cluster_.network.faults.cut.clear();
      cluster_.network.isolate(leader->machine.self());
      if (leader->log) cluster_.propose(*leader);
    }
    cluster_.network.faults.loss = loss;
  }

  void work_for(Duration length) {
    for (int step = 0; step < 8; ++step) {
      if (Member& member = any_member(); member.log) cluster_.propose(member);
      dice_.run_for(length / 8);
    }
  }

  void calm_down() {
    mend();
    long_dead_ = nullptr;
    cluster_.start();
    work_for(1s);
    observe();
  }

  // Long enough to be voted out. The backups then hold a membership that may soon be stale.
  void stay_away(Member& member) {
    calm_down();
    cluster_.network.isolate(member.machine.self());
    work_for(dice_.between(1s, 3s));
    for (Member& other : cluster_.members) backups_[&other] = other.machine.disk.image();
    if (dice_.chance(0.5)) forget_at_the_worst_moment(any_member());
  }

  // `member` and one witness save writes. Then it forgets them, and can reach only the third node.
  void forget_at_the_worst_moment(Member& member) {
    if (dice_.chance(0.7)) calm_down();
    const NodeName laggard = any_member().machine.self();
    cluster_.network.faults.cut.clear();
    cluster_.network.isolate(laggard);
    work_for(dice_.between(0ms, 2s));
    lose_disk(member);
    cluster_.network.faults.cut.clear();
    for (const NodeName& voter : cluster_.options.voters) {
      if (voter != laggard && voter != member.machine.self()) cluster_.network.isolate(voter);
    }
    if (!member.log) member.start();
    work_for(2s);
  }

  void black_out() {
    for (Member& member : cluster_.members) crash(member, true);
  }

  // The fault model allows one such node at a time, until it is through its gate.
  void lose_disk(Member& member) {
    if (overriding_) return crash(member, true);
    if (amnesiac_ != nullptr && amnesiac_ != &member) return;
    amnesiac_ = &member;
    ++coverage_.lost_disks;
    // A node that has yet to get its first entry looks like one that has lost them all.
    may_announce_loss_ = may_announce_loss_ || !has_spread_;
    crash(member, true);
    fake::Disk& disk = member.machine.disk;
    if (dice_.chance(0.7)) return disk.restore(dice_.chance(0.7) ? backups_[&member] : Image());
    for (const auto& [path, bytes] : disk.image()) {
      if (path.starts_with("/data/log/") && !bytes.empty() && dice_.chance(0.4)) {
        disk.flip_bit(path, dice_.below(bytes.size() * 8));
      }
    }
  }

  void observe() {
    for (Member& member : cluster_.members) {
      if (member.log && member.log->status().leader == "d") ++coverage_.led_by_log_node;
      ASSERT_FALSE(member.is(LogRole::stopped)) << member.log->status().alarms.at(0).message;
    }
    for (const Member& member : cluster_.members) {
      if (has_spread_ || !member.is(LogRole::leader)) continue;
      has_spread_ = std::ranges::none_of(member.log->status().voters, [](const VoterHealth& one) {
        return one.synced == Position{};
      });
    }
    if (amnesiac_ == nullptr || !amnesiac_->log || amnesiac_->is(LogRole::gated)) return;
    if (long_dead_ != nullptr) ++coverage_.boots_as_a_pair;
    amnesiac_ = nullptr;
  }

  using Image = fake::Disk::Image;
  Cluster cluster_;
  fake::Scheduler& dice_ = cluster_.scheduler;
  Coverage& coverage_;
  // An override may lose nothing as long as no disk has.
  bool overriding_ = dice_.chance(0.15);
  std::map<Member*, Image> backups_;
  Member* amnesiac_ = nullptr;
  Member* long_dead_ = nullptr;
  bool has_spread_ = false;  // every disk has had an entry
  bool may_announce_loss_ = false;
};

void run_storms(bool has_log_node) {
  const auto [first, count] = seeds_to_run(200);
  Coverage coverage;
  for (uint64_t seed = first; seed < first + count && !::testing::Test::HasFailure(); ++seed) {
    for (const bool routine : {false, true}) {
      SCOPED_TRACE(fmt::format("seed {}{}", seed, routine ? ", routine entries" : ""));
      Storm storm(seed, routine, has_log_node, coverage);
      storm.rage();
      if (!::testing::Test::HasFailure()) storm.heal();
    }
  }
  fmt::print("{} entries, {} lost disks, {} of them beside a dead node, {} snapshots fetched\n",
             coverage.entries, coverage.lost_disks, coverage.boots_as_a_pair, coverage.catch_ups);
  if (count < 200) return;
  EXPECT_GT(coverage.boots_as_a_pair, 0);
  EXPECT_GT(coverage.catch_ups, 0);
  EXPECT_GT(coverage.overrides, 0);
  EXPECT_EQ(coverage.led_by_log_node > 0, has_log_node);
}

TEST(Simulation, OneHistorySurvivesEveryFaultAndTheGroupRecovers) { run_storms(false); }

TEST(Simulation, SoDoesThatOfAGroupWithALogNode) { run_storms(true); }

}  // namespace
}  // namespace weir::testing

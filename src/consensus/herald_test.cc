// What a new leader announces: notices, and that two disks have lost entries.
#include "consensus/test_cluster.h"

namespace weir::testing {
namespace {

using Image = fake::Disk::Image;

class Announcing : public ::testing::Test {
 protected:
  void SetUp() override {
    cluster.start();
    leader = cluster.await_leader();
    ASSERT_NE(leader, nullptr);
    for (Member& member : cluster.members) {
      if (&member != leader) third = std::exchange(second, &member);
    }
    write_for(1s);
  }

  void write_for(Duration length) {
    for (int i = 0; i < 10; ++i) {
      ASSERT_TRUE(cluster.write(*leader));
      cluster.scheduler.run_for(length / 10);
    }
  }
  static void put_back(Member& member, const Image& image = {}) {
    member.kill();
    member.machine.disk.restore(image);
  }
  bool announces_loss() {
    cluster.start();
    cluster.scheduler.run_for(5s);
    EXPECT_TRUE(cluster.write(*third));
    return cluster.announced.after_loss;
  }

  Cluster cluster;
  Member* leader = nullptr;
  Member* second = nullptr;
  Member* third = nullptr;
};

TEST_F(Announcing, OneEmptyDiskIsNoLoss) {
  put_back(*leader);
  EXPECT_FALSE(announces_loss());
}

TEST_F(Announcing, OneEmptyDiskBesideANodeThatIsFarBehindIsNoLoss) {
  third->kill();
  write_for(5min);
  second->snapshot_and_trim();
  write_for(1s);
  put_back(*leader);
  EXPECT_FALSE(announces_loss());
}

TEST_F(Announcing, TwoEmptyDisksAreAPossibleLossThoughTheSurvivorHasRestarted) {
  put_back(*leader);
  put_back(*second);
  third->lose_power();
  EXPECT_TRUE(announces_loss());
}

TEST_F(Announcing, TwoOldDisksAreAPossibleLoss) {
  const Image first = leader->machine.disk.image();
  const Image other = second->machine.disk.image();
  write_for(2s);
  put_back(*leader, first);
  put_back(*second, other);
  EXPECT_TRUE(announces_loss());
}

TEST_F(Announcing, ASurvivorThatHasRestartedKnowsOldDisksByWhatItHasTrimmed) {
  const Image first = leader->machine.disk.image();
  const Image other = second->machine.disk.image();
  write_for(2min);
  third->snapshot_and_trim();
  write_for(1s);
  put_back(*leader, first);
  put_back(*second, other);
  third->lose_power();
  EXPECT_TRUE(announces_loss());
}

TEST_F(Announcing, ANoticeDeposesALeaderThatWasElectedWithoutIt) {
  second->own_notices = {"x"};
  second->log->shut_gate();
  cluster.scheduler.run_for(5s);
  EXPECT_EQ(cluster.announced.notices, std::set<std::string>{"x"});
}

TEST_F(Announcing, ANoticeIsHeardThoughItsNodeIsGoneOnceItHasAnsweredAGate) {
  for (Member& member : cluster.members) member.lose_power();
  second->own_notices = {"x"};
  cluster.start();
  ASSERT_TRUE(cluster.scheduler.run_until(
      [&] { return leader->log->status().floor > Position{} && !third->is(LogRole::gated); }, 1s));
  second->kill();
  ASSERT_TRUE(cluster.write(*third));
  EXPECT_EQ(cluster.announced.notices, std::set<std::string>{"x"});
}

// Two nodes lose their disks under load, or are put back to where they were some seconds before.
void lose_two_disks(uint64_t seed, int& losses) {
  Cluster cluster(seed);
  fake::Scheduler& dice = cluster.scheduler;
  cluster.entries_are_routine = true;
  cluster.start();
  ASSERT_NE(cluster.await_leader(), nullptr);
  const auto work = [&](int writes) {
    for (; writes > 0; --writes) {
      cluster.propose(cluster.members[dice.below(3)]);
      dice.run_for(dice.between(0ms, 40ms));
    }
  };
  work(30);
  Member& survivor = cluster.members[dice.below(3)];
  std::map<Member*, Image> images;
  for (Member& member : cluster.members) {
    if (&member != &survivor)
      images[&member] = dice.chance(0.5) ? member.machine.disk.image() : Image();
  }
  work(100);
  if (dice.chance(0.3)) cluster.network.isolate(survivor.machine.self());
  work(static_cast<int>(dice.below(100)));
  for (auto& [member, image] : images) {
    member->kill();
    member->machine.disk.restore(image);
  }
  cluster.network.faults.cut.clear();
  dice.run_for(dice.between(1500ms, 8s));
  const Position kept = survivor.log->status().last;
  losses += cluster.history.last() > kept ? 1 : 0;
  cluster.history.forget_after(survivor.applied.position);
  for (auto& [member, image] : images) {
    member->start();
    dice.run_for(dice.between(0s, 2s));
  }
  dice.run_for(5s);
  ASSERT_TRUE(cluster.write(survivor));
  EXPECT_TRUE(cluster.announced.after_loss);
  EXPECT_GT(survivor.applied.position, kept);
}

TEST(Simulation, TheLossOfTwoDisksIsAlwaysAnnounced) {
  int losses = 0;
  const auto [first, count] = seeds_to_run(100);
  for (uint64_t seed = first; seed < first + count && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    lose_two_disks(seed, losses);
  }
  fmt::print("{} of {} runs lost saved entries\n", losses, count);
  EXPECT_TRUE(count < 100 || losses > 0);
}

}  // namespace
}  // namespace weir::testing

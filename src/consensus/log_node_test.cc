// A fourth node that keeps only the log.
#include "consensus/test_cluster.h"

namespace weir::testing {
namespace {

class WithLogNode : public ::testing::Test {
 protected:
  void SetUp() override {
    cluster.add_log_node();
    cluster.start();
    leader = cluster.await_leader();
    ASSERT_NE(leader, nullptr);
    for (const char* name : {"a", "b", "c"}) {
      if (&cluster.named(name) != leader) third = std::exchange(second, &cluster.named(name));
    }
    wait(2s);
    ASSERT_TRUE(is_wide());
  }

  void wait(Duration length) { cluster.scheduler.run_for(length); }
  bool is_wide() { return second->log->status().is_wide; }
  void black_out_but_for(const Member* dead) {
    for (Member& member : cluster.members) member.lose_power();
    for (Member& member : cluster.members) {
      if (&member != dead) member.start();
    }
  }

  Cluster cluster;
  Member* leader = nullptr;
  Member* second = nullptr;
  Member* third = nullptr;
  Member& log_node() { return cluster.named("d"); }
};

TEST_F(WithLogNode, AnyThreeGoOnAfterAPowerCut) {
  for (Member& dead : cluster.members) {
    black_out_but_for(&dead);
    EXPECT_TRUE(cluster.write(&dead == second ? *third : *second)) << dead.machine.self();
    dead.start();
    wait(3s);
  }
  EXPECT_FALSE(cluster.announced.after_loss);
}

TEST_F(WithLogNode, ItHandsOnAWriteThatNoVoterWhichRunsHas) {
  const fake::Disk::Image early = second->machine.disk.image();
  cluster.network.isolate(third->machine.self());
  ASSERT_TRUE(cluster.write(*leader));
  cluster.network.faults.cut.clear();
  second->kill();
  second->machine.disk.restore(early);
  black_out_but_for(leader);
  ASSERT_TRUE(cluster.write(*third));
  EXPECT_TRUE(cluster.converges());
  EXPECT_FALSE(log_node().is(LogRole::leader));
}

TEST_F(WithLogNode, OnceItIsVotedOutTheVotersSurviveAFurtherDeath) {
  log_node().kill();
  EXPECT_TRUE(cluster.write(*second));
  wait(11s);
  EXPECT_FALSE(is_wide());
  EXPECT_TRUE(second->has_alarm("log_voter_down"));
  leader->kill();
  EXPECT_TRUE(cluster.write(*second));
  cluster.start();
  wait(3s);
  EXPECT_TRUE(is_wide());
}

TEST_F(WithLogNode, OnceADeadVoterIsVotedOutTheOthersDoWithoutIt) {
  third->kill();
  wait(11s);
  log_node().kill();
  EXPECT_TRUE(cluster.write(*second));
}

TEST_F(WithLogNode, EachNodeInTurnMayStopAtOnce) {
  for (Member& member : cluster.members) {
    member.log->prepare_to_stop();
    ASSERT_TRUE(cluster.scheduler.run_until([&] { return member.log->may_stop(); }, 1s));
    member.kill();
    EXPECT_TRUE(cluster.write(&member == second ? *third : *second));
    member.start();
    wait(3s);
    EXPECT_TRUE(is_wide());
  }
}

TEST_F(WithLogNode, ItDoesNotCountWhileAVoterDoesNotKnowIt) {
  third->kill();
  cluster.options.log_node.clear();
  third->start();
  wait(3s);
  EXPECT_FALSE(is_wide());
  EXPECT_TRUE(cluster.write(*third));
}

}  // namespace
}  // namespace weir::testing

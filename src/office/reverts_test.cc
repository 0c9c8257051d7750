// An office node whose machine is put back to a snapshot that has its memory.
#include "office/test_world.h"

namespace weir::office {
namespace {

class RevertedNode : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr Duration kLost = 20s;

  void SetUp() override {
    ASSERT_TRUE(world.eventually([&] { return world.read().ok() && world.open_replicas() == 3; }));
    world.link().divert = [this](const SharedBytes& file) { world.deliver(file, "o1"); };
    world.run_for(3s);
  }

  // o2 reboots after its snapshot, and works with o1 while o3 is cut off.
  void go_on_and_revert() {
    fake::Machine& snapshot = world.machine("o2");
    snapshot.suspend_for(kLost);
    snapshot.leave_network();
    const Duration reverts_at = world.scheduler.now() + kLost;
    later.emplace(world.network, "o2");
    later->disk.restore(snapshot.disk.image());
    std::unique_ptr<Office> office = world.open_on(*later);
    world.run_for(4s);
    world.network.isolate("o3");
    world.run_for(5s);
    EXPECT_EQ(world.read_on("o1").status(), ok());
    EXPECT_EQ(command_on("o1"), ok());
    world.link().loss = 1;
    world.run_for(reverts_at - world.scheduler.now());
    later->kill();
    office.reset();
    later->kill();
    later->leave_network();
    snapshot.join_network();
  }

  void lose_o1_and_heal() {
    world.link().loss = 1;
    world.crash("o1");
    world.network.faults.cut.clear();
  }

  Status command_on(const NodeName& node) {
    const auto begin = [&](const auto& done) {
      world.office(node).run({.verb = "token", .arguments = {{"name", "bob"}}}, done);
    };
    return world.outcome_of<Result<std::string>>(begin).status();
  }

  void expect_to_wait_for_o1() {
    for (const NodeName node : {"o2", "o3"}) {
      EXPECT_FALSE(world.read_on(node).ok()) << node;
      EXPECT_FALSE(world.confirm_on(node).ok()) << node;
    }
    world.run_for(5s);
    for (const NodeView& node : world.office("o3").overview().nodes) {
      if (node.name == "o1") continue;
      EXPECT_EQ(node.report.value().votes, node.name == "o3");
    }
    world.start("o1");
    for (const NodeName node : {"o2", "o3"}) {
      EXPECT_TRUE(world.eventually([&] { return world.read_on(node).ok(); })) << node;
      EXPECT_TRUE(world.eventually([&] { return world.confirm_on(node).ok(); })) << node;
    }
  }

  World world{{.seed = GetParam(), .nodes = 3}};
  std::optional<fake::Machine> later;
};

TEST_P(RevertedNode, MakesNoQuorumWithOneThatIsBehind) {
  go_on_and_revert();
  lose_o1_and_heal();
  expect_to_wait_for_o1();
}

TEST_P(RevertedNode, NorIfThatOneWasCutOffBeforeTheSnapshot) {
  world.network.isolate("o3");
  world.run_for(4s);
  world.network.isolate("o2");
  world.run_for(10ms);
  world.machine("o2").suspend_for(kLost);
  world.run_for(kLost);
  lose_o1_and_heal();
  expect_to_wait_for_o1();
}

// A machine whose steady clock leaps on waking gives the same run, even if it was reverted.
TEST_P(RevertedNode, ALongPauseCountsAsARestart) {
  world.network.isolate("o3");
  world.run_for(4s);
  world.network.isolate("o2");
  world.run_for(10ms);
  world.machine("o2").pause_for(kLost);
  world.run_for(kLost);
  lose_o1_and_heal();
  expect_to_wait_for_o1();
}

TEST_P(RevertedNode, ButNotBesideANodeThatHasLongBeenDead) {
  lose_o1_and_heal();
  world.run_for(12s);
  world.machine("o2").pause_for(kLost);
  world.run_for(kLost + 2s);
  EXPECT_TRUE(world.eventually([&] { return world.read_on("o3").ok(); }));
}

TEST_P(RevertedNode, APauseAndAStepOfTheClockAreNoRevert) {
  world.network.isolate("o3");
  world.run_for(4s);
  world.machine("o2").pause_for(5s);
  world.machine("o2").wall_origin_ns += Duration(1h).count();
  world.run_for(5s);
  lose_o1_and_heal();
  for (const NodeName node : {"o2", "o3"}) {
    EXPECT_TRUE(world.eventually([&] { return world.read_on(node).ok(); })) << node;
    EXPECT_EQ(world.confirm_on(node), ok()) << node;
  }
}

// To o2 and o3, this run is the same as one in which o2's machine goes on, answers with o1, and is
// then reverted.
TEST_P(RevertedNode, AMachineThatHasStoodStillCountsAsRestarted) {
  for (const NodeName node : {"o2", "o3"}) world.network.isolate(node);
  world.run_for(10ms);
  world.machine("o2").suspend_for(kLost);
  world.run_for(kLost);
  lose_o1_and_heal();
  expect_to_wait_for_o1();
}

// An override lets o2 pass its gates without o3. So o3 knows nothing of the run in the snapshot.
TEST_P(RevertedNode, NorIfItHadNotHeardThatOneSinceItsStart) {
  world.network.isolate("o3");
  world.restart("o2");
  world.run_for(2s);
  ASSERT_EQ(world.office("o2").open_directory_gate("ada").status(), ok());
  ASSERT_TRUE(world.eventually([&] { return world.read_on("o2").ok(); }));
  world.network.isolate("o2");
  world.run_for(10ms);
  world.scheduler.at(world.scheduler.now() + 1ms, [&] { world.network.faults.cut.clear(); });
  go_on_and_revert();
  lose_o1_and_heal();
  expect_to_wait_for_o1();
}

INSTANTIATE_TEST_SUITE_P(Seeds, RevertedNode, testing::Range<uint64_t>(1, 4));

}  // namespace
}  // namespace weir::office

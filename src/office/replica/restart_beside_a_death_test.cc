// One node is dead, and another restarts. The replicas of s01 are o1, o2 and o3.
#include "office/test_world.h"

namespace weir::office {
namespace {

bool answers_within(World& world, Duration limit, const std::string& source = "s01") {
  return world.eventually([&] { return world.read(source).ok(); }, limit);
}

// Only o1 and o2 get the last files, and a read shows them. Returns o2's disk from before that.
fake::Disk::Image show_more_than_o3_has(World& world) {
  world.link().divert = [&](const SharedBytes& file) { world.deliver(file, "o1"); };
  world.run_for(5s);
  fake::Disk::Image old = world.machine("o2").disk.image();
  world.network.isolate("o3");
  world.run_for(2s);
  EXPECT_TRUE(world.read_on("o1").ok());
  world.link().loss = 1;
  world.run_for(10ms);
  world.crash("o1");
  return old;
}

TEST(RestartBesideADeath, ReadsResumeSoonAfterARestartAtAnyMomentAfterADeath) {
  for (const Duration wait : {0ms, 100ms, 1000ms, 20'000ms}) {
    for (const bool is_wiped : {false, true}) {
      World world({.nodes = is_wiped ? 5U : 6U});
      world.run_for(5s);
      const auto through_ns = world.read().value().status.complete_through_ns;
      world.crash("o1");
      world.run_for(wait);
      is_wiped ? world.restart_from("o2", {}) : world.restart("o2");
      ASSERT_TRUE(answers_within(world, 5s)) << wait.count() << is_wiped;
      EXPECT_GE(world.read().value().status.complete_through_ns, through_ns);
    }
  }
}

TEST(RestartBesideADeath, EveryOtherNodeMayRestartInTurnWhileOneIsDead) {
  const std::vector<std::string> sources{"s01", "s02", "s03"};
  World world({.sources = sources});
  world.run_for(5s);
  world.crash("o1");
  for (const char* node : {"o6", "o2", "o5", "o3", "o4", "o2"}) {
    world.restart(node);
    world.run_for(4s);
    for (const std::string& source : sources) EXPECT_EQ(world.read(source).status(), ok()) << node;
  }
}

TEST(RestartBesideADeath, SoMayTheThreeThatAreLeftOfFour) {
  const std::vector<std::string> sources{"s01", "s02", "s03", "s04"};
  World world({.nodes = 4, .sources = sources});
  world.run_for(5s);
  world.crash("o1");
  for (const char* node : {"o2", "o4", "o3"}) {
    world.restart(node);
    world.run_for(4s);
    for (const std::string& source : sources) EXPECT_EQ(world.read(source).status(), ok()) << node;
  }
}

TEST(RestartBesideADeath, TheRestartedReplicaMayBeTheOnlyOneWithAllThatWasShown) {
  World world({});
  show_more_than_o3_has(world);
  world.restart("o2");
  world.network.faults.cut.clear();
  EXPECT_TRUE(answers_within(world, 5s));
}

TEST(RestartBesideADeath, NothingIsReadWhileOnlyTheDeadNodeHasWhatWasShown) {
  for (const auto& [nodes, others_restart] :
       {std::pair(6U, false), {6, true}, {4, false}, {4, true}}) {
    World world({.nodes = nodes, .sources = {"s01", "s02"}});
    world.restart_from("o2", show_more_than_o3_has(world));
    if (others_restart) {
      for (size_t node = 4; node <= nodes; ++node) world.restart(fmt::format("o{}", node));
    }
    world.network.faults.cut.clear();
    EXPECT_FALSE(answers_within(world, 20s));
    world.start("o1");
    EXPECT_TRUE(answers_within(world, 10s));
  }
}

// o1 and o2 show more than o3 has. Then the chain follows its diode to o5.
TEST(RestartBesideADeath, NothingGoesBackAfterAChainHasMovedToANodeThatThenLosesItsDisk) {
  World world({.nodes = 5});
  world.link().divert = [&](const SharedBytes& file) { world.deliver(file, "o5"); };
  world.run_for(3s);
  world.machine("o3").disk.faults.full_under = "/chains/";
  world.run_for(1500ms);
  ASSERT_EQ(world.read_on("o1").status(), ok());
  const auto has_moved = [&] {
    return !world.office("o1").directory().sources.at("s01").placement.is_replica("o1");
  };
  world.scheduler.run_until(has_moved, 30s);
  ASSERT_TRUE(has_moved());
  world.link().loss = 1;
  world.crash("o2");
  world.restart_from("o5", {});
  EXPECT_FALSE(answers_within(world, 20s));
  world.start("o2");
  EXPECT_TRUE(answers_within(world, 10s));
}

}  // namespace
}  // namespace weir::office

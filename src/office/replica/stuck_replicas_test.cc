// Restarts and deaths beside replicas whose disks are full. The replicas of s01 are o1, o2 and o3.
#include "office/test_world.h"

namespace weir::office {
namespace {

void fill(World& world, const NodeName& node) {
  world.machine(node).disk.faults.capacity_bytes = 1;
}

// Each at another position.
void fill_all_in_turn(World& world) {
  for (const char* node : {"o1", "o2", "o3"}) {
    world.run_for(2s);
    fill(world, node);
  }
  world.run_for(2s);
  ASSERT_TRUE(world.read().ok());
}

TEST(StuckReplicas, ADeathBesideOneStopsNoReadThoughTheThirdHasJustRestarted) {
  World world({});
  world.run_for(2s);
  fill(world, "o2");
  world.run_for(2s);
  world.restart("o3");
  const auto is_open = [&] {
    const Replica* replica = world.office("o3").replica("s01");
    return replica != nullptr && replica->report().state == ReplicaState::open;
  };
  ASSERT_TRUE(world.scheduler.run_until(is_open, 10s));
  world.crash("o1");
  world.run_for(5s);
  EXPECT_EQ(world.read().status(), ok());
}

TEST(StuckReplicas, TheThirdMayAlsoRestartAfterTheDeath) {
  World world({});
  world.run_for(3s);
  fill(world, "o2");
  world.run_for(2s);
  const auto through_ns = world.read().value().status.complete_through_ns;
  world.crash("o1");
  world.restart("o3");
  world.run_for(5s);
  ASSERT_EQ(world.read().status(), ok());
  EXPECT_GE(world.read().value().status.complete_through_ns, through_ns);
}

TEST(StuckReplicas, ADeathBesideOneThatIsBehindByMoreThanTheRetentionStopsNoRead) {
  for (const size_t nodes : {3, 6}) {
    World world({.nodes = nodes, .adjust = [](const NodeName&, OfficeOptions& options) {
                   options.chain.store.retention = 5s;
                 }});
    world.run_for(3s);
    fill(world, "o2");
    world.run_for(40s);
    ASSERT_TRUE(world.read().ok());
    world.crash("o1");
    for (const Duration wait : {5s, 20s}) {
      world.run_for(wait);
      EXPECT_EQ(world.read().status(), ok()) << nodes;
    }
  }
}

TEST(StuckReplicas, TwoMayRestartWhileTheyAreBehindTheThird) {
  for (const size_t nodes : {3, 6}) {
    World world({.nodes = nodes});
    fill_all_in_turn(world);
    const auto through_ns = world.read().value().status.complete_through_ns;
    for (const char* node : {"o1", "o2"}) world.restart(node);
    world.run_for(10s);
    ASSERT_EQ(world.read().status(), ok()) << nodes;
    EXPECT_GE(world.read().value().status.complete_through_ns, through_ns);
  }
}

TEST(StuckReplicas, OneThatHasLostWhatItShowedWaitsWithAnAlarmUntilItHasRoom) {
  World world({});
  fill_all_in_turn(world);
  const fake::Disk::Image image = world.machine("o2").disk.image();
  world.link().loss = 1;
  world.machine("o2").disk.faults = {};
  world.run_for(5s);
  ASSERT_EQ(world.read().status(), ok());
  fill(world, "o2");
  world.restart_from("o2", image);
  world.run_for(35s);
  EXPECT_TRUE(absl::IsUnavailable(world.read_on("o2").status()));
  EXPECT_THAT(world.alarm_codes(), testing::Contains("replica_gated"));
  for (const char* node : {"o2", "o3"}) world.machine(node).disk.faults = {};
  EXPECT_TRUE(world.eventually([&] { return world.read_on("o2").ok(); }));
}

}  // namespace
}  // namespace weir::office

// Known issues of the office. In each test, the check that the bug fails is expected to fail.
#include <gtest/gtest-spi.h>

#include "office/test_world.h"
#include "store/write/store_context.h"

namespace weir::office {
namespace {

TEST(KnownBug, ADeathBesideAStuckReplicaStopsReadsIfTheThirdHasJustRestarted) {
  World world({});
  world.run_for(2s);
  world.machine("o2").disk.faults.capacity_bytes = 1;
  world.run_for(2s);
  world.restart("o3");
  const auto is_open = [&] {
    const Replica* replica = world.office("o3").replica("s01");
    return replica != nullptr && replica->report().state == ReplicaState::open;
  };
  world.scheduler.run_until(is_open, 10s);
  ASSERT_TRUE(is_open());
  world.crash("o1");
  world.run_for(5s);
  const bool answers = world.read().ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(answers), "");
}

TEST(KnownBug, ADeathBesideAReplicaThatIsStuckForLongerThanTheRetentionStopsReads) {
  World world({.adjust = [](const NodeName&, OfficeOptions& options) {
    options.chain.store.retention = 5s;
  }});
  world.run_for(3s);
  world.machine("o2").disk.faults.capacity_bytes = 1;
  world.run_for(40s);
  ASSERT_TRUE(world.read().ok());
  world.crash("o1");
  world.run_for(5s);
  const bool answers = world.read().ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(answers), "");
}

// The middle one cannot tell that it has not once confirmed all that the furthest has.
TEST(KnownBug, ARestartOnThreeFullDisksStopsReads) {
  World world({});
  for (const char* node : {"o1", "o2", "o3"}) {
    world.run_for(2s);
    world.machine(node).disk.faults.capacity_bytes = 1;
  }
  world.run_for(2s);
  ASSERT_TRUE(world.read().ok());
  for (const char* node : {"o1", "o2", "o3"}) world.restart(node);
  world.run_for(10s);
  const bool answers = world.read().ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(answers), "");
  for (const char* node : {"o2", "o3"}) world.machine(node).disk.faults = {};
  EXPECT_TRUE(world.eventually([&] { return world.read().ok(); }));
}

}  // namespace
}  // namespace weir::office

// Known issues of the office. In each test, the check that the bug fails is expected to fail.
#include <gtest/gtest-spi.h>

#include "office/test_world.h"

namespace weir::office {
namespace {

TEST(KnownBug, AFastPlantClockHidesASteadyDelayFromTheLag) {
  World world({.nodes = 3});
  world.link().delay = 30s;
  world.plant().machine().wall_origin_ns += Duration(30s).count();
  world.run_for(60s);
  const ChainReport report = world.chain().report;
  ASSERT_TRUE(report.lag);
  EXPECT_NONFATAL_FAILURE(
      EXPECT_TRUE(report.lag >= 29s || report.lag_basis == LagBasis::least_delay), "lag_basis");
}

TEST(KnownBug, AReplicaThatHasJustWokenShowsItsOldStatusUntilItHearsAPeer) {
  World world({});
  world.run_for(5s);
  world.link().loss = 1;
  world.run_for(1s);
  const NodeName sleeper = world.replicas().front();
  world.network.isolate(sleeper);
  world.run_for(10ms);
  world.machine(sleeper).suspend_for(25s);
  world.run_for(25s + 200ms);
  const ChainReport report = world.office(sleeper).overview().chains.at(0).report;
  EXPECT_NONFATAL_FAILURE(
      EXPECT_TRUE(report.lag >= 25s || report.lag_basis == LagBasis::least_delay), "lag_basis");
}

TEST(KnownBug, AReplicaThatMissedTheLastHeartbeatsGivesReadsTooHighALag) {
  World world({});
  world.run_for(5s);
  world.plant().idle = true;
  world.run_for(2s);
  const NodeName absent = world.replicas().front();
  world.network.isolate(absent);
  world.link().divert = [&](const SharedBytes& file) { world.deliver(file, world.replicas()[1]); };
  world.run_for(10s);
  world.link().loss = 1;
  world.run_for(15s);
  world.network.faults.cut.clear();
  world.run_for(3s);
  const double lag_s = world.read_on(absent).value().status.lag_s.value();
  ASSERT_GT(lag_s, 17);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(lag_s, 20), "lag_s");
}

TEST(KnownBug, AReplicaThatSleptBesideRestartedPeersCallsADeadLinkLive) {
  World world({});
  world.run_for(5s);
  world.link().loss = 1;
  const std::vector<NodeName> replicas = world.replicas();
  for (const NodeName& peer : {replicas[1], replicas[2]}) {
    world.restart(peer);
    world.run_for(2s);
  }
  world.machine(replicas[0]).suspend_for(25s);
  world.run_for(27s);
  ASSERT_EQ(world.open_replicas(), 3);
  const bool is_live = world.chain().report.state == ChainState::live;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_live), "is_live");
}

TEST(KnownBug, AReplicaThatSleptThroughAPlantsElectionCallsADeadLinkLive) {
  World world({});
  world.run_for(5s);
  const NodeName sleeper = world.replicas().front();
  world.link().divert = [&](const SharedBytes& file) { world.deliver(file, world.replicas()[1]); };
  world.network.isolate(sleeper);
  world.run_for(10ms);
  world.machine(sleeper).suspend_for(25s);
  world.plant().stop();
  world.start_plant("s01", world.plant().history());
  world.run_for(5s);
  world.link().loss = 1;
  world.run_for(20s);
  world.network.faults.cut.clear();
  world.run_for(3s);
  const std::string state = world.read_on(sleeper).value().status.state;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(state, "silent"), "live");
}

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

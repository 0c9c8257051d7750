// What status and reads say of the lag and the silence if replicas have not all heard the same.
#include "office/test_world.h"

namespace weir::office {
namespace {

// The office gets the same files at the same times, whatever share of the 30 s is the clock's.
TEST(Lag, IsRightToWithinTheDifferenceOfTheClocks) {
  for (const Duration fast : {0s, 30s}) {
    World world({.nodes = 3});
    world.link().delay = fast + 1ms;
    world.plant().machine().wall_origin_ns += fast.count();
    world.run_for(60s);
    const Duration lag = world.chain().report.lag.value();
    EXPECT_LE(abs(lag - world.link().delay), fast + kLagTolerance);
    EXPECT_LE(lag, world.link().delay + kLagTolerance);
  }
}

TEST(Lag, ANodeThatHasWokenAnswersNoReadAndIsRightOnceItHearsOneThatRan) {
  World world({});
  world.run_for(5s);
  world.link().loss = 1;
  world.run_for(1s);
  const NodeName sleeper = world.replicas().front();
  world.network.isolate(sleeper);
  world.run_for(10ms);
  world.machine(sleeper).suspend_for(25s);
  world.machine(sleeper).wall_origin_ns -= Duration(25s).count();
  world.run_for(25s + 200ms);
  EXPECT_FALSE(world.read_on(sleeper).ok());
  world.network.faults.cut.clear();
  world.run_for(1s);
  const ChainReport report = world.office(sleeper).overview().chains.at(0).report;
  EXPECT_EQ(report.state, ChainState::silent);
  EXPECT_GE(report.lag, 25s);
}

TEST(Lag, AReplicaThatMissedTheLastHeartbeatsTakesItFromItsWitness) {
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
  EXPECT_NEAR(world.read_on(absent).value().status.lag_s.value(), 18.5, 1.5);
}

void expect_dead_link(World& world, const NodeName& sleeper, Duration since) {
  ASSERT_EQ(world.open_replicas(), 3);
  EXPECT_EQ(world.chain().report.state, ChainState::silent);
  EXPECT_GE(world.chain().report.lag.value_or(since), since);
  const SourceStatus status = world.read_on(sleeper).value().status;
  EXPECT_EQ(status.state, "silent");
  EXPECT_GE(status.lag_s.value_or(to_seconds(since)), to_seconds(since));
}

TEST(Silence, AReplicaThatSleptBesideRestartedPeersCallsNoDeadLinkLive) {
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
  expect_dead_link(world, replicas[0], 30s);
}

// No process has then seen it stand still.
TEST(Silence, NorIfTheyRestartedWhileItSlept) {
  World world({.nodes = 3});
  world.run_for(5s);
  world.link().loss = 1;
  world.network.isolate("o1");
  world.run_for(10ms);
  world.machine("o1").suspend_for(25s);
  for (const NodeName peer : {"o2", "o3"}) world.restart(peer);
  world.run_for(25s);
  world.network.faults.cut.clear();
  world.run_for(3s);
  expect_dead_link(world, "o1", 27s);
}

TEST(Silence, NorIfItSleptThroughThePlantsElection) {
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
  expect_dead_link(world, sleeper, 22s);
}

}  // namespace
}  // namespace weir::office

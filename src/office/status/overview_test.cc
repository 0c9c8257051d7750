#include "office/test_world.h"

namespace weir::office {
namespace {

void expect_status_like_a_query(World& world) {
  for (int second = 0; second < 10; ++second, world.run_for(1s)) {
    const ChainView chain = world.chain();
    const PinnedSource pinned = world.read().value();
    ASSERT_GT(pinned.status.lag_s, 10);
    EXPECT_LE(chain.applied, pinned.snapshot->position());
    EXPECT_GT(chain.report.lag.value_or(1h), 10s);
  }
}

TEST(Overview, ShowsWhatQueriesGetWhileTwoReplicasHaveFullDisks) {
  World world({});
  world.run_for(4s);
  for (const char* name : {"o1", "o2"}) world.machine(name).disk.faults.capacity_bytes = 1;
  world.run_for(15s);
  expect_status_like_a_query(world);
}

TEST(Overview, ShowsWhatQueriesGetWhileFilesReachOnlyOneReplica) {
  World world({});
  world.run_for(4s);
  world.link().divert = [&](const SharedBytes& file) { world.deliver(file, "o3"); };
  world.network.faults.cut = {{"o3", "o1"}, {"o1", "o3"}, {"o3", "o2"}, {"o2", "o3"}};
  world.run_for(15s);
  expect_status_like_a_query(world);
}

TEST(Overview, ANodeThatHasJustBeenCutOffShowsNoMoreThanQueriesGet) {
  World world({.nodes = 3});
  world.link().divert = [&](const SharedBytes& file) { world.deliver(file, "o1"); };
  world.run_for(4s);
  world.network.isolate("o1");
  world.run_for(1s);
  for (Duration cut_for = 1500ms; cut_for < 8s; cut_for += 500ms) {
    world.run_for(500ms);
    const ChainView chain = world.office("o1").overview().chains.at(0);
    EXPECT_LE(chain.applied, world.read_on("o2").value().snapshot->position());
    EXPECT_GE(chain.report.lag.value_or(1h), cut_for - 200ms);
  }
}

TEST(Overview, TheLagOfADeadLinkGoesOnGrowingWhenAReplicaFallsSilent) {
  for (size_t index = 0; index < 3; ++index) {
    World world({});
    world.run_for(5s);
    world.link().loss = 1;
    world.run_for(1500ms);
    world.crash(world.replicas().at(index));
    for (Duration dead_for = 1500ms; dead_for < 7s; dead_for += 100ms, world.run_for(100ms)) {
      for (const NodeName& node : world.up()) {
        const Duration lag = world.office(node).overview().chains.at(0).report.lag.value();
        ASSERT_NEAR(to_seconds(lag), to_seconds(dead_for), 1.4) << node;
      }
    }
  }
}

// What one node shows 5 s after the last file has reached all three.
double lag_of_a_dead_link_s(Duration delay_between_nodes) {
  World world({.nodes = 3});
  world.run_for(4s);
  world.plant().idle = true;  // no board could be settled over so slow a network
  world.run_for(1s);
  world.network.faults.delay_min = world.network.faults.delay_max = delay_between_nodes;
  world.link().divert = [&](const SharedBytes& file) {
    for (const NodeName& node : world.up()) world.deliver(file, node);
  };
  world.run_for(6s);
  world.link().divert = [](const SharedBytes&) {};
  world.run_for(5s);
  const ChainReport chain = world.office("o1").overview().chains.at(0).report;
  EXPECT_EQ(chain.lag_basis, LagBasis::clocks);
  return to_seconds(chain.lag.value());
}

TEST(Overview, ReportsThatArriveLateDoNotUnderstateTheLag) {
  EXPECT_NEAR(lag_of_a_dead_link_s(1ms), 5, 0.3);
  EXPECT_NEAR(lag_of_a_dead_link_s(2s), 5, 0.3);
}

// The request has waited in its socket, and is served before any tick or report.
TEST(Overview, NorDoesANodeThatHasJustWoken) {
  for (const bool is_replica : {true, false}) {
    World world({});
    world.run_for(6s);
    std::vector<NodeName> nodes = world.up();
    std::erase_if(nodes, [&](const NodeName& node) {
      return (std::ranges::count(world.replicas(), node) > 0) != is_replica;
    });
    world.link().loss = 1;
    world.machine(nodes.front()).pause_for(12s);
    for (Duration dead_for = 0s; dead_for < 14s; dead_for += 50ms, world.run_for(50ms)) {
      if (dead_for < 11s) continue;
      EXPECT_GE(world.office(nodes.front()).overview().chains.at(0).report.lag, dead_for - 300ms)
          << is_replica;
    }
  }
}

}  // namespace
}  // namespace weir::office

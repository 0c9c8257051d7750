// One fault must not leave replicas waiting for each other.
#include <gtest/gtest-spi.h>

#include "office/test_world.h"

namespace weir::office {
namespace {

Status enrol(World& world) {
  return world.run("enrol", {{"source", "s02"}, {"key", World::key_of("s02")}}).status();
}

bool comes_to_answer(World& world, const std::string& source = "s01") {
  return world.eventually([&] { return world.read(source).ok(); }, 20s);
}

const Placement& placement_of(World& world) {
  return world.any().directory().sources.at("s01").placement;
}

TEST(OneFault, ANewChainDoesWithoutANodeThatHasJustDied) {
  for (const size_t nodes : {6, 3}) {
    World world({.nodes = nodes});
    world.run_for(5s);
    const auto follows = [&](const NodeName& node) {
      return world.any().overview().leader != node;
    };
    const NodeName victim = nodes == 6 ? "o5" : follows("o1") ? "o1" : "o2";
    world.crash(victim);
    ASSERT_EQ(enrol(world), ok());
    ASSERT_THAT(world.replicas("s02"), testing::Contains(victim));
    ASSERT_TRUE(comes_to_answer(world, "s02"));
    world.start_plant("s02");
    EXPECT_TRUE(world.catches_up("s02"));

    world.start(victim);
    EXPECT_TRUE(world.eventually([&] { return world.open_replicas("s02") == 3; }));
  }
}

TEST(OneFault, ANewChainDoesWithoutANodeThatCannotOpenIt) {
  World world({});
  world.run_for(5s);
  world.machine("o5").disk.faults.capacity_bytes = 1;
  ASSERT_EQ(enrol(world), ok());
  EXPECT_TRUE(comes_to_answer(world, "s02"));
}

TEST(OneFault, ADeathAtAnyMomentOfAMoveLeavesTheChainReadable) {
  for (Duration wait{}; wait < 2s; wait += 100ms) {
    World world({});
    world.run_for(5s);
    const std::vector<NodeName> replicas = world.replicas();
    world.any().run({.verb = "drain-node", .arguments = {{"node", replicas[0]}}},
                    [](const auto&) {});
    world.run_for(wait);
    world.crash(replicas[1]);
    world.run_for(8s);
    EXPECT_TRUE(comes_to_answer(world)) << wait.count();
  }
}

TEST(OneFault, ANewNodesDeathAtAnyMomentOfAGrowthLeavesTheChainReadable) {
  for (const char* victim : {"o2", "o3"}) {
    // Sixteen moments from the start of the move, and eight close to the first change of replicas.
    for (size_t moment = 0; moment < 24; ++moment) {
      const bool is_close = moment >= 16;
      const size_t steps = moment % 16;
      World world({.nodes = 1});
      world.run_for(3s);
      for (const char* node : {"o2", "o3"}) world.list_in_settings(node);
      for (const char* node : {"o2", "o3"}) world.start(node);
      world.restart("o1");
      const size_t replicas = is_close ? 1 + steps % 2 : 1;
      const auto is_due = [&] {
        const Placement& placement = placement_of(world);
        return placement.replicas.size() > 1 || (replicas == 1 && placement.move);
      };
      ASSERT_TRUE(world.scheduler.run_until(is_due, 30s));
      world.run_for(steps * (is_close ? 30ms : 100ms));
      world.crash(victim);
      world.run_for(8s);
      EXPECT_TRUE(comes_to_answer(world)) << victim << " at moment " << moment;
    }
  }
}

TEST(OneFault, EmptyNodesUnderTheNamesOfTwoLostVotersBringAChainBack) {
  for (const size_t nodes : {3, 5}) {
    World world({.nodes = nodes});
    world.run_for(5s);
    ASSERT_TRUE(world.catches_up());
    for (const char* node : {"o1", "o2"}) {
      ASSERT_TRUE(placement_of(world).is_replica(node) && world.any().directory().seat_of(node));
      world.crash(node);
    }
    world.run_for(10s);
    for (const char* node : {"o1", "o2"}) world.restart_from(node, {});
    EXPECT_TRUE(world.catches_up()) << nodes;
    EXPECT_TRUE(world.eventually([&] { return enrol(world).ok(); })) << nodes;
  }
}

TEST(OneFault, AChainIsRefusedIfNoReplicaCanOpenAFileThatWasShown) {
  for (const size_t nodes : {1, 3}) {
    World world({.nodes = nodes});
    world.run_for(5s);
    world.plant().stop();
    ASSERT_TRUE(world.catches_up());
    const std::vector<NodeName> all = world.up();
    for (const NodeName& node : all) world.kill(node);
    for (const NodeName& node : all) {
      fake::Disk::Image image = world.machine(node).disk.image();
      std::erase_if(image, [](const auto& file) {
        return file.first.starts_with("/data/cache/") ||
               file.first.find("/journal/") != std::string::npos ||
               file.first.starts_with("/data/chains/s01/window/");
      });
      for (auto& [path, bytes] : image) {
        if (path.ends_with(".span")) bytes.resize(20);
      }
      world.machine(node).disk.restore(image);
      world.start(node);
    }
    world.run_for(10s);
    EXPECT_FALSE(world.read().ok());
    EXPECT_THAT(world.alarm_codes(), testing::Contains("span_damaged"));
  }
}

TEST(OneFault, InAnOfficeOfThreeARestartLongAfterADeathStopsNoRead) {
  World world({.nodes = 3});
  ASSERT_TRUE(world.catches_up());
  world.crash("o3");
  world.run_for(12s);
  world.restart("o2");
  EXPECT_TRUE(world.eventually([&] { return world.read().ok(); }, 15s));
}

TEST(OneFault, KnownBugInAnOfficeOfThreeARestartSoonAfterADeathStopsReads) {
  World world({.nodes = 3});
  ASSERT_TRUE(world.catches_up());
  world.crash("o3");
  world.run_for(5s);
  world.restart("o2");
  const bool is_readable = world.eventually([&] { return world.read().ok(); }, 15s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_readable), "is_readable");
}

// o3 is cut off, and takes a clone's history. The others go on with the original.
void split_histories(World& world) {
  world.run_for(3s);
  world.network.isolate("o3");
  world.link().divert = [&](const SharedBytes& file) { world.deliver(file, "o1"); };
  const std::vector<SpanPtr> copy = world.plant().history();
  world.run_for(2s);
  world.plant().stop();
  world.run_for(1s);
  ASSERT_TRUE(world.read_on("o1").ok());
  world.link().loss = 1;
  world.start_plant("s01", copy);
  world.run_for(4s);
  world.plant().stop();
  world.give_history_to("o3");
}

TEST(OneFault, AReplicaThatRestartsDuringAForkPassesAPeerWhoseHistoryWasNeverShown) {
  World world({.nodes = 3});
  split_histories(world);
  world.restart("o2");
  world.network.faults.cut.clear();
  EXPECT_TRUE(comes_to_answer(world));
  EXPECT_TRUE(world.eventually([&] { return world.read_on("o3").ok(); }));
}

// The world fails a read that shows the clone's history.
TEST(OneFault, AReplicaOnAnEmptyDiskDoesNotSideWithAHistoryThatWasNeverShown) {
  World world({.nodes = 3});
  split_histories(world);
  const Boundary shown = world.read_on("o1").value().snapshot->last();
  ASSERT_GT(world.office("o3").replica("s01")->store().position(), shown.position);
  world.network.faults.cut = {{"o1", "o2"}, {"o2", "o1"}};
  world.restart_from("o2", {});
  world.run_for(8s);
  world.network.faults.cut.clear();
  for (int second = 0; second < 10; ++second) {
    const Result<PinnedSource> pinned = world.read();
    EXPECT_TRUE(!pinned.ok() || pinned->snapshot->last() == shown);
    world.run_for(1s);
  }
  EXPECT_EQ(world.read_on("o2").value().snapshot->last(), shown);
}

TEST(OneFault, TwoThatRestartDuringAForkGoByTheHistoryThatTheThirdHasServed) {
  World world({.nodes = 3});
  split_histories(world);
  for (const char* node : {"o2", "o3"}) world.restart(node);
  world.network.faults.cut.clear();
  EXPECT_TRUE(comes_to_answer(world));
  EXPECT_TRUE(world.eventually([&] { return world.read_on("o3").ok(); }));
}

TEST(OneFault, IfAllRestartDuringAForkTheyGoOnWithTheHistoryThatWasShown) {
  World world({.nodes = 3});
  split_histories(world);
  for (const NodeName& node : world.up()) world.restart(node);
  world.network.faults.cut.clear();
  EXPECT_TRUE(comes_to_answer(world));
  EXPECT_TRUE(world.eventually([&] { return world.read_on("o3").ok(); }));
}

}  // namespace
}  // namespace weir::office

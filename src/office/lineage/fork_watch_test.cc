#include "office/test_world.h"

namespace weir::office {
namespace {

using testing::Contains;

TEST(Fork, ANewLeaderOfTheSameHistoryIsNoFork) {
  World world({});
  world.run_for(5s);
  world.plant().stop();
  world.run_for(4s);
  world.start_plant("s01", std::vector(world.plant().history()));
  world.run_for(2s);
  EXPECT_EQ(world.chain().report.state, ChainState::live);
  EXPECT_LT(world.chain().report.lag.value(), 200ms);
}

TEST(Fork, ItOutlastsRestartsAndReachesAReplicaThatWasAway) {
  World world({});
  world.run_for(3s);
  world.crash("o3");
  TestPlant& original = world.plant();
  world.start_plant("s01");
  world.run_for(1s);
  world.plant().stop();
  world.restart("o1");
  world.restart("o2");
  world.start("o3");
  world.run_for(5s);
  for (const NodeName& node : world.replicas()) {
    const PinnedSource pinned = world.read_on(node).value();
    EXPECT_EQ(pinned.status.state, "forked");
    EXPECT_LT(pinned.snapshot->position(), original.store().position() - 100);
  }
}

TEST(Fork, AnEmptiedReplicaThatHearsTheRivalFirstTakesNoLagFromIt) {
  World world({.nodes = 3});
  world.run_for(60s);
  world.plant().stop();
  world.start_plant("s01");
  world.run_for(45s);  // so that its first spans are no longer sent
  world.network.isolate("o1");
  world.link().divert = [&world](const SharedBytes& file) { world.deliver(file, "o1"); };
  world.restart_from("o1", {});
  world.run_for(3s);
  world.network.faults.cut.clear();
  ASSERT_TRUE(world.eventually([&] { return world.read_on("o1").ok(); }));
  EXPECT_GT(world.read_on("o1").value().status.lag_s.value_or(1e9), 45);
}

TEST(Fork, AStrayCloneCanBeDismissed) {
  World world({});
  world.run_for(3s);
  TestPlant& original = world.plant();
  const std::vector<SpanPtr> image = original.history();
  world.run_for(1s);
  TestPlant& clone = world.start_plant("s01", image);
  ASSERT_TRUE(world.reaches(ChainState::forked));
  world.run_for(1s);
  EXPECT_TRUE(absl::IsFailedPrecondition(world.run("new-lineage", kRuling).status()));

  clone.stop();
  ASSERT_EQ(world.run("dismiss-fork", kRuling).status(), ok());
  for (const SharedBytes& file : std::vector(world.link().sent)) world.deliver(file);
  world.run_for(8s);
  EXPECT_EQ(world.chain().report.state, ChainState::live);
  const SnapshotPtr snapshot = world.read().value().snapshot;
  EXPECT_GE(snapshot->position() + 4, original.store().position());
  EXPECT_TRUE(snapshot->breaks().empty());
}

TEST(Fork, ARulingFollowsAPlantThatWasLastHeardBeforeARestart) {
  World world({});
  world.run_for(3s);
  const auto refusal = [&] { return message_of(world.run("new-lineage", kRuling).status()); };
  EXPECT_THAT(refusal(), testing::HasSubstr("neither halted nor forked"));
  world.plant().stop();
  TestPlant& rebuilt = world.start_plant("s01");
  ASSERT_TRUE(world.reaches(ChainState::forked));
  rebuilt.stop();
  world.run_for(1s);
  for (const NodeName& node : world.up()) world.restart(node);
  ASSERT_TRUE(world.eventually([&] { return world.open_replicas() == 3; }));
  world.run_for(3s);
  EXPECT_EQ(refusal(), "");
  ASSERT_TRUE(world.ends_ruling());
  EXPECT_EQ(world.read().value().snapshot->breaks().at(0).facts.lineage, rebuilt.store().lineage());
}

// Leaves o1 cut off, with a history that o2 and o3 do not have.
void split_histories(World& world) {
  world.run_for(3s);
  world.plant().idle = true;
  world.run_for(6s);
  const uint64_t epoch = world.plant().store().epochs().back().id;
  world.network.isolate("o1");
  world.link().divert = [&world, epoch](const SharedBytes& file) {
    const bool original = read_head_unverified(*file).manifest.epochs.back().id == epoch;
    world.deliver(file, original ? "o2" : "o1");
  };
  TestPlant& original = world.plant();
  world.start_plant("s01", original.history());
  original.idle = false;
  world.run_for(2s);
  ASSERT_GT(world.office("o1").replica("s01")->store().epochs().size(), 1);
}

// World fails any two reads that show different hashes at one position.
TEST(Fork, AReplicaThatAppliedTheRivalNeverServesItAndStartsOver) {
  World world({});
  split_histories(world);
  world.network.faults.cut.clear();
  EXPECT_FALSE(world.read_on("o1").ok());
  EXPECT_TRUE(world.read_on("o2").ok());

  ASSERT_TRUE(world.eventually([&] { return world.read_on("o1").ok(); }));
  EXPECT_EQ(world.read_on("o1").value().snapshot->last(),
            world.read_on("o2").value().snapshot->last());
  EXPECT_THAT(world.alarm_codes(), Contains("forked"));
}

TEST(Fork, AnEmptyDiskDoesNotGiveTheUnservedHistoryAMajority) {
  World world({});
  split_histories(world);
  world.link().loss = 1;
  const Boundary served = world.read_on("o2").value().snapshot->last();

  world.network.faults.cut.clear();
  world.network.isolate("o3");
  world.restart_from("o2", {});
  world.run_for(3s);
  EXPECT_FALSE(world.read().ok());
  world.network.faults.cut.clear();
  world.run_for(10s);
  for (const char* node : {"o1", "o2"})
    EXPECT_EQ(world.read_on(node).value().snapshot->last(), served) << node;
  EXPECT_EQ(world.office("o3").replica("s01")->store().applied(), served);
}

}  // namespace
}  // namespace weir::office

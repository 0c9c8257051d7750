#include "office/succession.h"

#include "office/test_world.h"
#include "store/span_file.h"
#include "store/test_node.h"

namespace weir::office {
namespace {

using testing::Contains;

const std::map<std::string, std::string> kRuling = {{"source", "s01"}, {"reason", "checked"}};

void expect_follows_after_new_lineage(World& world) {
  ASSERT_TRUE(world.reaches(ChainState::forked));
  const Boundary before = world.read().value().snapshot->last();
  world.run_for(15s);
  EXPECT_EQ(world.read().value().snapshot->last(), before);
  EXPECT_EQ(world.read().value().status.state, "forked");

  const std::vector<SharedBytes> old_files = world.link().sent;
  ASSERT_EQ(world.run("new-lineage", kRuling).status(), ok());
  EXPECT_TRUE(world.catches_up());
  const SnapshotPtr after = world.read().value().snapshot;
  EXPECT_EQ(after->breaks().at(0).facts.actor, "ada");
  EXPECT_EQ(after->as_of(before.position).value()->last(), before);
  EXPECT_EQ(world.any().office_audit().back().action, "new-lineage");

  for (const SharedBytes& file : old_files) world.deliver(file);
  world.run_for(2s);
  EXPECT_EQ(world.chain().report.state, ChainState::live);
}

TEST(Fork, ARebuiltPlantStopsItsChainUntilANewLineage) {
  World world({});
  world.run_for(10s);
  world.plant().stop();
  world.start_plant("s01");
  expect_follows_after_new_lineage(world);
}

TEST(Fork, ARestoredPlantIsFoundThoughItsPositionsLookLikeDuplicates) {
  World world({});
  world.run_for(8s);
  const std::vector<SpanPtr> backup = world.plant().history();
  world.run_for(60s);
  world.plant().stop();
  world.start_plant("s01", backup);
  EXPECT_TRUE(
      world.eventually([&] { return world.chain().report.state == ChainState::forked; }, 1s));
  expect_follows_after_new_lineage(world);
}

TEST(Fork, ARivalThatNoLongerListsASharedEpochPartedNobodyKnowsWhere) {
  World world({});
  world.run_for(8s);
  const Store& store = world.plant().store();
  Manifest rival{.lineage = store.lineage(),
                 .epochs = {store.epochs().front(), {{9}, 5}},
                 .head = {.position = {20}}};
  EXPECT_FALSE(successor_of_fork(store, rival, {}).parting_unknown);
  rival.epochs.erase(rival.epochs.begin());
  EXPECT_TRUE(successor_of_fork(store, rival, {}).parting_unknown);
}

TEST(Fork, ACopyOfRunningMachinesPartedAnywhereInItsEpoch) {
  World world({});
  world.run_for(8s);
  world.plant().stop();
  world.start_plant("s01", std::vector(world.plant().history()));
  world.run_for(3s);
  const Store& store = world.plant().store();
  const Manifest rival{
      .lineage = store.lineage(), .epochs = {store.epochs().front()}, .head = store.applied()};
  const Successor successor = successor_of_fork(store, rival, {});
  EXPECT_EQ(successor.shared_through, store.epochs().front().first);
  EXPECT_TRUE(successor.parting_unknown);
}

TEST(Fork, EntriesThatAnElectionMayHaveDroppedAreDoubtedButALongerRunIsNot) {
  World world({});
  world.run_for(3s);
  world.plant().stop();
  const Store& store = world.start_plant("s01", std::vector(world.plant().history())).store();
  world.run_for(3s);
  const Position ended = store.epochs().back().first - 1;
  const auto doubted_if_rival_has = [&](uint64_t more) {
    const Manifest rival{.lineage = store.lineage(),
                         .epochs = {store.epochs().front(), {ended + more + 1, 5}},
                         .head = {.position = ended + 9000}};
    const Successor successor = successor_of_fork(store, rival, {});
    EXPECT_EQ(successor.shared_through, ended);
    return successor.doubted_through;
  };
  EXPECT_EQ(doubted_if_rival_has(0), Position{});
  EXPECT_EQ(doubted_if_rival_has(9), ended + 9);
  EXPECT_EQ(doubted_if_rival_has(5000), ended);
}

TEST(Fork, TheOriginalLosesNoWriteToACopyThatWasFollowedUnawares) {
  World world({});
  world.run_for(3s);
  const std::vector<SpanPtr> copy = world.plant().history();
  world.link().loss = 1;
  world.run_for(2s);
  world.plant().stop();
  const std::vector<SpanPtr> original = world.plant().history();
  const test_store::Table saved = test_store::table_of(world.plant().store().snapshot());

  world.link().loss = 0;
  world.start_plant("s01", copy).idle = true;
  ASSERT_TRUE(world.catches_up());
  world.plant().stop();
  world.start_plant("s01", original);
  ASSERT_TRUE(world.eventually([&] { return world.run("new-lineage", kRuling).ok(); }));
  ASSERT_TRUE(world.catches_up());
  const test_store::Table shown = test_store::table_of(world.read().value().snapshot);
  for (const auto& [sample, write] : saved) EXPECT_TRUE(shown.contains(sample)) << write;
}

TEST(Fork, AnEpochIsSharedOnBothSidesOfASkippedGap) {
  test_store::World world;
  test_store::Node node(world, "a");
  test_store::Chain chain(1);
  chain.add_seals(6);
  node.offer(chain.sealed[0]);
  const Position resumed = test_store::end_of(chain.sealed[2]);
  ASSERT_EQ(node.start_lineage({node.store->position(), chain.lineage(), resumed}), ok());
  node.offer(test_store::part(chain.sealed, 3, 6));

  Manifest rival{.lineage = chain.lineage(),
                 .epochs = {chain.epochs[0], {resumed + 8, 5}},
                 .head = chain.last()};
  EXPECT_EQ(successor_of_fork(*node.store, rival, {}).shared_through, resumed + 7);
  EXPECT_FALSE(successor_of_fork(*node.store, rival, {}).parting_unknown);
  rival.epochs.back().first = resumed - 2;
  EXPECT_TRUE(successor_of_fork(*node.store, rival, {}).parting_unknown);
}

World::Options three_that_scrub() {
  OfficeOptions office;
  office.chain.store.scrub_period = 1s;
  return {.nodes = 3, .office = office};
}

// Leaves o1 cut off and ahead, and the plant stopped. Gives where the other two stand.
Position let_o1_run_ahead(World& world) {
  world.run_for(3s);
  world.network.isolate("o1");
  world.link().divert = [&world](const SharedBytes& file) { world.deliver(file, "o1"); };
  world.run_for(10s);
  world.plant().stop();
  return world.read_on("o2").value().snapshot->position();
}

void damage_files_of_o1(World& world, Position after) {
  for (const auto& [path, bytes] : world.machine("o1").disk.image()) {
    const auto name = storage::SpanFileName::parse(path.substr(path.rfind('/') + 1));
    if (name && name->range.last > after && path.find("/era-0/") != std::string::npos) {
      world.machine("o1").disk.flip_bit(path, 4 * bytes.size());
    }
  }
}

TEST(Fork, ADamagedFilePastTheEndOfALineageIsGivenUp) {
  World world(three_that_scrub());
  const Position shown = let_o1_run_ahead(world);
  world.link().divert = [&world](const SharedBytes& file) { world.deliver(file, "o2"); };
  world.start_plant("s01");
  world.run_for(3s);
  ASSERT_TRUE(world.eventually([&] { return world.run("new-lineage", kRuling).ok(); }));
  world.run_for(3s);
  world.network.faults.cut.clear();
  ASSERT_TRUE(world.catches_up());
  ASSERT_EQ(world.read().value().snapshot->breaks().at(0).facts.old_last, shown);

  damage_files_of_o1(world, shown);
  world.run_for(5s);
  EXPECT_THAT(world.alarm_codes(), Contains("span_damaged"));
  world.run_for(20s);
  EXPECT_THAT(world.alarm_codes(), testing::IsEmpty());
  EXPECT_TRUE(test_store::read_table(*world.read_on("o1").value().snapshot, {{0}}).ok());
}

TEST(Fork, ADamagedFileThatOnlyOneReplicaHasDoesNotBlockTheRuling) {
  World world(three_that_scrub());
  const Position shown = let_o1_run_ahead(world);
  damage_files_of_o1(world, shown);
  world.start_plant("s01");
  world.run_for(3s);
  world.network.faults.cut.clear();
  world.link().divert = nullptr;
  world.run_for(3s);
  ASSERT_GT(world.office("o1").replica("s01")->store().position(), shown);

  EXPECT_TRUE(world.eventually([&] { return world.run("new-lineage", kRuling).ok(); }));
  EXPECT_TRUE(world.catches_up());
  EXPECT_EQ(world.read().value().snapshot->breaks().at(0).facts.old_last, shown);
  EXPECT_TRUE(world.eventually([&] { return world.read_on("o1").ok(); }));
  EXPECT_THAT(world.alarm_codes(), testing::IsEmpty());
}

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
  ASSERT_EQ(world.office("o2").replica("s01")->store().applied(),
            world.office("o1").replica("s01")->store().applied());
  world.network.faults.cut.clear();
  world.run_for(10s);
  EXPECT_FALSE(world.read().ok());
  EXPECT_THAT(world.alarm_codes(), Contains("replicas_disagree"));
  EXPECT_EQ(world.office("o3").replica("s01")->store().applied(), served);
}

}  // namespace
}  // namespace weir::office

// A plant that was resumed with its memory shares its epoch with the history that it left.
#include "office/lineage/test_pool.h"
#include "store/lineage/history.h"
#include "store/test_node.h"

namespace weir::office {
namespace {

constexpr auto kWithMemory = TestPlant::Start::with_memory;

TEST(ResumedPlant, FilesOfTheOldHistoryThatComeOnlyAfterTheRulingChangeNothing) {
  World world({});
  world.run_for(8s);
  const std::vector<SpanPtr> snapshot = world.plant().history();
  world.run_for(60s);
  std::vector<SharedBytes> late;
  world.link().divert = [&](const SharedBytes& file) { late.push_back(file); };
  world.run_for(3s);
  world.plant().stop();
  world.link().divert = nullptr;
  world.start_plant("s01", snapshot, kWithMemory);
  ASSERT_TRUE(world.eventually([&] { return world.run("new-lineage", kRuling).ok(); }));
  ASSERT_TRUE(world.catches_up());

  for (const SharedBytes& file : late) {
    world.deliver(file);
    world.run_for(1ms);
  }
  world.run_for(80s);  // until the plant has passed their positions
  EXPECT_EQ(world.chain().report.state, ChainState::live);
  EXPECT_TRUE(world.catches_up());
}

TEST(ResumedPlant, OneThatIdlesInsideAGapIsAForkLongBeforeItReachesWhatIsHeld) {
  World world({.nodes = 3, .budget = kWithoutATail});
  world.run_for(3s);
  world.link().loss = 1;
  world.run_for(5s);
  const std::vector<SpanPtr> snapshot = world.plant().history();
  world.run_for(2min);
  world.link().loss = 0;
  world.run_for(3s);
  world.plant().stop();
  world.start_plant("s01", snapshot, kWithMemory).idle = true;
  EXPECT_TRUE(world.reaches(ChainState::forked));
}

TEST(ResumedPlant, IfOnlyTheOldHistoryGoesOnTheForkComesBack) {
  World world({.budget = kWithoutATail});
  world.run_for(8s);
  const std::vector<SpanPtr> snapshot = world.plant().history();
  world.run_for(30s);
  const std::vector<SpanPtr> original = world.plant().history();
  world.plant().stop();
  world.start_plant("s01", snapshot, kWithMemory);
  ASSERT_TRUE(world.eventually([&] { return world.run("new-lineage", kRuling).ok(); }));
  ASSERT_TRUE(world.catches_up());
  world.plant().stop();
  world.start_plant("s01", original, kWithMemory);
  ASSERT_TRUE(world.reaches(ChainState::forked));
  ASSERT_TRUE(world.eventually([&] { return world.run("new-lineage", kRuling).ok(); }));
  EXPECT_TRUE(world.catches_up());
}

// The office has followed the restored plant unawares, so here it is the original that is
// dismissed.
TEST(ResumedPlant, ADismissedHistoryThatStayedInASharedEpochForksTheChainOnlyOnce) {
  World world({.nodes = 3});
  world.run_for(3s);
  const std::vector<SpanPtr> backup = world.plant().history();
  std::vector<SharedBytes> late;
  world.link().divert = [&](const SharedBytes& file) { late.push_back(file); };
  world.run_for(5s);
  world.plant().stop();
  world.link().divert = nullptr;
  world.start_plant("s01", backup);
  ASSERT_TRUE(world.catches_up());

  world.deliver(late.back());
  ASSERT_TRUE(world.reaches(ChainState::forked));
  ASSERT_TRUE(world.eventually([&] { return world.run("dismiss-fork", kRuling).ok(); }));
  for (const SharedBytes& file : late) {
    world.deliver(file);
    world.run_for(1ms);
  }
  world.run_for(5s);
  EXPECT_EQ(world.chain().report.state, ChainState::live);
  EXPECT_TRUE(world.catches_up());
}

TEST(ResumedPlant, OneThatWritesNothingLeavesTheChainSilent) {
  World world({.nodes = 3});
  world.run_for(8s);
  world.plant().idle = true;
  world.run_for(2s);
  std::vector<SharedBytes> heartbeats;
  world.link().divert = [&](const SharedBytes& file) {
    world.deliver(heartbeats.emplace_back(file));
  };
  world.run_for(30s);
  world.link().divert = nullptr;
  world.plant().idle = false;
  world.run_for(10s);
  world.plant().stop();

  // A copy from the idle time sends just what the original did then.
  for (const SharedBytes& file : heartbeats) {
    world.deliver(file);
    world.run_for(Duration(30s) / static_cast<int64_t>(heartbeats.size()));
  }
  EXPECT_EQ(world.chain().report.state, ChainState::silent);
}

// Nothing tells its files from those that the plant itself would send for the gap.
TEST(ResumedPlant, OneThatFillsAGapIsShownAsOneHistoryAndTheOtherIsKept) {
  World world({.nodes = 3, .budget = kWithoutATail});
  world.run_for(3s);
  world.link().loss = 1;
  world.run_for(2s);
  const std::vector<SpanPtr> snapshot = world.plant().history();
  world.run_for(40s);
  world.link().loss = 0;
  world.run_for(10s);
  world.plant().stop();
  world.run_for(3s);
  const Landmarks had = ticks_on(world, "o1");
  world.start_plant("s01", snapshot, kWithMemory);
  ASSERT_TRUE(
      world.eventually([&] { return world.chain().report.state == ChainState::forked; }, 1min));
  world.run_for(5s);
  const Boundary shown = world.read().value().snapshot->last();
  EXPECT_TRUE(std::ranges::any_of(
      world.plant().history(), [&](const SpanPtr& span) { return span->header().last == shown; }));
  for (const NodeName& node : world.up())
    EXPECT_THAT(ticks_on(world, node), testing::IsSupersetOf(had));
}

// The office has followed the resumed plant, and has last heard the dead one at a later position.
TEST(ResumedPlant, OneThatIsShownAndStillSendsIsNotGivenUpForTheDeadOne) {
  World world({.nodes = 3, .budget = kWithoutATail});
  world.run_for(3s);
  world.link().loss = 1;
  world.run_for(2s);
  const std::vector<SpanPtr> snapshot = world.plant().history();
  world.run_for(60s);
  world.plant().idle = true;
  world.run_for(60s);  // until its files repeat no span
  world.plant().stop();
  const SharedBytes last_file = world.link().sent.back();
  world.deliver(last_file);
  world.run_for(3s);
  world.link().loss = 0;
  world.start_plant("s01", snapshot, kWithMemory);
  world.run_for(25s);
  world.link().loss = 1;  // while it passes a boundary that the last file names
  world.run_for(12s);
  world.link().loss = 0;
  world.run_for(10s);
  ASSERT_TRUE(world.eventually([&] {
    world.deliver(last_file);
    return world.chain().report.state == ChainState::forked;
  }));
  world.run_for(5s);

  // The dead one's files had ended, so the ruling keeps to the living plant and may admit those.
  EXPECT_TRUE(world.chain().report.successor.value().contested);
  EXPECT_THAT(message_of(rule(world, "new-lineage", "before", "order")),
              testing::EndsWith("use --accept old-gap"));
  std::map<std::string, std::string> ruling = kRuling;
  ruling["order"] = "before";
  ruling["accept"] = "old-gap";
  ASSERT_EQ(world.run("new-lineage", ruling).status(), ok());
  EXPECT_TRUE(world.catches_up());
  world.deliver(last_file);
  world.run_for(15s);
  EXPECT_EQ(world.chain().report.state, ChainState::live);
  EXPECT_TRUE(world.catches_up());
  EXPECT_THAT(world.any().directory().sources.at("s01").breaks, testing::IsEmpty());
}

TEST(ResumedPlant, OneThatRestsInsideAGapIsFoundByItsTime) {
  World world({.nodes = 3, .budget = kWithoutATail});
  world.run_for(3s);
  world.link().loss = 1;
  world.run_for(2s);
  const std::vector<SpanPtr> snapshot = world.plant().history();
  world.run_for(40s);
  world.link().loss = 0;
  world.run_for(3s);
  world.plant().stop();
  world.start_plant("s01", snapshot, kWithMemory).idle = true;
  EXPECT_TRUE(
      world.eventually([&] { return world.chain().report.state == ChainState::forked; }, 40s));
}

TEST(ResumedPlant, SoItIsIfTheOldHistoryHadAnElectionInThatGap) {
  World world({.nodes = 3, .budget = kWithoutATail});
  world.run_for(3s);
  world.link().loss = 1;
  world.run_for(2s);
  const std::vector<SpanPtr> snapshot = world.plant().history();
  world.run_for(10s);
  world.plant().stop();
  world.start_plant("s01", world.plant().history());
  world.run_for(40s);
  world.link().loss = 0;
  world.run_for(3s);
  world.plant().stop();
  world.start_plant("s01", snapshot, kWithMemory).idle = true;
  EXPECT_TRUE(
      world.eventually([&] { return world.chain().report.state == ChainState::forked; }, 60s));
}

TEST(ResumedPlant, AHeadThatEndsInsideItsSealedSpanIsFoundToDiffer) {
  test_store::World world;
  test_store::Node node(world, "a");
  test_store::Chain old(1);
  old.add_seals(1);
  node.offer(old.sealed);
  test_store::Chain resumed = old;
  old.add({.writes = {{"a", 7}}});
  for (const int64_t time : {8, 9, 10})
    resumed.add({.writes = {{"b", time}}, .closes_seal = time == 10});
  const SpanPtr span = resumed.sealed.back();
  storage::PoolFolder& folder = *node.office().history().context().pool;
  ASSERT_EQ(folder.keep(std::vector<storage::Stored>{{.span = span}}), ok());
  const Pool pool(node.machine, node.office(), Pool::read(folder).value(), 1 << 20);

  Head head{head_of(Descent{.lineage = old.lineage(), .head = old.last()})};
  ++head.manifest.head.hash;  // the copy has drawn the same hashes
  head.landmarks = {span->header().after.landmark(), head.tip()};
  const auto all = [](const TreeSpan& /*span*/) { return true; };
  EXPECT_EQ(check_head(head, node.office(), pool.tree(), all)()->lacks,
            Landmarks{resumed.last().landmark()});
}

TEST(ChosenPlant, StaysTheSuccessorThoughNoHashLinksItsNextHeadToTheChosenOne) {
  test_store::World world;
  test_store::Node node(world, "a");
  test_store::Chain old(1);
  old.add_seals(3);
  node.offer(old.sealed);
  const Landmark shared = old.live[0]->header().last.landmark();
  Manifest manifest{.lineage = old.lineage(),
                    .epochs = old.epochs,
                    .head = {{100}, 1},
                    .landmarks = {{shared.position + 1, 2}}};
  manifest.epochs.push_back({shared.position + 1, 7, shared});
  SourceRecord record;
  const ManifestTracker hearing(0s, {});
  const SpanTree tree;
  ForkWatch forks(node.machine, node.office(), record, hearing, tree);
  const auto hear = [&] {
    forks.judge(manifest, false);
    for (int round = 0; round < 3; ++round, world.scheduler.run_for(1s)) forks.look();
  };
  hear();
  record.pending_break = BreakRecord{.followed = forks.successor().value().rival};
  forks.heed_rulings();
  manifest.head = {{200}, 3};
  hear();
  EXPECT_EQ(forks.successor().value().rival->head, manifest.head);
}

// While the ruling is pending, the heads of an epoch that the old history has left are set aside.
TEST(ChosenPlant, StaysTheSuccessorThoughTheOldHistoryHasLeftItsEpoch) {
  test_store::World world;
  test_store::Node node(world, "a");
  test_store::Chain old(1);
  old.add_seals(3);
  node.offer(old.sealed);
  const Position parted = old.live[1]->header().last.position;
  Manifest manifest{.lineage = old.lineage(),
                    .epochs = old.epochs,
                    .head = {{100}, 1},
                    .landmarks = {{parted, 2}}};
  SourceRecord record;
  const ManifestTracker hearing(0s, {});
  const SpanTree tree;
  ForkWatch forks(node.machine, node.office(), record, hearing, tree);
  const auto hear = [&] {
    forks.judge(manifest, false);
    for (int round = 0; round < 3; ++round, world.scheduler.run_for(1s)) forks.look();
  };
  hear();
  record.pending_break = BreakRecord{.followed = forks.successor().value().rival};
  record.path.head = {old.lineage(), old.epochs, {old.last().position + 2, 4}};
  record.path.head.epochs.push_back({old.last().position + 1, 7, old.last().landmark()});
  forks.heed_rulings();
  manifest.head = {{200}, 3};
  hear();
  ASSERT_TRUE(forks.successor());
  EXPECT_EQ(forks.successor()->rival->head, manifest.head);
}

// No epoch tells the replicas that the two histories differ.
TEST(ResumedPlant, AReplicaThatTookItsHistoryUnshownHoldsUpNoGate) {
  World world({.nodes = 3});
  world.run_for(3s);
  world.network.isolate("o3");
  world.link().divert = [&](const SharedBytes& file) { world.deliver(file, "o1"); };
  const std::vector<SpanPtr> snapshot = world.plant().history();
  world.run_for(1500ms);
  world.plant().stop();
  world.run_for(1s);
  const Boundary shown = world.read_on("o1").value().snapshot->last();
  world.link().loss = 1;
  world.start_plant("s01", snapshot, kWithMemory);
  world.run_for(15s);
  world.plant().stop();
  world.give_history_to("o3");
  world.run_for(3min);  // until it has sealed that
  for (const char* node : {"o2", "o3"}) world.restart(node);
  world.network.faults.cut.clear();
  ASSERT_TRUE(world.eventually([&] { return world.read_on("o3").ok(); }));
  EXPECT_EQ(world.read_on("o3").value().snapshot->last(), shown);
}

TEST(ResumedPlant, ItsWordOnASealOfTheSameRangeCondemnsNoFile) {
  World world({.nodes = 3});
  world.run_for(8s);
  const std::vector<SpanPtr> snapshot = world.plant().history();
  world.run_for(4s);
  world.plant().stop();
  world.run_for(3s);
  const Landmarks had = ticks_on(world, "o1");
  world.link().loss = 1;
  world.start_plant("s01", snapshot, kWithMemory);
  world.run_for(3s);
  world.link().loss = 0;
  ASSERT_TRUE(world.reaches(ChainState::forked));
  EXPECT_FALSE(has_alarm(world, "seal_mismatch"));
  EXPECT_THAT(ticks_on(world, "o1"), testing::IsSupersetOf(had));
}

}  // namespace
}  // namespace weir::office

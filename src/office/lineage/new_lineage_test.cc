// A plant is rebuilt, restored or resumed with its memory, and the office is told to follow it.
#include "office/test_world.h"
#include "store/lineage/test_conflicts.h"
#include "store/test_node.h"

namespace weir::office {
namespace {

using testing::Contains;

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

// By then the office has merged all seals from the first to well past the parting.
TEST(Fork, ANewLineageBeginsAtTheLastSharedSealThoughTheOfficeHasMergedIt) {
  World world({.nodes = 3});
  world.run_for(50s);
  const std::vector<SpanPtr> backup = world.plant().history();
  world.run_for(60s);
  world.plant().stop();
  world.start_plant("s01", backup);
  world.run_for(3s);
  ASSERT_EQ(world.run("new-lineage", kRuling).status(), ok());
  EXPECT_TRUE(world.catches_up());
  const Position starts_after = world.read().value().snapshot->breaks().at(0).facts.new_after;
  const auto last_seal = std::ranges::find_if(backup.rbegin(), backup.rend(), [](const auto& span) {
    return span->header().closes_seal();
  });
  EXPECT_EQ(starts_after, (*last_seal)->header().last.position);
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

constexpr auto kWithMemory = TestPlant::Start::with_memory;

void expect_shows_all_of(World& world, const test_store::Table& saved) {
  const test_store::Table shown = test_store::table_with_lost_writes(world.read().value().snapshot);
  ASSERT_FALSE(saved.empty());
  for (const auto& [sample, write] : saved) {
    ASSERT_TRUE(shown.contains(sample)) << write;
    ASSERT_EQ(shown.at(sample).bits, write.bits) << write;
  }
}

// Gives the break. The plant's samples rewrite those that the old history has for the same times.
LineageBreak expect_new_lineage_loses_nothing(
    World& world, const std::map<std::string, std::string>& ruling = kRuling) {
  EXPECT_TRUE(world.eventually([&] { return world.read().ok(); }));
  test_store::Table kept = test_store::table_of(world.read().value().snapshot);
  EXPECT_TRUE(world.eventually([&] { return world.run("new-lineage", ruling).ok(); }));
  const test_store::Table saved = test_store::table_of(world.plant().store().snapshot());
  EXPECT_TRUE(world.catches_up());
  expect_shows_all_of(world, saved);
  world.plant().idle = true;
  for (const auto& [sample, write] : test_store::table_of(world.plant().store().snapshot())) {
    kept[sample] = write;
  }
  EXPECT_TRUE(world.catches_up());
  expect_shows_all_of(world, kept);
  return world.read().value().snapshot->breaks().back().facts;
}

// Gives the position of the snapshot.
Position resume_a_snapshot(World& world) {
  world.run_for(8s);
  const std::vector<SpanPtr> snapshot = world.plant().history();
  world.run_for(60s);
  world.plant().stop();
  world.start_plant("s01", snapshot, kWithMemory);
  return snapshot.back()->header().last.position;
}

void elect(World& world) {
  world.plant().stop();
  world.start_plant("s01", std::vector(world.plant().history()));
}

TEST(Fork, APlantResumedWithItsMemoryIsFoundAtOnceAndLosesNothing) {
  World world({});
  const Position parted = resume_a_snapshot(world);
  EXPECT_TRUE(
      world.eventually([&] { return world.chain().report.state == ChainState::forked; }, 2s));
  world.run_for(15s);
  const LineageBreak facts = expect_new_lineage_loses_nothing(world);
  EXPECT_LE(facts.shared_through, parted);
  EXPECT_GT(facts.doubted_through, parted);
  EXPECT_LT(facts.doubted_through - facts.shared_through, 56);  // 2 s of ticks
}

TEST(Fork, FilesFromBeforeAResumeAreReplaysThoughTheyHaveItsEpoch) {
  for (const Duration after_ruling : {0s, 1s, 10s}) {
    World world({});
    resume_a_snapshot(world);
    const std::vector<SharedBytes> old_files = world.link().sent;
    ASSERT_TRUE(world.eventually([&] { return world.run("new-lineage", kRuling).ok(); }));
    world.link().loss = after_ruling == 1s ? 1 : 0;
    world.run_for(after_ruling);
    for (const SharedBytes& file : old_files) {
      world.deliver(file);
      world.run_for(1ms);
    }
    world.link().loss = 0;
    world.run_for(10s);
    EXPECT_EQ(world.chain().report.state, ChainState::live) << after_ruling.count();
    const test_store::Table saved = test_store::table_of(world.plant().store().snapshot());
    ASSERT_TRUE(world.catches_up()) << after_ruling.count();
    expect_shows_all_of(world, saved);
  }
}

TEST(Fork, AFileThatCannotBeToldFromAReplayIsLeftForItsNextCopy) {
  World world({});
  resume_a_snapshot(world);
  const std::vector<SharedBytes> old_files = world.link().sent;
  ASSERT_TRUE(world.eventually([&] { return world.run("new-lineage", kRuling).ok(); }));
  ASSERT_TRUE(world.catches_up());
  for (const NodeName& node : world.replicas()) {
    world.machine(node).disk.faults.read_fails = [](const std::string& path, auto) {
      return path.find("/era-0/") != std::string::npos;
    };
  }
  for (const SharedBytes& file : old_files) {
    world.deliver(file);
    world.run_for(1ms);
  }
  for (const NodeName& node : world.replicas()) world.machine(node).disk.faults = {};
  world.run_for(10s);
  EXPECT_EQ(world.chain().report.state, ChainState::live);
  EXPECT_TRUE(world.catches_up());
}

TEST(Fork, IfEveryCopyOfTheOldHistoryIsDamagedAtThePartingTheRunbookLeadsPastIt) {
  World world({.nodes = 1});
  resume_a_snapshot(world);
  world.run_for(3s);
  world.link().loss = 1;
  ASSERT_TRUE(world.eventually([&] { return world.run("new-lineage", kRuling).ok(); }));
  fake::Disk& disk = world.machine("o1").disk;
  for (const auto& [path, bytes] : disk.image()) {
    if (path.find("/era-0/") != std::string::npos && path.ends_with(".span"))
      test_store::damage_boundaries(disk, path);
  }
  world.link().loss = 0;
  world.run_for(12s);
  EXPECT_NE(world.chain().report.state, ChainState::live);
  EXPECT_THAT(world.alarm_codes(), Contains("span_damaged"));

  elect(world);
  ASSERT_TRUE(world.reaches(ChainState::halted));
  std::map<std::string, std::string> forced = kRuling;
  forced["accept"] = "needless-loss";
  ASSERT_EQ(world.run("new-lineage", forced).status(), ok());
  EXPECT_TRUE(world.catches_up());
}

// After the outage it names no boundary in the short tail of the old history.
TEST(Fork, AResumedPlantThatHasOutrunItsLandmarksLosesNothing) {
  World world({});
  world.run_for(13s);
  const std::vector<SpanPtr> snapshot = world.plant().history();
  world.run_for(2s);
  world.plant().stop();
  world.start_plant("s01", snapshot, kWithMemory);
  ASSERT_TRUE(world.reaches(ChainState::forked));
  world.run_for(1s);
  world.link().loss = 1;
  world.run_for(15s);
  world.link().loss = 0;
  world.run_for(5s);
  expect_new_lineage_loses_nothing(world);
}

TEST(Fork, AResumedPlantLosesNothingThatItSavedUnheardBeforeAnElection) {
  World world({});
  resume_a_snapshot(world);
  world.link().loss = 1;
  world.run_for(9s);
  elect(world);
  world.run_for(3s);
  world.link().loss = 0;
  expect_new_lineage_loses_nothing(world);
}

TEST(Fork, ARestoreThatIsHeardLateIsStillPlacedExactly) {
  World world({});
  world.run_for(8s);
  const std::vector<SpanPtr> backup = world.plant().history();
  world.run_for(30s);
  world.plant().stop();
  world.link().loss = 1;
  world.start_plant("s01", backup);
  world.run_for(12s);
  world.link().loss = 0;
  const LineageBreak facts = expect_new_lineage_loses_nothing(world);
  EXPECT_EQ(facts.shared_through, backup.back()->header().last.position);
  EXPECT_EQ(facts.doubted_through, facts.shared_through);
}

TEST(Fork, ASecondRestoreJustAfterTheRulingIsAnotherFork) {
  World world({});
  world.run_for(4s);
  const std::vector<SpanPtr> older = world.plant().history();
  world.run_for(1s);
  const std::vector<SpanPtr> newer = world.plant().history();
  world.run_for(2s);
  world.plant().stop();
  world.start_plant("s01", newer);
  world.run_for(3s);
  world.plant().stop();
  ASSERT_EQ(world.run("new-lineage", kRuling).status(), ok());
  world.run_for(2s);
  TestPlant& second = world.start_plant("s01", older);
  world.run_for(300ms);
  second.idle = true;
  world.run_for(3s);
  expect_new_lineage_loses_nothing(world);
}

TEST(Fork, AnIdleOriginalIsARivalOfACopyThatWasOnlyHeardBeyondAGap) {
  World world({.nodes = 3, .budget = kWithoutATail});
  world.run_for(3s);
  world.plant().idle = true;
  world.run_for(1s);
  world.plant().stop();
  const std::vector<SpanPtr> original = world.plant().history();
  world.link().loss = 1;
  world.start_plant("s01", original);
  world.run_for(60s);
  world.link().loss = 0;
  ASSERT_TRUE(world.reaches(ChainState::halted));
  world.plant().stop();
  world.run_for(6s);
  for (const NodeName& node : world.replicas()) world.restart(node);

  world.start_plant("s01", original).idle = true;
  EXPECT_TRUE(world.reaches(ChainState::forked));
  std::map<std::string, std::string> past_the_gap = kRuling;
  past_the_gap["accept"] = "old-gap";
  expect_new_lineage_loses_nothing(world, past_the_gap);
  EXPECT_TRUE(world.reaches(ChainState::live));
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

}  // namespace
}  // namespace weir::office

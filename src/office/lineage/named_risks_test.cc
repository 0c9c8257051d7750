// A ruling hides only what was accepted by name, and a chain that has stopped has a way on.
#include "office/lineage/test_held_data.h"
#include "store/lineage/test_conflicts.h"
#include "store/read/snapshot_parts.h"

namespace weir::office {
namespace {

using testing::EndsWith;
using testing::HasSubstr;

class NamedRisks : public LostPlant {
 protected:
  NamedRisks() : LostPlant({.nodes = 3}) {}

  std::string refusal(const std::string& verb = "new-lineage") {
    return message_of(rule(world, verb));
  }

  void forget_the_plants_clock_in(Duration outage) {
    const std::vector<NodeName> nodes = world.up();
    for (const NodeName& node : nodes) {
      world.kill(node);
      // As after a restore, it no longer knows how the old plant's clock stood.
      ASSERT_EQ(world.machine(node).disk.remove("/data/chains/s01/replica"), ok());
    }
    world.run_for(outage);
    for (const NodeName& node : nodes) world.start(node);
    world.run_for(3s);
  }

  void restart_in_turn() {
    for (const NodeName& node : world.up()) {
      world.restart(node);
      world.run_for(4s);
    }
    world.run_for(10s);
  }
};

TEST_F(NamedRisks, AReplicaThatIsDownIsOne) {
  leave_the_end_to_o1_and_crash_it();
  rebuild_the_plant();
  ASSERT_THAT(refusal(), EndsWith("--accept absent-replica"));
  world.start("o1");
  ASSERT_TRUE(world.eventually([&] { return refusal().empty(); }));
  EXPECT_TRUE(comes_to_show_what_was_saved());
}

TEST_F(NamedRisks, SoIsAThirdHistory) {
  const std::vector<SpanPtr> backup = world.plant().history();
  for (int restores = 0; restores < 2; ++restores) {
    world.run_for(5s);
    world.plant().stop();
    world.start_plant("s01", backup);
  }
  world.run_for(5s);
  ASSERT_THAT(refusal(), EndsWith("--accept third-history"));
  ASSERT_EQ(rule(world, "new-lineage", "third-history"), ok());
  EXPECT_TRUE(world.catches_up());
}

TEST_F(NamedRisks, PooledTicksWithoutAHeadAreNoThirdHistoryBesideARebuiltPlant) {
  world.link().loss = 1;
  world.run_for(3s);
  const size_t lost = world.plant().history().size();
  after_gap = world.plant().store().applied().position;
  world.run_for(1s);
  lose_the_plant();
  const std::vector<SpanPtr> ticks = world.plant().history();
  rebuild_the_plant();
  for (const SpanPtr& tick : std::span(ticks).subspan(lost))
    world.office("o1").replica("s01")->histories().pool().keep_live(*tick->bytes(), nullptr);
  world.run_for(5s);
  ASSERT_EQ(rule(world, "new-lineage", "old-gap"), ok());
  EXPECT_TRUE(comes_to_show_what_was_saved());
}

TEST_F(NamedRisks, RetireGoesByWhatIsOnDisk) {
  halt_at_a_gap();
  lose_the_plant();
  const Position newest = world.chain().report.newest;
  restart_in_turn();
  EXPECT_EQ(world.chain().report.newest, newest);
  ASSERT_THAT(refusal("retire"), HasSubstr("lost-end"));
  ASSERT_EQ(rule(world, "retire", "lost-end"), ok());
  EXPECT_TRUE(world.reaches(ChainState::retired));
}

TEST_F(NamedRisks, TheGapOfADeadPlantCanBeGivenUpAfterRestarts) {
  halt_at_a_gap();
  lose_the_plant();
  restart_in_turn();
  ASSERT_THAT(refusal(), EndsWith("--accept needless-loss"));
  ASSERT_EQ(rule(world, "new-lineage", "needless-loss"), ok());
  EXPECT_TRUE(comes_to_show_what_was_saved());
  world.run_for(15s);
  EXPECT_EQ(refusal("retire"), "");
}

TEST_F(NamedRisks, SoCanOneThatNeverHaltedTheChainWithOnlyUnsealedTicksBehindIt) {
  world.link().loss = 1;
  world.run_for(10s);
  const uint64_t seals = world.plant().store().seal_count();
  ASSERT_TRUE(world.eventually([&] { return world.plant().store().seal_count() > seals; }));
  world.run_for(1500ms);
  world.link().loss = 0;
  after_gap = world.plant().store().applied().position;
  world.run_for(100ms);
  world.plant().idle = true;
  world.run_for(100ms);
  saved = test_store::table_of(world.plant().store().snapshot());
  world.plant().stop();
  world.run_for(2s);
  ASSERT_THAT(message_of(rule(world, "new-lineage", "needless-loss")), HasSubstr("neither"));
  world.run_for(15s);
  for (int gaps = 0;
       gaps < 5 && !world.office("o1").replica("s01")->store().holdings().held.empty(); ++gaps) {
    ASSERT_TRUE(world.eventually([&] { return rule(world, "new-lineage", "needless-loss").ok(); }));
    world.run_for(3s);
  }
  EXPECT_TRUE(comes_to_show_what_was_saved());
}

TEST_F(NamedRisks, AnEmptiedReplicaCopiesAnEraThatHasOnlyUnsealedTicks) {
  world.link().loss = 1;
  world.run_for(5s);
  const std::vector<SpanPtr>& ticks = world.plant().history();
  ASSERT_TRUE(world.eventually([&] { return !ticks.back()->header().closes_seal(); }));
  world.plant().stop();
  for (const NodeName& node : world.up())
    world.office(node).replica("s01")->store().offer(*ticks.back()->bytes(), [](const auto&) {});
  ASSERT_TRUE(world.eventually([&] { return rule(world, "new-lineage", "needless-loss").ok(); }));
  ASSERT_TRUE(world.catches_up());
  world.restart_from("o1", {});
  EXPECT_TRUE(world.eventually([&] { return world.read_on("o1").ok(); }));
}

TEST_F(NamedRisks, AMistakenDismissalIsNoticedBehindADiodeThatDeliversInBatches) {
  lose_the_plant();
  rebuild_the_plant();
  std::vector<SharedBytes> batch;
  world.link().divert = [&](const SharedBytes& file) { batch.push_back(file); };
  ASSERT_EQ(rule(world, "dismiss-fork"), ok());
  for (int batches = 0; batches < 5; ++batches) {
    world.run_for(6s);
    for (const SharedBytes& file : std::exchange(batch, {})) {
      world.deliver(file, "o1");
      world.run_for(2ms);
    }
  }
  world.run_for(1s);
  EXPECT_EQ(world.chain().report.state, ChainState::forked);
}

TEST_F(NamedRisks, AReasonThatIsNotUtf8IsRefused) {
  lose_the_plant();
  rebuild_the_plant();
  EXPECT_THAT(message_of(rule(world, "new-lineage", "\xe5terst\xe4lld", "reason")),
              HasSubstr("UTF-8"));
  EXPECT_EQ(rule(world, "new-lineage", "återställd", "reason"), ok());
}

TEST_F(NamedRisks, ALateRulingNeedsNoResendOfWhatBothHistoriesHave) {
  world.run_for(20s);
  const std::vector<SpanPtr> backup = world.plant().history();
  world.run_for(30s);
  lose_the_plant();
  world.start_plant("s01", backup);
  world.run_for(70s);
  ASSERT_EQ(refusal(), "");
  EXPECT_TRUE(world.catches_up());
}

// Deferred uploads are taken in by log time, and new ones go ahead of them.
TEST_F(NamedRisks, DeferredUploadsDoNotMakeARestoredPlantTheOldHistory) {
  world.link().divert = [this](const SharedBytes& file) { world.deliver(file, "o1"); };
  world.network.isolate("o1");
  world.run_for(5s);
  const std::vector<SpanPtr> backup = world.plant().history();
  world.plant().stalled_link = 0;
  world.run_for(1s);
  world.plant().stalled_link.reset();
  world.run_for(4800ms);
  saved = test_store::table_of(world.plant().store().snapshot());
  world.run_for(200ms);
  world.plant().stop();
  world.start_plant("s01", backup);
  world.run_for(8s);
  world.network.faults.cut.clear();
  ASSERT_TRUE(world.reaches(ChainState::forked));
  world.run_for(5s);
  ASSERT_THAT(refusal(), HasSubstr("--order before"));
  ASSERT_EQ(rule(world, "new-lineage", "before", "order"), ok());
  ASSERT_TRUE(world.catches_up());
  world.run_for(15s);
  const test_store::Table shown = test_store::table_with_lost_writes(world.read().value().snapshot);
  const Position parted = backup.back()->header().last.position;
  for (const auto& [sample, write] : saved)
    ASSERT_TRUE(write.position <= parted || shown.at(sample).bits == write.bits);
  EXPECT_FALSE(has_alarm(world, "spans_left_out"));
}

TEST_F(NamedRisks, ARulingIsRefusedWhileBothPlantsSend) {
  const std::vector<SpanPtr> backup = world.plant().history();
  world.run_for(3s);
  world.start_plant("s01", backup);
  ASSERT_TRUE(world.reaches(ChainState::forked));
  world.run_for(5s);
  EXPECT_THAT(message_of(rule(world, "new-lineage")), HasSubstr("still being sent"));
}

using Arguments = std::map<std::string, std::string>;

// The operator has just stopped the old plant, and notes the time at the other.
Arguments beside_until_now(World& world) {
  return {{"order", "beside"}, {"until", format_wall(world.plant().machine().wall_ns())}};
}

SeamBounds last_seam(World& world, Arguments ruling = {}) {
  ruling.insert(kRuling.begin(), kRuling.end());
  EXPECT_TRUE(world.reaches(ChainState::forked));
  world.run_for(15s);
  EXPECT_EQ(world.run("new-lineage", ruling).status(), ok());
  world.resend_what_alarms_ask_for();
  EXPECT_TRUE(world.catches_up());
  return world.any().directory().sources.at("s01").breaks.back().facts.seam.value();
}

TEST_F(NamedRisks, APlantThatIsRestoredToAnEndedHistoryOverrulesAllFromItsElectionOn) {
  const std::vector<SpanPtr> monday = world.plant().history();
  world.run_for(3s);
  const std::vector<SpanPtr> tuesday = world.plant().history();
  for (const std::vector<SpanPtr>& backup : {monday, tuesday}) {
    world.run_for(3s);
    lose_the_plant();
    world.start_plant("s01", backup);
    EXPECT_EQ(last_seam(world), SeamBounds{backup.back()->header().last.position});
  }
}

TEST_F(NamedRisks, APlantThatRanUnheardBesideTheOldOverrulesNoneOfItsLaterWrites) {
  TestPlant& old = world.plant();
  world.link().loss = 1;
  TestPlant& clone = world.start_plant("s01", old.history());
  clone.stalled_link = 0;
  world.run_for(100ms);
  world.link().loss = 0;
  world.run_for(15s);
  old.stop();
  const Position beside = clone.store().applied().position;
  world.run_for(3s);
  clone.stalled_link.reset();
  const SeamBounds seam = last_seam(world, {{"order", "beside"}});
  EXPECT_TRUE(seam.is_exact);
  EXPECT_GE(seam.through, beside);
}

class UnheardCopy : public NamedRisks {
 protected:
  // The old plant's samples follow the copy's by 2 s, and have the same times.
  TestPlant& run_one_beside_the_plant(TestPlant::Start start) {
    TestPlant& old = world.plant();
    world.link().loss = 1;
    TestPlant& copy = world.start_plant("s01", old.history(), start);
    copy.stalled_link = 0;
    copy.sample_time_ns = 0;
    world.run_for(100ms);
    world.link().loss = 0;
    for (int64_t second = 0; second < 25; ++second) {
      copy.sample_time_ns = second + 2;
      old.sample_time_ns = second;
      copy.rows_per_tick = old.rows_per_tick = 1;
      world.run_for(1s);
    }
    copy.sample_time_ns = 100;
    old.sample_time_ns = 100;
    saved = test_store::table_of(old.store().snapshot());
    world.run_for(500ms);
    old.stop();
    declared = beside_until_now(world);
    world.run_for(5s);
    return copy;
  }

  void expect_the_later_writes_to_win() {
    world.plant().idle = true;
    last_seam(world, declared);
    const SnapshotPtr snapshot = world.read().value().snapshot;
    const test_store::Table shown = test_store::table_of(snapshot);
    for (int64_t time_ns = 2; time_ns < 25; ++time_ns)
      EXPECT_EQ(shown.at({"volts", time_ns}).bits, saved.at({"volts", time_ns}).bits) << time_ns;
    EXPECT_GE(test_store::conflicts_of(snapshot).size(), 23);
  }

  // The copy's seam ends soon after the old plant's last write.
  void expect_the_copys_last_write_to_win() {
    EXPECT_EQ(test_store::table_of(world.read().value().snapshot).at({"volts", 100}).bits,
              test_store::table_of(world.plant().store().snapshot()).at({"volts", 100}).bits);
  }

  Arguments declared;
};

TEST_F(UnheardCopy, OneWithItsMemoryOverrulesNoLaterWrite) {
  run_one_beside_the_plant(TestPlant::Start::with_memory).stalled_link.reset();
  expect_the_later_writes_to_win();
  expect_the_copys_last_write_to_win();
}

TEST_F(UnheardCopy, NorIfTheOfficesClocksAreFast) {
  for (const NodeName& node : world.up())
    world.machine(node).wall_origin_ns += Duration(1min).count();
  run_one_beside_the_plant(TestPlant::Start::from_disk).stalled_link.reset();
  expect_the_later_writes_to_win();
}

TEST_F(UnheardCopy, NorIfTheOfficeHasForgottenTheOldPlantsClock) {
  TestPlant& copy = run_one_beside_the_plant(TestPlant::Start::from_disk);
  forget_the_plants_clock_in(0s);
  copy.stalled_link.reset();
  expect_the_later_writes_to_win();
}

TEST_F(UnheardCopy, ItsConflictsRaiseAnAlarmUntilTheLastIsSettled) {
  TestPlant& copy = run_one_beside_the_plant(TestPlant::Start::from_disk);
  copy.stalled_link.reset();
  last_seam(world, declared);
  copy.sample_time_ns = 0;
  copy.rows_per_tick = 20;
  world.run_for(12s);
  ASSERT_TRUE(has_alarm(world, "conflicts"));
  copy.rows_per_tick = 30;
  EXPECT_TRUE(world.eventually([&] { return !has_alarm(world, "conflicts"); }));
}

TEST_F(UnheardCopy, NorDoesOneThatHasBeenOffSince) {
  TestPlant& copy = run_one_beside_the_plant(TestPlant::Start::from_disk);
  copy.stop();
  world.run_for(40s);
  world.start_plant("s01", copy.history());
  expect_the_later_writes_to_win();
  expect_the_copys_last_write_to_win();
}

TEST_F(NamedRisks, AnOverlapOutlastsAnOutageAndItsSeamEndsSoonAfterTheOldPlant) {
  TestPlant& old = world.plant();
  const std::vector<SpanPtr> image = old.history();
  world.run_for(1s);
  world.start_plant("s01", image);
  world.run_for(6s);
  old.stop();
  const Arguments declared = beside_until_now(world);
  const Position beside = world.plant().store().applied().position;
  world.run_for(6s);
  const Position later = world.plant().store().applied().position;
  forget_the_plants_clock_in(60s);
  last_seam(world, declared);
  const SnapshotPtr shown = world.read().value().snapshot;
  const Position end = shown->parts().eras.back().stretch.value().locate({}).value().end;
  EXPECT_GE(end, beside);
  EXPECT_LE(end, later);
}

class LateTicks : public LostPlant {
 protected:
  LateTicks() : LostPlant({.nodes = 1}) {}
};

// They are the last of the old history, and wait in memory until the pool has written them.
TEST_F(LateTicks, ARulingThatFollowsAtOnceShowsThem) {
  const uint64_t seals = world.plant().store().seal_count();
  ASSERT_TRUE(world.eventually([&] { return world.plant().store().seal_count() > seals; }));
  std::vector<SharedBytes> late;
  world.link().divert = [&](const SharedBytes& file) { late.push_back(file); };
  world.run_for(400ms);
  world.plant().idle = true;
  world.run_for(100ms);
  saved = test_store::table_of(world.plant().store().snapshot());
  world.plant().stop();
  rebuild_the_plant();
  // The last one tells how far the old history goes.
  world.deliver(late.back());
  world.run_for(4s);
  ASSERT_THAT(message_of(rule(world, "new-lineage")), EndsWith("--accept old-gap"));
  world.machine("o1").block({"office-pool", Priority::bulk}, 3s);
  for (const SharedBytes& file : late) world.deliver(file);
  ASSERT_TRUE(world.eventually([&] { return rule(world, "new-lineage").ok(); }));
  EXPECT_TRUE(comes_to_show_what_was_saved());
  ASSERT_TRUE(world.ends_ruling());
  EXPECT_EQ(world.chain().breaks.size(), 1);
}

TEST(LeftOutSpans, AnEmptiedReplicaDoesNotLetThemExpireEarly) {
  World world({.nodes = 3, .office = {.chain = {.store = {.retention = 30s}}}});
  world.run_for(70s);
  ASSERT_GT(world.office("o1").replica("s01")->store().floor().position, Position{});
  TestPlant& original = world.plant();
  const std::vector<SpanPtr> image = original.history();
  world.run_for(1s);
  TestPlant& clone = world.start_plant("s01", image);
  ASSERT_TRUE(world.reaches(ChainState::forked));
  world.run_for(3s);
  clone.stop();
  world.run_for(3s);
  ASSERT_EQ(rule(world, "dismiss-fork"), ok());
  world.run_for(5s);
  original.stop();
  ASSERT_TRUE(world.eventually([&] { return has_alarm(world, "spans_left_out"); }));
  const Landmarks pooled = pooled_on(world, "o2");

  world.empty_caches();
  // Its pool is copied before its store.
  world.network.tap = [](std::string_view channel, std::string& message) {
    if (channel == "spans") message.clear();
  };
  world.restart_from("o1", {});
  world.run_for(5s);
  world.network.tap = {};
  world.run_for(15s);
  EXPECT_TRUE(std::ranges::includes(pooled_on(world, "o1"), pooled));
}

}  // namespace
}  // namespace weir::office

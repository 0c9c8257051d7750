#include "store/test_node.h"
#include "store/upkeep/disk_trend.h"
#include "store/upkeep/read_forecast.h"

namespace weir::test_store {
namespace {

class UpkeepTest : public testing::Test {
 protected:
  Table written_after(Position position) const {
    Table table;
    chain.play({position, chain.last().position}, table);
    return table;
  }

  World world;
  Chain chain{1};
  Node node{world, "a"};
};

TEST_F(UpkeepTest, CompactionMakesAlignedRuns) {
  chain.add_seals(64 + 8 + 5);
  node.offer(chain.sealed);
  world.scheduler.run_for(5s);
  std::vector<uint64_t> ends;
  for (const SpanPtr& span : node.store->spans_after({}))
    ends.push_back(span->header().seals_after);
  EXPECT_EQ(ends, (std::vector<uint64_t>{64, 72, 73, 74, 75, 76, 77}));
  EXPECT_EQ(node.span_files().size(), ends.size());
  EXPECT_EQ(node.table(), written_after({}));
}

TEST_F(UpkeepTest, LiveSpansWaitOutsideWhileSealingIsFarBehind) {
  chain.add_seals(4);
  node.options.held_live_bytes_max = 2 * chain.live[0]->size_bytes();
  node.start();
  node.store->hold_sealing(true);
  for (const SpanPtr& span : chain.live) node.try_offer(span).IgnoreError();
  EXPECT_EQ(node.store->applied().position, end_of(chain.live[2]));
  EXPECT_TRUE(absl::IsUnavailable(node.try_offer(chain.live[3]).status()));

  node.store->hold_sealing(false);
  for (const SpanPtr& span : chain.live) {
    world.scheduler.run_for(2s);
    node.offer(span);
  }
  EXPECT_EQ(node.table(), written_after({}));
}

TEST_F(UpkeepTest, RetentionGoesByWriteTimeAndAReplayRevivesNothing) {
  node.options.retention = 10s;
  node.start();
  chain.add({.writes = {{"future", INT64_MAX}}});
  chain.add_seals(10);
  chain.add({.writes = {{"past", 0}}});
  node.offer(chain.live);
  world.scheduler.run_for(5s);
  EXPECT_EQ(node.store->floor().log_time, 11s);
  node.power_cycle();
  for (const SpanPtr& span : chain.sealed) EXPECT_EQ(node.offer(span), Verdict::discard);
  EXPECT_EQ(node.table(), written_after(node.store->floor().position));
  EXPECT_EQ(node.store->snapshot()->series_count(), 4);
  EXPECT_FALSE(node.store->snapshot()->as_of(Position{3}).ok());
}

TEST_F(UpkeepTest, ARuleKeepsSomeSeriesForLessTime) {
  node.options.retention_rules = {{"a *", 10s}};
  node.start();
  chain.add_seals(10);
  node.offer(chain.sealed);
  world.scheduler.run_for(5s);
  const std::vector<std::string> files = node.span_files();
  node.power_cycle();
  node.offer(chain.sealed);
  world.scheduler.run_for(5s);
  Table expected = written_after({});
  std::erase_if(expected, [](const auto& row) {
    return row.second.key == "a" && row.second.position <= Position{30};
  });
  EXPECT_EQ(node.table(), expected);
  EXPECT_EQ(node.span_files(), files);
}

TEST_F(UpkeepTest, PastAGapALiveSpanOutlastsARestartThoughItsSeriesWasThinnedOut) {
  node.options.retention_rules = {{"rare *", 5s}};
  node.start();
  chain.add_seals(1);
  node.offer(chain.sealed);
  const Position before = chain.last().position;
  chain.add({.writes = {{"rare", 1}}, .closes_seal = true});
  ASSERT_EQ(node.start_lineage({before, chain.lineage(), chain.last().position}), ok());
  chain.add({.writes = {{"rare", 2}}, .closes_seal = true});
  chain.add_seals(10);
  node.offer(part(chain.sealed, 2, chain.sealed.size()));
  world.scheduler.run_for(5s);
  ASSERT_FALSE(node.table().contains({"rare", 2}));
  ASSERT_EQ(node.offer(chain.add({.writes = {{"rare", 3}}})), Verdict::apply);
  node.power_cycle();
  EXPECT_TRUE(node.table().contains({"rare", 3}));
}

TEST_F(UpkeepTest, AnOldLineageExpiresBeforeTheNewOne) {
  node.options.retention = 10s;
  node.start();
  Chain old(2);
  old.add_seals(2);
  old.add({.writes = {{"a", chain.now_ns()}}});
  node.offer(old.live);
  ASSERT_EQ(node.start_lineage({old.last().position, chain.lineage()}), ok());
  chain.add_seals(10);
  node.offer(chain.live);
  world.scheduler.run_for(5s);
  node.power_cycle();
  EXPECT_EQ(node.table().size(), 2 * 10);
  EXPECT_EQ(node.store->snapshot()->breaks().size(), 1);
}

TEST_F(UpkeepTest, HistoryThatAForkSendsAgainAgesNothing) {
  node.options.retention = 10s;
  node.start();
  chain.add_seals(10);
  Chain clone = chain;
  clone.random.seed(7);
  clone.add_seals(1);
  chain.add({.writes = {{"young", 1}}, .closes_seal = true});
  node.offer(chain.sealed);
  ASSERT_EQ(node.start_lineage({chain.last().position, clone.lineage()}), ok());
  node.offer(clone.sealed);
  world.scheduler.run_for(5s);
  EXPECT_TRUE(node.table().contains({"young", 1}));

  clone.add_seals(5);
  node.offer(clone.sealed);
  world.scheduler.run_for(5s);
  EXPECT_FALSE(node.table().contains({"young", 1}));
}

TEST_F(UpkeepTest, APlantExpiresNothingPinnedUnlessToldToEvict) {
  node.options = plant_options();
  node.options.retention = 2s;
  node.start();
  chain.add_seals(10);
  for (const SpanPtr& span : chain.live) node.plant().append(span);
  world.scheduler.run_for(5s);
  EXPECT_EQ(node.store->floor().position, Position{});
  node.plant().pin_after(end_of(chain.sealed[2]) + 3);
  world.scheduler.run_for(5s);
  EXPECT_EQ(node.store->floor().position, end_of(chain.sealed[2]));

  node.machine.disk.faults.capacity_bytes = node.machine.disk.used_bytes();
  node.plant().evict_oldest();
  world.scheduler.run_for(5s);
  EXPECT_EQ(node.store->floor().position, end_of(chain.sealed[3]));
  EXPECT_EQ(node.span_files().size(), 6);
}

TEST(Upkeep, APowerCutAtAnyStepOfExpiryLeavesAWholeSuffix) {
  Chain chain(1);
  chain.add_seals(10);
  for (uint64_t step = 0; step < 20; ++step) {
    World world(step);
    Node node(world, "a");
    node.offer(chain.sealed);
    node.options.retention = 10s;
    node.start();
    node.machine.disk.faults.changes_until_frozen = step;
    world.scheduler.run_for(3s);
    node.machine.disk.faults = {};
    node.options.retention = 0s;  // so that reads show all that is left
    node.power_cycle();
    Table expected;
    chain.play({node.store->floor().position, chain.last().position}, expected);
    EXPECT_EQ(node.table(), expected) << step;
  }
}

TEST(ReadForecast, OneQueryCountsBrieflyAndADashboardWithoutABreak) {
  storage::ReadForecast reads;
  EXPECT_FALSE(reads.expects_more(0s));
  reads.note(1h);
  EXPECT_TRUE(reads.expects_more(1h + 9s));
  EXPECT_FALSE(reads.expects_more(1h + 11s));
  for (Duration now = 61min; now < 80min; now += 1min) {
    reads.note(now);
    EXPECT_TRUE(reads.expects_more(now + 1min));
  }
  EXPECT_FALSE(reads.expects_more(85min));
  reads.note(2h);
  EXPECT_FALSE(reads.expects_more(2h + 11s));
}

TEST(DiskTrend, SteadyFillingGivesDaysLeftAndOneBurstDoesNot) {
  storage::DiskTrend steady;
  storage::DiskTrend burst;
  for (int minute = 0; minute <= 1440; ++minute) {
    steady.note(minute * 1min, (4 * 1440 - minute) * 1000);
    burst.note(minute * 1min, minute < 1400 ? 4'000'000 : 1'000'000);
    if (minute < 60) {
      EXPECT_EQ(steady.days_left(), std::nullopt);
    }
  }
  EXPECT_NEAR(*steady.days_left(), 3, 1e-6);
  EXPECT_EQ(burst.days_left(), std::nullopt);
}

}  // namespace
}  // namespace weir::test_store

// With one replica down and one behind, reads answer as of an earlier point, and never go back.
#include "office/test_world.h"
#include "store/test_node.h"

namespace weir::office {
namespace {

const uint64_t kRoom = fake::Disk::Faults{}.capacity_bytes;

int64_t through_ns(const PinnedSource& pinned) { return pinned.status.complete_through_ns.value(); }

// The chain is on o1, o2 and o3. World checks each read's position against all that ended before.
class EarlierRead : public testing::Test {
 protected:
  explicit EarlierRead(size_t nodes = 6) : world({.nodes = nodes}) {
    world.run_for(2s);
    world.machine("o2").disk.faults.capacity_bytes = 1;
    world.run_for(2s);
  }

  Position position_on(const NodeName& node) {
    return world.office(node).replica("s01")->store().position();
  }
  void hear_only(const NodeName& one, const NodeName& other) {
    world.network.faults.cut.clear();
    for (const char* node : {"o1", "o2", "o3"}) {
      if (node != one && node != other) world.network.isolate(node);
    }
  }

  World world;
};

class EarlierReadOfThreeNodes : public EarlierRead {
 protected:
  EarlierReadOfThreeNodes() : EarlierRead(3) {}
};

TEST_F(EarlierRead, ADeathWhileTheThirdCopyIsBehindStopsNoRead) {
  const PinnedSource before = world.read().value();
  world.crash("o1");
  for (int second = 0; second < 20; ++second, world.run_for(1s)) {
    ASSERT_EQ(world.read_on("o3").status(), ok()) << second;
  }
  const PinnedSource after = world.read().value();
  EXPECT_LT(after.snapshot->position(), position_on("o3"));
  EXPECT_GE(through_ns(after), through_ns(before));
  EXPECT_LE(through_ns(after), after.snapshot->last().wall_ns);
  EXPECT_GE(after.status.lag_s, 20);
  EXPECT_EQ(after.status.state, "repairing");
  EXPECT_EQ(test_store::table_of(after.snapshot),
            test_store::table_of(
                world.plant().store().snapshot()->as_of(after.snapshot->position()).value()));
  EXPECT_THAT(world.alarm_codes(), testing::Not(testing::Contains("chain_unreadable")));

  world.machine("o2").disk.faults.capacity_bytes = kRoom;
  EXPECT_TRUE(world.catches_up());
}

TEST_F(EarlierRead, SoDoesAPeerThatHasRestartedOnAFullDisk) {
  world.machine("o1").disk.faults.capacity_bytes = 1;
  world.run_for(1s);
  world.restart("o1");
  world.run_for(5s);
  EXPECT_TRUE(world.read().ok());
  world.run_for(20s);
  EXPECT_THAT(world.alarm_codes(), testing::Not(testing::Contains("chain_unreadable")));
}

TEST_F(EarlierReadOfThreeNodes, TheStatusShowsNoMoreThanAReadThoughAReportIsLate) {
  for (const Duration late_by : {1500ms, 5000ms}) {
    world.network.faults.cut = {{"o2", "o3"}};
    world.run_for(late_by);
    const Position applied = world.office("o3").overview().chains.at(0).applied;
    hear_only("o1", "o2");
    EXPECT_LE(applied, world.read_on("o1").value().snapshot->position());
    world.network.faults.cut.clear();
    world.run_for(3s);
  }
}

TEST_F(EarlierReadOfThreeNodes, NorAtANodeThatIsCutOffFromBoth) {
  world.run_for(2s);
  world.network.isolate("o3");
  for (int second = 0; second < 10; ++second) {
    world.run_for(1s);
    const Position applied = world.office("o3").overview().chains.at(0).applied;
    EXPECT_LE(applied, world.read_on("o1").value().snapshot->position()) << second;
  }
}

TEST(EarlierReadsStatus, ItAllowsForOneThatGotStuckUnheard) {
  for (Duration wait = 0s; wait < 1200ms; wait += 100ms) {
    World world({.nodes = 3});
    world.run_for(12s);
    world.network.faults.cut = {{"o2", "o3"}};
    world.run_for(100ms);
    world.machine("o2").disk.faults.capacity_bytes = 1;
    const Position stuck_at = world.office("o2").replica("s01")->store().position();
    world.run_for(4s + wait);
    const Position applied = world.office("o3").overview().chains.at(0).applied;
    EXPECT_GT(applied, stuck_at + 2);
    world.network.isolate("o3");
    EXPECT_LE(applied, world.read_on("o1").value().snapshot->position()) << format_duration(wait);
  }
}

void expect_no_fast_time_without_o1(World& world) {
  world.crash("o1");
  world.run_for(2s);
  EXPECT_EQ(world.read().value().status.shown_through_ns(), std::nullopt);
  world.start("o1");
  ASSERT_TRUE(world.eventually([&] { return world.run("clock", kRuling).ok(); }));
  world.run_for(8s);
  world.crash("o1");
  world.run_for(2s);
  EXPECT_LE(world.read().value().status.shown_through_ns().value(), world.machine("o3").wall_ns());
}

TEST_F(EarlierRead, ATimeThatWrongClocksGaveIsNotKept) {
  const auto step_all = [&](Duration step) {
    for (const NodeName& name : world.up()) world.machine(name).wall_origin_ns += step.count();
    world.plant().machine().wall_origin_ns += step.count();
    world.run_for(8s);
  };
  step_all(1h);
  step_all(-1h);
  expect_no_fast_time_without_o1(world);
}

TEST_F(EarlierRead, NorIsItKeptWhereThePointHasStoodStill) {
  const auto step_all = [&](Duration step) {
    for (const NodeName& name : world.up()) world.machine(name).wall_origin_ns += step.count();
    world.plant().machine().wall_origin_ns += step.count();
    world.run_for(8s);
  };
  step_all(1h);
  hear_only("o2", "o3");
  ASSERT_TRUE(world.read_on("o3").ok());
  world.network.faults.cut.clear();
  step_all(-1h);
  expect_no_fast_time_without_o1(world);
}

TEST_F(EarlierRead, AQuietSpellBeforeThePointIsNoLag) {
  world.plant().idle = true;
  world.run_for(60s);
  world.crash("o1");
  world.plant().idle = false;
  world.run_for(5s);
  EXPECT_LT(world.read_on("o3").value().status.lag_s.value_or(0), 15);
}

TEST(EarlierReadsLag, ItIsThatOfThePointThoughTheReplicaHasJustLeaptAhead) {
  World world({});
  world.run_for(3s);
  std::vector<SharedBytes> late;
  world.link().divert = [&](const SharedBytes& file) { late.push_back(file); };
  world.run_for(10s);
  for (const char* node : {"o2", "o3"}) world.machine(node).lane_delay_max = 1h;
  const Position before = world.read_on("o1").value().snapshot->position();
  for (const SharedBytes& file : late) world.deliver(file, "o1");
  ASSERT_TRUE(world.scheduler.run_until(
      [&] { return world.office("o1").peek("s01")->position() > before + 100; }, 1s));
  const PinnedSource read = world.read_on("o1").value();
  ASSERT_EQ(read.snapshot->position(), before);
  EXPECT_GE(read.status.lag_s, 10);
}

TEST_F(EarlierRead, TheStatusShowsItsLag) {
  world.crash("o1");
  world.run_for(20s);
  EXPECT_EQ(world.chain().report.state, ChainState::repairing);
  EXPECT_GE(world.chain().report.lag, 19s);
}

class StormOfStuckReplicas : public testing::TestWithParam<uint64_t> {
 protected:
  // A full disk may have moved the chain.
  NodeName any() { return world.replicas().at(world.scheduler.below(3)); }

  void begin_read(const NodeName& node) {
    // The replica moves on during any read, so only this tells an earlier one.
    const Replica* replica = world.office(node).replica("s01");
    const Position own = replica == nullptr ? Position{} : replica->report().position;
    world.begin_read(node, "s01", [this, own, floor_ns = latest_ns](const auto& pinned) {
      if (!pinned.ok()) return;
      const Position position = pinned->snapshot->position();
      earlier_reads += position < own ? 1 : 0;
      const int64_t ns = pinned->status.complete_through_ns.value_or(0);
      EXPECT_GE(ns, floor_ns);
      latest_ns = std::max(latest_ns, ns);
      const std::vector<SpanPtr>& spans = world.plant().history();
      const auto lacked = std::ranges::upper_bound(
          spans, position, {}, [](const SpanPtr& span) { return span->header().last.position; });
      if (lacked == spans.end()) return;
      EXPECT_LE(ns, (*lacked)->header().last.wall_ns);
    });
  }

  void strike() {
    fake::Scheduler& dice = world.scheduler;
    const NodeName victim = any();
    switch (dice.below(12)) {
      case 0:
        return world.restart(victim);
      case 1:
        if (!are_all_open()) return;
        return world.restart_from(victim, backups[victim]);
      case 2:
        backups[victim] = world.machine(victim).disk.image();
        return;
      case 3:
        return world.machine(victim).pause_for(dice.between(0s, 3s));
      case 4:
        world.plant().idle = !world.plant().idle;
        return;
      case 5:
      case 6:
        world.network.faults.cut.emplace(victim, any());
        return;
      default:
        world.network.faults.cut.clear();
        if (dice.below(4) > 0) world.network.isolate(victim);
    }
  }

  bool are_all_open() {
    return std::ranges::all_of(world.replicas(), [&](const NodeName& node) {
      const Replica* replica = world.office(node).replica("s01");
      return replica != nullptr && replica->report().state == ReplicaState::open;
    });
  }

  World world{{.seed = GetParam()}};
  std::map<NodeName, fake::Disk::Image> backups;
  int64_t latest_ns = 0;
  size_t earlier_reads = 0;
};

TEST_P(StormOfStuckReplicas, NeitherRowsNorTheirTimeGoBack) {
  world.run_for(2s);
  // A storm may pass without an earlier read, and then it goes on.
  for (int round = 0; round < (earlier_reads > 0 ? 6 : 30); ++round) {
    ASSERT_TRUE(world.eventually([&] { return are_all_open(); }, 60s));
    world.network.faults.loss = 0.03;
    const NodeName full = any();
    world.machine(full).disk.faults.capacity_bytes = 1;
    for (int step = 0; step < 120; ++step) {
      if (world.scheduler.below(10) == 0) strike();
      if (world.scheduler.below(2) == 0) begin_read(any());
      world.run_for(100ms);
    }
    world.network.faults = {};
    world.machine(full).disk.faults.capacity_bytes = kRoom;
  }
  world.run_for(World::kReadTimeout);
  EXPECT_GT(earlier_reads, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, StormOfStuckReplicas, testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace weir::office

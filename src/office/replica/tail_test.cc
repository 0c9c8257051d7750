// Two replicas die, and a copy of the history would take long. The replicas of s01 are o1, o2, o3.
#include "office/replica/tail.h"

#include "office/test_world.h"
#include "store/test_node.h"

namespace weir::office {
namespace {

using testing::Contains;
using testing::Not;

class Tails : public testing::Test {
 protected:
  explicit Tails(uint64_t seed = 1) : world({.seed = seed, .budget = kWithoutATail}) {
    world.run_for(60s);  // longer than the plant repeats
    world.empty_caches();
    EXPECT_TRUE(world.catches_up());
    world.network.tap = [this](std::string_view channel, std::string& message) {
      if (channel == "spans" && !copies_history) message.clear();
    };
  }
  ~Tails() override { world.network.tap = nullptr; }

  Position position_on(const NodeName& node) {
    return world.office(node).replica("s01")->store().position();
  }
  NodeName joining() {
    return world.any().directory().sources.at("s01").placement.move.value().joining;
  }
  bool has_tail(const NodeName& node) {
    return world.machine(node).disk.list("/data/chains/s01/tail").ok();
  }
  // Whether a read at o3 comes to show all that the plant has now.
  bool shows_new_rows_within(Duration limit) {
    const Position saved = world.plant().store().position();
    return world.eventually(
        [&] { return world.read_on("o3").value().snapshot->position() >= saved; }, limit);
  }
  void lose_two() {
    for (const char* node : {"o1", "o2"}) world.crash(node);
    world.run_for(2s);
    ASSERT_TRUE(shows_new_rows_within(15s));
    ASSERT_EQ(position_on(joining()), Position{});
  }

  World world;
  bool copies_history = false;
};

TEST_F(Tails, NewRowsShowSoonThoughNoHistoryHasBeenCopied) {
  lose_two();
  for (int round = 0; round < 20; ++round, world.run_for(1s))
    ASSERT_TRUE(shows_new_rows_within(600ms)) << round;
  EXPECT_EQ(world.chain().report.state, ChainState::live);
  EXPECT_THAT(world.alarm_codes(), Not(Contains("chain_stalled")));
  EXPECT_THAT(world.replicas(), testing::ElementsAre("o1", "o2", "o3"));
}

TEST_F(Tails, TheMoveEndsOnceTheCopyIsWholeAndTheTailGoes) {
  lose_two();
  const NodeName node = joining();
  ASSERT_TRUE(has_tail(node));
  copies_history = true;
  ASSERT_TRUE(world.eventually([&] { return std::ranges::count(world.replicas(), node) > 0; }));
  world.run_for(2s);
  EXPECT_FALSE(has_tail(node));
  world.crash("o3");
  EXPECT_EQ(world.read_on(node).status(), ok());
}

TEST_F(Tails, NoRowShowsThatTheSecondDiskHasNotSynced) {
  lose_two();
  world.machine(joining()).disk.faults.sync_failure = 1;
  world.run_for(200ms);
  const Position shown = world.read_on("o3").value().snapshot->position();
  world.run_for(3s);
  EXPECT_EQ(world.read_on("o3").value().snapshot->position(), shown);
}

TEST_F(Tails, ItGoesOnAfterARestart) {
  lose_two();
  world.run_for(15s);
  world.restart(joining());
  world.run_for(1s);
  EXPECT_TRUE(shows_new_rows_within(8s));
}

TEST_F(Tails, AReplicaThatIsBackOnAnEmptyDiskKeepsOneToo) {
  world.crash("o1");
  world.restart_from("o2", {});
  world.run_for(2s);
  EXPECT_TRUE(shows_new_rows_within(5s));
  EXPECT_EQ(position_on("o2"), Position{});
}

// The two that return have all up to the tail, and the plant has nothing any more.
TEST_F(Tails, WhatWasShownOutlastsTheLossOfTheOnlyWholeReplica) {
  world.link().divert = [&](const SharedBytes& file) { world.deliver(file, "o3"); };
  lose_two();
  const NodeName node = joining();
  world.run_for(10s);
  world.link().loss = 1;
  world.run_for(1s);
  const test_store::Table shown = test_store::table_of(world.read_on("o3").value().snapshot);
  world.crash("o3");
  world.crash(node);
  // Only the tail is left of what the door has given it.
  for (const char* folder : {"/data/chains/s01/store", "/data/chains/s01/window"})
    ASSERT_EQ(world.machine(node).disk.remove(folder), ok());
  for (const NodeName& one : {node, NodeName("o1"), NodeName("o2")}) world.start(one);
  copies_history = true;
  ASSERT_TRUE(world.eventually([&] { return world.read().ok(); }));
  EXPECT_EQ(test_store::table_of(world.read().value().snapshot), shown);
}

class StormOfTails : public Tails, public testing::WithParamInterface<uint64_t> {
 protected:
  StormOfTails() : Tails(GetParam()) {}

  void strike(const NodeName& victim) {
    switch (world.scheduler.below(4)) {
      case 0:
        return world.restart(victim);
      case 1:
        return world.machine(victim).pause_for(world.scheduler.between(0s, 4s));
      case 2:
        return world.network.isolate(victim);
      default:
        world.machine(victim).disk.faults.full_under = "/tail";
    }
  }
};

// World checks each read against all that ended before it.
TEST_P(StormOfTails, NoReadGoesBackAndNewRowsShowAgainAfterEachFault) {
  lose_two();
  world.network.faults.loss = 0.01;
  for (int round = 0; round < 8; ++round) {
    const NodeName victim = world.scheduler.chance(0.5) ? "o3" : joining();
    strike(victim);
    for (int step = 0; step < 40; ++step, world.run_for(100ms))
      world.begin_read("o3", "s01", [](const auto&) {});
    world.network.faults.cut.clear();
    world.machine(victim).disk.faults = {};
    ASSERT_TRUE(world.catches_up()) << round;
  }
  copies_history = true;
  EXPECT_TRUE(world.eventually([&] { return world.open_replicas() == 2; }));
}

INSTANTIATE_TEST_SUITE_P(Seeds, StormOfTails, testing::Range<uint64_t>(1, 7));

TEST(TailOfLargeSpans, EachComesInPieces) {
  test_store::World world;
  test_store::Node whole(world, "a");
  test_store::Node empty(world, "b");
  test_store::Chain plant(1);
  plant.add_seals(1);
  const Boundary point = plant.last();
  test_store::Tick large;
  for (const char* key : {"c", "d", "e", "f"}) {
    std::string text(900'000, 'x');
    std::ranges::generate(text, [&] { return static_cast<char>('!' + plant.random() % 90); });
    large.writes.push_back({.key = key, .type = ValueType::string, .text = std::move(text)});
  }
  plant.add(std::move(large));
  plant.add_seals(1);
  whole.offer(plant.live);

  Calls theirs(whole.machine.environment(), "tails");
  size_t pieces = 0;
  theirs.serve<TailFetch>([&](const NodeName&, const TailFetch& fetch, auto respond) {
    pieces += fetch.offset > 0 ? 1 : 0;
    Tail::answer(whole.machine, whole.office(), fetch, std::move(respond));
  });
  Calls calls(empty.machine.environment(), "tails");
  Tail tail(empty.machine, calls, empty.office(), Tail::load(empty.machine.disk, "/s01"), [] {});
  const board::Chain chain{.name = "s01", .point = {point.position, point.hash}};
  for (int tick = 0; tick < 20; ++tick, world.scheduler.run_for(100ms)) tail.copy(chain, "a");
  const board::Report report = tail.report(chain).value();
  EXPECT_GT(pieces, 0);
  EXPECT_FALSE(report.is_whole);
  EXPECT_TRUE(report.has(chain.point));
  EXPECT_EQ(report.tip().hash, plant.last().hash);
}

}  // namespace
}  // namespace weir::office

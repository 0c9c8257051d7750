#include "office/control/placement_planner.h"
#include "office/test_world.h"

namespace weir::office {
namespace {

using testing::Contains;

// s01 is on o1, o2 and o3. All but o3 have reported.
class Moves : public testing::Test {
 protected:
  Moves() {
    for (const char* node : {"o1", "o2", "o4"}) {
      reports[node] = {.sequence = 1, .disk = {.free_bytes = 10'000}};
    }
    for (const char* node : {"o1", "o2"}) {
      reports[node].replicas["s01"] = {
          .state = ReplicaState::open, .position = {100}, .stored_bytes = 1000};
    }
    directory.nodes["o3"].draining = true;
  }

  void begin_move(Position joining_at) {
    directory.sources["s01"].placement.move = Move{"o4", "o3"};
    reports["o4"].replicas["s01"] = {.state = ReplicaState::joining, .position = joining_at};
  }

  std::optional<Placement> next_placement() const {
    Roster roster(0s);
    for (const auto& [node, report] : reports) roster.record(node, report);
    const std::optional<Patch> patch = next_chore(directory, roster, 10min);
    if (!patch || !patch->sources.contains("s01")) return std::nullopt;
    return patch->sources.at("s01").placement;
  }

  Directory directory =
      seed_directory({World::peer("o1"), World::peer("o2"), World::peer("o3"), World::peer("o4")},
                     {{"s01", {}, {"o1", "o2", "o3"}}});
  std::map<NodeName, NodeReport> reports;
};

TEST_F(Moves, OneOffADeadNodeEndsOnlyLevelWithTheFurthestReplica) {
  reports["o2"].replicas["s01"].position = {10};
  begin_move({99});
  EXPECT_FALSE(next_placement());
  begin_move({100});
  EXPECT_THAT(next_placement().value().replicas, Contains("o4"));
}

TEST_F(Moves, NoneBeginsOrGoesOnThatWouldFillADisk) {
  reports["o4"].disk.free_bytes = 1100;
  EXPECT_TRUE(next_placement().value().move);
  reports["o4"].disk.free_bytes = 1050;
  EXPECT_FALSE(next_placement());
  begin_move({0});
  EXPECT_FALSE(next_placement());
  reports["o4"].disk.free_bytes = 900;
  EXPECT_FALSE(next_placement().value().move);
}

TEST(MovesInAnOffice, OneThatFailedOnAFullDiskBeginsAgainOnceThereIsRoom) {
  World world({.nodes = 4});
  world.run_for(5s);
  const auto room = std::exchange(world.machine("o4").disk.faults.capacity_bytes, 1);
  ASSERT_EQ(world.run("drain-node", {{"node", "o1"}}).status(), ok());
  world.run_for(15s);
  world.machine("o4").disk.faults.capacity_bytes = room;
  EXPECT_TRUE(world.eventually([&] { return std::ranges::count(world.replicas(), "o4") > 0; }));
}

TEST(MovesInAnOffice, AChainThatFitsNowhereRaisesAnAlarm) {
  World world({.nodes = 4});
  world.run_for(5s);
  world.machine("o4").disk.faults.capacity_bytes = 1;
  world.crash("o1");
  world.run_for(10s);
  EXPECT_THAT(world.alarm_codes(), Contains("no_room_to_move"));
}

}  // namespace
}  // namespace weir::office

#include "office/control/placement_planner.h"
#include "office/status/overview.h"
#include "office/test_world.h"
#include "store/common/copy_meter.h"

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

  std::optional<Placement> next_placement(Duration silence = {}) const {
    Roster roster(0s);
    for (Duration now{}; now <= silence; now += 500ms) roster.tick(now);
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

TEST_F(Moves, OneOffANodeThatIsStillOpeningItsCopyWaitsForIt) {
  begin_move({100});
  reports["o3"] = {.sequence = 1};
  EXPECT_FALSE(next_placement());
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

TEST_F(Moves, ALargeChainWaitsLongerForItsNode) {
  directory.nodes["o3"].draining = false;
  reports["o4"].disk.free_bytes = uint64_t{1} << 60;
  const auto begins = [&](double stored_bytes, Duration silence) {
    reports["o1"].replicas["s01"].stored_bytes = static_cast<uint64_t>(stored_bytes);
    return next_placement(silence).value_or(Placement{}).move.has_value();
  };
  EXPECT_FALSE(begins(1e9, 9min));
  EXPECT_TRUE(begins(1e9, 11min));
  EXPECT_FALSE(begins(10e12, 160min));
  EXPECT_TRUE(begins(10e12, 170min));
  EXPECT_TRUE(begins(1e15, 25h));
  directory.nodes["o3"].draining = true;
  EXPECT_TRUE(begins(1e15, 0s));
}

TEST_F(Moves, OneOffALostNodeIsCancelledOnceThatIsBackWithItsCopy) {
  directory.nodes["o3"].draining = false;
  directory.sources["s01"].placement = next_placement(11min).value();
  reports["o4"].replicas["s01"] = {.state = ReplicaState::joining};
  reports["o3"] = {.sequence = 1, .replicas = {{"s01", {.state = ReplicaState::gated}}}};
  EXPECT_FALSE(next_placement());
  reports["o3"].replicas["s01"].state = ReplicaState::open;
  const Placement placement = next_placement().value();
  EXPECT_FALSE(placement.move);
  EXPECT_THAT(placement.replicas, Contains("o3"));
  directory.nodes["o3"].draining = true;
  EXPECT_FALSE(next_placement());
}

TEST_F(Moves, TheStatusShowsProgressAndTimeLeft) {
  begin_move({10});
  storage::CopyMeter meter;
  for (Duration now = 0s; now <= 20s; now += 10s) meter.note(now, 100);
  reports["o4"].replicas["s01"].stored_bytes = 300;
  reports["o4"].replicas["s01"].copied_bytes_per_second = meter.bytes_per_second(25s);
  Roster roster(0s);
  for (const auto& [node, report] : reports) roster.record(node, report);
  const ChainView chain = survey(directory, directory.nodes, roster).chains.at(0);
  EXPECT_FALSE(chain.replicas.front().copy);
  const CopyProgress copy = chain.replicas.back().copy.value();
  EXPECT_EQ(copy.copied_bytes, 300);
  EXPECT_EQ(copy.total_bytes, 1000);
  EXPECT_NEAR(to_seconds(copy.left.value()), 70, 0.01);
  EXPECT_EQ(meter.bytes_per_second(1h), 0);
}

TEST(MovesInAnOffice, ANodeThatReturnsTooLateGetsBackTheChainsThatItHas) {
  World world({.sources = {"s01", "s02", "s03", "s04"}, .office = {.replace_after = 5s}});
  world.run_for(15s);
  const auto chains_on_o5 = [&] {
    std::set<std::string> chains;
    for (const auto& [name, source] : world.office("o1").directory().sources) {
      if (source.placement.is_replica("o5")) chains.insert(name);
    }
    return chains;
  };
  const std::set<std::string> before = chains_on_o5();
  world.crash("o5");
  ASSERT_TRUE(world.eventually([&] { return chains_on_o5().empty(); }, 60s));
  world.start("o5");
  world.run_for(30s);
  EXPECT_EQ(chains_on_o5(), before);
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

TEST(MovesInAnOffice, ANodeThatIsUpWithItsCopyIsNotReplacedByForce) {
  World world({.nodes = 3});
  world.run_for(3s);
  world.start("o4");
  const Peer fresh = World::peer("o4");
  const Result<std::string> forced = world.run("replace-node", {{"old", "o1"},
                                                                {"node", "o4"},
                                                                {"peer_url", fresh.url},
                                                                {"http", fresh.http},
                                                                {"force", "true"}});
  EXPECT_THAT(message_of(forced.status()), testing::HasSubstr("Leave out --force"));
  EXPECT_THAT(world.replicas(), Contains("o1"));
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

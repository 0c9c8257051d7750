#include "office/control/placement_planner.h"

#include "office/test_world.h"

namespace weir::office {
namespace {

using testing::Contains;
using testing::Not;

const std::vector<std::string> kFourSources = {"s01", "s02", "s03", "s04"};

std::map<std::string, std::string> new_node(const NodeName& name) {
  const Peer peer = World::peer(name);
  return {{"node", name}, {"peer_url", peer.url}, {"http", peer.http}};
}

// Every chain must be readable all the while.
template <class Condition>
bool reads_until(World& world, Condition condition) {
  return world.eventually(
      [&] {
        for (const auto& [source, record] : Directory(world.any().directory()).sources) {
          EXPECT_EQ(world.read(source).status(), ok());
        }
        return condition();
      },
      60s);
}

bool settled(World& world) {
  return std::ranges::all_of(world.any().directory().sources, [&](const auto& source) {
    return !source.second.placement.move && world.open_replicas(source.first) == 3;
  });
}

TEST(PlacementPlanner, ADrainedNodeGivesUpItsChainsAndItsSeat) {
  World world({.nodes = 4, .sources = kFourSources});
  world.run_for(5s);
  ASSERT_EQ(world.run("drain-node", {{"node", "o1"}}).status(), ok());
  ASSERT_TRUE(reads_until(
      world, [&] { return world.any().directory().is_retired("o1") && settled(world); }));
  world.run_for(3s);
  world.crash("o1");
  world.crash("o2");
  world.run_for(6s);
  for (const std::string& source : kFourSources) EXPECT_TRUE(world.catches_up(source));
  EXPECT_EQ(world.run("add-key", {{"source", "s01"}, {"key", World::key_of("next")}}).status(),
            ok());
  EXPECT_EQ(world.any().overview().alarms.size(), 1);
  EXPECT_TRUE(absl::IsFailedPrecondition(world.run("drain-node", {{"node", "o3"}}).status()));
}

TEST(PlacementPlanner, SeatsGoOnWorkingAsTheyPassRoundTheNodes) {
  World world({.nodes = 4});
  world.run_for(3s);
  for (const char* node : {"o1", "o2", "o4", "o1", "o3", "o2"}) {
    ASSERT_TRUE(world.eventually([&] { return world.run("drain-node", {{"node", node}}).ok(); }));
    ASSERT_TRUE(reads_until(world, [&] { return world.any().directory().is_retired(node); }));
    ASSERT_TRUE(world.eventually([&] { return world.run("add-node", new_node(node)).ok(); }));
  }
}

TEST(PlacementPlanner, ANewNodeTakesItsShare) {
  World world({.nodes = 3, .sources = kFourSources});
  world.run_for(5s);
  world.start("a0");
  world.run_for(2s);
  ASSERT_EQ(world.run("add-node", new_node("a0")).status(), ok());
  EXPECT_TRUE(reads_until(
      world, [&] { return world.any().directory().load_of("a0") == 3 && settled(world); }));
}

TEST(PlacementPlanner, AddingANodeUnderATakenNameMovesNoAddress) {
  World world({.nodes = 3});
  world.run_for(3s);
  auto arguments = new_node("o7");
  arguments["node"] = "o2";
  EXPECT_TRUE(absl::IsFailedPrecondition(world.run("add-node", arguments).status()));
  arguments["old"] = "o2";
  EXPECT_EQ(world.run("replace-node", arguments).status(), ok());
}

TEST(PlacementPlanner, ATokenCommandAnswersOnceEveryNodeHasTheChange) {
  World world({.nodes = 6});
  world.run_for(3s);
  ASSERT_EQ(world.run("token", {{"name", "bob"}}).status(), ok());
  for (const NodeName& node : world.any().directory().members()) {
    EXPECT_TRUE(world.office(node).directory().tokens.contains("bob")) << node;
  }
}

TEST(PlacementPlanner, ALongDeadNodesChainsAreCopiedElsewhere) {
  World world({.sources = kFourSources, .office = {.replace_after = 20s}});
  world.run_for(5s);
  const fake::Disk::Image old_disk = world.machine("o2").disk.image();
  world.crash("o2");
  world.run_for(15s);
  EXPECT_THAT(world.replicas(), Contains("o2"));
  ASSERT_TRUE(reads_until(world, [&] { return settled(world); }));
  EXPECT_THAT(world.replicas(), Not(Contains("o2")));

  // It returns believing in the old placement, and must answer nothing under it.
  world.restart_from("o2", old_disk);
  world.run_for(50ms);
  EXPECT_FALSE(world.read_on("o2").ok());
  EXPECT_TRUE(reads_until(
      world, [&] { return world.any().directory().load_of("o2") == 2 && settled(world); }));
}

TEST(PlacementPlanner, ADrainThatWaitsForADeadReplicaGivesWayToItsReplacement) {
  World world({.sources = {"s01", "s02"}, .office = {.replace_after = 8s}});
  world.run_for(3s);
  ASSERT_EQ(world.run("drain-node", {{"node", "o4"}}).status(), ok());
  ASSERT_TRUE(world.scheduler.run_until(
      [&] { return world.any().directory().sources.at("s02").placement.move.has_value(); }, 5s));
  world.crash("o5");
  ASSERT_TRUE(world.eventually(
      [&] { return world.any().directory().is_retired("o4") && settled(world); }, 60s));
}

TEST(PlacementPlanner, ADeadReplicaIsReplacedThoughASecondHasRestarted) {
  World world({.sources = {"s01", "s02"}, .office = {.replace_after = 5s}});
  world.run_for(3s);
  world.crash("o4");
  world.restart("o5");
  world.restart("o3");
  world.run_for(20s);
  EXPECT_THAT(world.replicas("s02"), Not(Contains("o4")));
  EXPECT_TRUE(world.catches_up("s02"));
}

TEST(Directory, ASourceIsEnrolledAndItsKeyRevokedWithoutARestart) {
  World world({});
  world.start_plant("s09");
  world.run_for(3s);
  EXPECT_EQ(world.any().overview().alarms.at(0).code, "files_not_enrolled");
  const std::map<std::string, std::string> key = {{"source", "s09"}, {"key", World::key_of("s09")}};
  ASSERT_EQ(world.run("enrol", key).status(), ok());
  world.run_for(500ms);
  EXPECT_TRUE(world.catches_up("s09"));

  ASSERT_EQ(world.run("revoke-key", key).status(), ok());
  EXPECT_TRUE(world.reaches(ChainState::silent, "s09"));
  for (const NodeName& node : world.up()) world.restart(node);
  EXPECT_EQ(world.any().office_audit().size(), 2);
  EXPECT_TRUE(world.any().directory().sources.at("s09").keys.empty());
}

TEST(Directory, ItSurvivesTheLossOfThreeKeepersDisks) {
  World world({});
  world.run_for(3s);
  ASSERT_EQ(world.run("enrol", {{"source", "s09"}, {"key", World::key_of("s09")}}).status(), ok());
  world.run_for(1s);
  for (const char* node : {"o1", "o2", "o3"}) world.restart_from(node, {});
  world.run_for(5s);
  EXPECT_EQ(world.run("add-key", {{"source", "s09"}, {"key", World::key_of("x")}}).status(), ok());
}

std::vector<std::string> office_alarms(World& world) {
  std::vector<std::string> messages;
  for (const Alarm& alarm : world.office("o5").overview().alarms) messages.push_back(alarm.message);
  return messages;
}

TEST(Directory, ANodeThatIsHeardButHearsNothingRaisesAnAlarm) {
  World world({});
  world.run_for(3s);
  world.network.faults.cut.emplace("o1", "o2");
  world.run_for(15s);
  EXPECT_THAT(office_alarms(world),
              Contains("o1: o2 is up, but gets nothing that this node sends to http://peer.o2"));
  world.network.faults.cut.clear();
  world.run_for(1s);
  EXPECT_THAT(office_alarms(world), testing::IsEmpty());
}

TEST(Directory, BadCommandsAreRefused) {
  World world({});
  world.run_for(3s);
  const std::string key = World::key_of("x");
  EXPECT_TRUE(
      absl::IsInvalidArgument(world.run("enrol", {{"source", ".."}, {"key", key}}).status()));
  EXPECT_FALSE(world.run("enrol", {{"source", "s09"}, {"key", "abc"}}).ok());
  EXPECT_FALSE(world.run("enrol", {{"source", "s01"}, {"key", key}}).ok());
  EXPECT_FALSE(world.run("revoke-key", {{"source", "s01"}, {"key", ""}}).ok());
  EXPECT_FALSE(world.run("new-lineage", {{"source", "s01"}, {"reason", "none"}}).ok());
  EXPECT_FALSE(world.run("add-node", {{"node", "o7"}, {"peer_url", "o7"}, {"http", "o7"}}).ok());
  EXPECT_TRUE(absl::IsNotFound(world.run("explode", {}).status()));
  EXPECT_TRUE(world.any().office_audit().empty());
}

}  // namespace
}  // namespace weir::office

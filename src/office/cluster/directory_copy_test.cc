#include "office/test_world.h"

namespace weir::office {
namespace {

using testing::Contains;
using testing::HasSubstr;

Status add(World& world, const NodeName& name) {
  const Peer added = World::peer(name);
  return world.run("add-node", {{"node", name}, {"peer_url", added.url}, {"http", added.http}})
      .status();
}

// Until the chain has three replicas, and a read has shown more than before.
void grow(World& world, const std::vector<NodeName>& names) {
  for (const NodeName& name : names) {
    world.start(name);
    ASSERT_EQ(add(world, name), ok());
  }
  ASSERT_TRUE(world.eventually([&] { return world.open_replicas() == 3; }));
  ASSERT_TRUE(world.catches_up());
}

Status confirm_sources(World& world, const NodeName& node) {
  return world.outcome_of<Status>([&](const auto& done) {
    world.machine(node).post([&world, node, done] { world.office(node).confirm_sources(done); });
  });
}

// The world fails any read that goes backward.
bool comes_to_answer(World& world, const NodeName& node) {
  return world.eventually([&] { return world.read_on(node).ok(); }, 10s);
}

TEST(Outgrown, TheFirstNodeOnItsOldOrAnEmptyDiskIsToldByTheOthersBeforeItAnswers) {
  for (const auto& [empty, down_for] : {std::pair(false, 0s), {false, 10s}, {true, 0s}}) {
    World world({.nodes = 1});
    world.run_for(5s);
    const fake::Disk::Image old_disk = world.machine("o1").disk.image();
    grow(world, {"o2", "o3"});
    world.crash("o1");
    world.run_for(down_for);
    world.restart_from("o1", empty ? fake::Disk::Image() : old_disk);
    EXPECT_TRUE(comes_to_answer(world, "o1"));
    EXPECT_EQ(world.office("o1").directory().members().size(), 3);
    EXPECT_TRUE(world.eventually([&] { return world.run("token", {{"name", "bob"}}).ok(); }));
  }
}

TEST(Outgrown, CutOffItWaitsForTheNodesInItsSettings) {
  World world({.nodes = 1});
  world.run_for(5s);
  const fake::Disk::Image old_disk = world.machine("o1").disk.image();
  grow(world, {"o2", "o3"});
  for (const char* node : {"o2", "o3"}) world.list_in_settings(node);
  world.network.isolate("o1");
  world.restart_from("o1", old_disk);
  EXPECT_FALSE(comes_to_answer(world, "o1"));
  EXPECT_THAT(message_of(confirm_sources(world, "o1")), HasSubstr("o2 and o3"));
  world.network.faults.cut.clear();
  EXPECT_TRUE(comes_to_answer(world, "o1"));
}

TEST(Outgrown, CutOffItWaitsForANodeThatHadBeenAddedButHeldNothingYet) {
  World world({.nodes = 1});
  world.run_for(5s);
  ASSERT_EQ(add(world, "o2"), ok());
  world.run_for(1s);
  const fake::Disk::Image old_disk = world.machine("o1").disk.image();
  world.start("o2");
  grow(world, {"o3"});
  world.network.isolate("o1");
  world.restart_from("o1", old_disk);
  EXPECT_FALSE(comes_to_answer(world, "o1"));
}

TEST(Outgrown, APeerThatWasDownThroughoutDoesNotVouchForAnOfficeOfTwo) {
  World world({.nodes = 2, .office = {.replace_after = 5s}});
  world.run_for(5s);
  const fake::Disk::Image old_disk = world.machine("o1").disk.image();
  world.crash("o2");
  world.run_for(10s);
  grow(world, {"o3", "o4"});
  world.crash("o1");
  world.start("o2");
  world.restart_from("o1", old_disk);
  EXPECT_TRUE(comes_to_answer(world, "o1"));
}

TEST(Outgrown, AnOfficeOfThreeNeedsNeitherSettingsNorACall) {
  World world({.nodes = 3, .office = {.replace_after = 5s}});
  world.run_for(5s);
  const fake::Disk::Image old_disk = world.machine("o1").disk.image();
  world.crash("o2");
  world.run_for(10s);
  grow(world, {"o4", "o5"});
  ASSERT_TRUE(world.eventually([&] { return std::ranges::count(world.replicas(), "o2") == 0; }));
  world.run_for(3s);
  ASSERT_TRUE(world.catches_up());
  for (const char* node : {"o3", "o4", "o5"}) world.network.isolate(node);
  world.restart_from("o1", old_disk);
  world.start("o2");
  EXPECT_FALSE(comes_to_answer(world, "o1"));
  EXPECT_FALSE(comes_to_answer(world, "o2"));
}

TEST(Outgrown, ANodeThatLearnsOfItLatePassesTheGateAgain) {
  World world({.nodes = 1});
  world.run_for(5s);
  const fake::Disk::Image old_disk = world.machine("o1").disk.image();
  grow(world, {"o2", "o3"});
  world.crash("o3");
  world.network.isolate("o1");
  world.restart_from("o1", old_disk);
  world.run_for(5s);
  world.network.faults.cut.clear();
  world.run_for(3s);
  EXPECT_EQ(world.office("o1").directory().members().size(), 3);
  EXPECT_EQ(world.office("o1").replica("s01")->report().state, ReplicaState::gated);
}

TEST(Outgrown, AnOverrideEndsTheWaitForANodeThatNeverCame) {
  World world({.nodes = 1});
  world.run_for(5s);
  ASSERT_EQ(add(world, "o2"), ok());
  world.run_for(1s);
  world.restart("o1");
  EXPECT_FALSE(comes_to_answer(world, "o1"));
  EXPECT_THAT(world.office("o1").own_alarms(),
              Contains(testing::Pair("", testing::Field(&Alarm::code, "directory_waiting"))));
  EXPECT_EQ(world.outcome_of<Status>([&](const auto& done) {
    world.office("o1").confirm_tokens(RollCall::Quorum::either, done);
  }),
            ok());
  ASSERT_EQ(world.office("o1").open_directory_gate("ada").status(), ok());
  EXPECT_TRUE(comes_to_answer(world, "o1"));
  EXPECT_EQ(confirm_sources(world, "o1"), ok());
  EXPECT_TRUE(
      world.eventually([&] { return world.any().office_audit().back().action == "override"; }));
}

TEST(Outgrown, AnOverrideEndsTheWaitThoughMostNodesNeverCame) {
  World world({.nodes = 1});
  world.run_for(5s);
  for (const char* node : {"o2", "o3"}) ASSERT_EQ(add(world, node), ok());
  world.run_for(1s);
  world.restart("o1");
  EXPECT_FALSE(comes_to_answer(world, "o1"));
  ASSERT_EQ(world.office("o1").open_directory_gate("ada").status(), ok());
  EXPECT_TRUE(comes_to_answer(world, "o1"));
  EXPECT_TRUE(world.eventually([&] { return world.run("token", {{"name", "bob"}}).ok(); }));
}

TEST(OnlyVoter, ACommandThatSucceededOutlastsItsDisk) {
  World world({.nodes = 1});
  world.run_for(5s);
  grow(world, {"o2", "o3"});
  ASSERT_EQ(world.run("enrol", {{"source", "s02"}, {"key", World::key_of("s02")}}).status(), ok());
  world.restart_from("o1", {});
  world.run_for(10s);
  for (const NodeName& node : world.up()) {
    EXPECT_TRUE(world.office(node).directory().sources.contains("s02")) << node;
  }
}

}  // namespace
}  // namespace weir::office

#include "office/cluster/growth.h"

#include "office/test_world.h"

namespace weir::office {
namespace {

using testing::Contains;
using testing::HasSubstr;

// Until the chain has three replicas, and a read has shown more than before.
void grow(World& world) {
  for (const char* node : {"o2", "o3"}) world.list_in_settings(node);
  for (const char* node : {"o2", "o3"}) world.start(node);
  world.run_for(3s);
  world.restart("o1");
  ASSERT_TRUE(world.eventually([&] { return world.open_replicas() == 3; }));
  ASSERT_TRUE(world.catches_up());
}

// The world fails any read that goes backward.
bool comes_to_answer(World& world, const NodeName& node) {
  return world.eventually([&] { return world.read_on(node).ok(); }, 10s);
}

Status enrol(World& world) {
  return world.run("enrol", {{"source", "s02"}, {"key", World::key_of("s02")}}).status();
}

TEST(Growth, AGrownOfficeKeepsItsDirectoryAndNoLongerNeedsItsFirstNode) {
  World world({.nodes = 1});
  world.run_for(5s);
  ASSERT_EQ(world.run("token", {{"name", "bob"}}).status(), ok());
  grow(world);
  world.crash("o1");
  world.run_for(5s);
  EXPECT_EQ(world.confirm_on("o2"), ok());
  EXPECT_TRUE(world.catches_up());
  EXPECT_EQ(world.run("token", {{"name", "eve"}}).status(), ok());
  EXPECT_EQ(world.any().directory().tokens.size(), 2);
}

TEST(Growth, NoStopIsCalledSafeWithTooFewReplicasOrBesideACutPath) {
  World world({.nodes = 1});
  world.run_for(5s);
  for (const char* node : {"o2", "o3"}) world.list_in_settings(node);
  for (const char* node : {"o2", "o3"}) {
    world.start(node);
    world.machine(node).disk.faults.full_under = "/chains/";
  }
  world.run_for(3s);
  world.restart("o1");
  world.run_for(20s);
  const auto not_ready = [&] { return world.office("o1").rollout().not_ready; };
  EXPECT_THAT(not_ready(), Contains(HasSubstr("all its replicas")));
  for (const char* node : {"o2", "o3"}) world.machine(node).disk.faults = {};
  ASSERT_TRUE(world.eventually([&] { return not_ready().empty(); }));
  world.network.faults.cut = {{"o2", "o3"}, {"o3", "o2"}};
  world.run_for(10s);
  EXPECT_THAT(not_ready(), Contains("o2 has yet to hear o3"));
}

TEST(Growth, ACommandThatSucceededOutlastsTheFirstNodesDisk) {
  World world({.nodes = 1});
  world.run_for(5s);
  grow(world);
  ASSERT_EQ(enrol(world), ok());
  world.restart_from("o1", {});
  world.run_for(10s);
  for (const NodeName& node : world.up()) {
    EXPECT_TRUE(world.office(node).directory().sources.contains("s02")) << node;
  }
}

TEST(Growth, TheFirstNodeOnItsOldOrAnEmptyDiskAnswersOnlyOnceTheOthersHaveToldIt) {
  for (const bool empty : {false, true}) {
    World world({.nodes = 1});
    world.run_for(5s);
    const fake::Disk::Image old_disk = world.machine("o1").disk.image();
    grow(world);
    world.network.isolate("o1");
    world.restart_from("o1", empty ? fake::Disk::Image() : old_disk);
    EXPECT_FALSE(comes_to_answer(world, "o1"));
    EXPECT_FALSE(world.confirm_on("o1").ok());
    world.network.faults.cut.clear();
    EXPECT_TRUE(comes_to_answer(world, "o1"));
    EXPECT_EQ(world.confirm_on("o1"), ok());
  }
}

TEST(Growth, TheFirstNodeRejoinsFromItsOldOrAnEmptyDiskAndTakesCommands) {
  for (const auto& [empty, down_for] : {std::pair(false, 0s), {false, 10s}, {true, 0s}}) {
    World world({.nodes = 1});
    world.run_for(5s);
    const fake::Disk::Image old_disk = world.machine("o1").disk.image();
    grow(world);
    world.crash("o1");
    world.run_for(down_for);
    world.restart_from("o1", empty ? fake::Disk::Image() : old_disk);
    EXPECT_TRUE(comes_to_answer(world, "o1"));
    EXPECT_EQ(world.office("o1").directory().members().size(), 3);
    EXPECT_TRUE(world.eventually([&] { return world.run("token", {{"name", "bob"}}).ok(); }));
  }
}

TEST(Growth, TheFirstNodeThatLearnsOfItLateStillWaitsAtItsGate) {
  World world({.nodes = 1});
  world.run_for(5s);
  const fake::Disk::Image old_disk = world.machine("o1").disk.image();
  grow(world);
  world.crash("o3");
  world.network.isolate("o1");
  world.restart_from("o1", old_disk);
  world.run_for(5s);
  world.network.faults.cut.clear();
  world.run_for(3s);
  EXPECT_EQ(world.office("o1").directory().members().size(), 3);
  EXPECT_EQ(world.office("o1").replica("s01")->report().state, ReplicaState::gated);
}

TEST(Growth, AnOverrideEndsTheWaitForANodeThatNeverCame) {
  World world({.nodes = 1});
  world.run_for(5s);
  for (const char* node : {"o2", "o3", "o4"}) world.list_in_settings(node);
  for (const char* node : {"o2", "o3"}) world.start(node);
  world.restart("o1");
  EXPECT_FALSE(comes_to_answer(world, "o1"));
  EXPECT_THAT(message_of(world.confirm_on("o1")), HasSubstr("waits for o4"));
  EXPECT_THAT(world.office("o1").own_alarms(),
              Contains(testing::Pair("", testing::Field(&Alarm::code, "directory_waiting"))));
  ASSERT_EQ(world.office("o1").open_directory_gate("ada").status(), ok());
  EXPECT_TRUE(world.eventually([&] { return world.open_replicas() == 3; }));
  EXPECT_EQ(world.confirm_on("o1"), ok());
  EXPECT_TRUE(comes_to_answer(world, "o1"));
  EXPECT_TRUE(world.eventually([&] {
    return std::ranges::any_of(world.any().office_audit(),
                               [](const auto& event) { return event.action == "override"; });
  }));
}

TEST(Growth, AnOverrideIsRefusedWhileTheGrownOfficeCouldNotAnswer) {
  World world({.nodes = 1});
  world.run_for(5s);
  for (const char* node : {"o2", "o3"}) world.list_in_settings(node);
  world.restart("o1");
  EXPECT_FALSE(comes_to_answer(world, "o1"));
  EXPECT_THAT(message_of(world.office("o1").open_directory_gate("ada").status()),
              HasSubstr("its old folder"));
  world.run_for(3s);
  EXPECT_EQ(world.office("o1").directory().members().size(), 1);

  world.start("o2");
  world.run_for(3s);
  ASSERT_EQ(world.office("o1").open_directory_gate("ada").status(), ok());
  world.run_for(15s);
  ASSERT_EQ(world.office("o1").open_directory_gate("ada").status(), ok());
  EXPECT_TRUE(comes_to_answer(world, "o1"));
  EXPECT_EQ(world.confirm_on("o1"), ok());
  EXPECT_TRUE(world.eventually([&] { return world.run("token", {{"name", "bob"}}).ok(); }));
}

TEST(Growth, ALoneNodeTakesNoSecondByCommand) {
  World world({.nodes = 1});
  world.run_for(3s);
  const Peer added = World::peer("o2");
  EXPECT_THAT(
      message_of(
          world.run("add-node", {{"node", "o2"}, {"peer_url", added.url}, {"http", added.http}})
              .status()),
      HasSubstr("weir init"));
}

TEST(Growth, AnOfficeOfTwoMustNameAThird) {
  const Directory two = seed_directory({World::peer("o1"), World::peer("o2")}, {});
  EXPECT_THAT(message_of(grown(two, two).status()), HasSubstr("three and more"));
  const Directory three =
      seed_directory({World::peer("o1"), World::peer("o2"), World::peer("o3")}, {});
  EXPECT_EQ(grown(two, three).value().value().seats, three.seats);
}

TEST(OldDisk, AnOfficeOfThreeNeedsNoSettingsToKnowThatItMayHaveGrown) {
  World world({.nodes = 3, .office = {.replace_after = 5s}});
  world.run_for(5s);
  const fake::Disk::Image old_disk = world.machine("o1").disk.image();
  world.crash("o2");
  world.run_for(10s);
  for (const char* name : {"o4", "o5"}) {
    const Peer added = World::peer(name);
    world.start(name);
    ASSERT_EQ(world.run("add-node", {{"node", name}, {"peer_url", added.url}, {"http", added.http}})
                  .status(),
              ok());
  }
  ASSERT_TRUE(world.eventually([&] { return std::ranges::count(world.replicas(), "o2") == 0; }));
  world.run_for(3s);
  ASSERT_TRUE(world.catches_up());
  for (const char* node : {"o3", "o4", "o5"}) world.network.isolate(node);
  world.restart_from("o1", old_disk);
  world.start("o2");
  EXPECT_FALSE(comes_to_answer(world, "o1"));
  EXPECT_FALSE(comes_to_answer(world, "o2"));
  EXPECT_FALSE(world.confirm_on("o2").ok());
}

}  // namespace
}  // namespace weir::office

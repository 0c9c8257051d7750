// A chain that has lost what it showed is refused, and never answered as if it had shown less.
#include "office/test_world.h"

namespace weir::office {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

Result<std::string> override_s01(World& world) {
  return world.run("override-chain", {{"source", "s01"}});
}

// With the board's folder gone too, the office is as an earlier release has left it.
void restart_all_without_a_board(World& world, const NodeName& but = {}) {
  const std::vector<NodeName> all = world.up();
  for (const NodeName& node : all) world.kill(node);
  for (const NodeName& node : all) {
    fake::Disk& disk = world.machine(node).disk;
    ASSERT_EQ(disk.remove("/data/board"), ok());
    Directory directory = DirectoryCopy::load(disk, "/data", {}).value();
    directory.format_level = kFormatsOf041;
    ASSERT_EQ(DirectoryCopy::save(disk, "/data", directory), ok());
    if (node != but) world.start(node);
  }
}

// The replicas of s01 are o1, o2 and o3.
class LostChain : public testing::Test {
 protected:
  LostChain() {
    world.run_for(5s);
    world.plant().idle = true;
    world.run_for(1s);
    shown = world.read().value().snapshot->position();
    world.link().loss = 1;
    world.run_for(100ms);
    world.empty_caches();
    with_rows = world.machine("o2").disk.image();
    for (const char* node : {"o1", "o2", "o3"}) world.kill(node);
    for (const char* node : {"o1", "o2", "o3"}) {
      EXPECT_EQ(world.machine(node).disk.remove("/data/chains/s01"), ok());
      world.start(node);
    }
    world.run_for(8s);
  }

  World world{{.sources = {"s01", "s02"}}};
  Position shown;
  fake::Disk::Image with_rows;
};

TEST_F(LostChain, ItIsRefusedWithAnAlarmWhileOthersAnswer) {
  EXPECT_THAT(message_of(world.read().status()), HasSubstr("no replica has the rows"));
  EXPECT_THAT(world.alarm_codes(), Contains("chain_lost"));
  EXPECT_TRUE(world.catches_up("s02"));
}

TEST_F(LostChain, OneDiskThatHasTheRowsBringsItBack) {
  world.restart_from("o2", with_rows);
  ASSERT_TRUE(world.eventually([&] { return world.open_replicas() == 3; }));
  EXPECT_EQ(world.read_on("o1").value().snapshot->position(), shown);
  EXPECT_THAT(world.alarm_codes(), Not(Contains("chain_lost")));
}

TEST_F(LostChain, AnOverrideGivesUpWhatWasShownAndIsAudited) {
  EXPECT_THAT(override_s01(world).value(), HasSubstr(fmt::format("up to position {}", shown)));
  EXPECT_EQ(world.any().office_audit().back().action, "override");
  world.forget_reads();
  ASSERT_TRUE(world.eventually([&] { return world.read().ok(); }, 2s));
  EXPECT_LT(world.read().value().snapshot->position(), shown);
  world.link().loss = 0;
  world.plant().idle = false;
  EXPECT_TRUE(world.catches_up());
}

TEST(Override, ItIsRefusedWhileTheChainGoesOn) {
  World world({});
  world.run_for(3s);
  world.crash("o3");
  world.run_for(8s);
  EXPECT_TRUE(absl::IsFailedPrecondition(override_s01(world).status()));
}

TEST(Override, ItGivesUpAPointThatOnlyDeadNodesHave) {
  World world({.sources = {"s01", "s02"}});
  world.run_for(3s);
  for (const char* node : {"o4", "o5"}) {
    ASSERT_THAT(world.replicas("s02"), Contains(node));
  }
  world.machine("o6").disk.faults.full_under = "/chains/";
  world.run_for(2s);
  ASSERT_TRUE(world.read("s02").ok());
  for (const char* node : {"o4", "o5"}) world.crash(node);
  world.run_for(30s);
  ASSERT_FALSE(world.read("s02").ok());
  ASSERT_THAT(world.replicas("s02"), testing::UnorderedElementsAre("o4", "o5", "o6"));

  ASSERT_EQ(world.run("override-chain", {{"source", "s02"}}).status(), ok());
  world.forget_reads();
  ASSERT_TRUE(world.eventually([&] { return world.read("s02").ok(); }, 2s));
  EXPECT_GT(world.read("s02").value().snapshot->position(), Position{});
}

TEST(InheritedChain, ItWaitsForEveryReplicaAndNoneIsReplacedUntilAnOverride) {
  World world({.sources = {"s01", "s02"}, .office = {.replace_after = 5s}});
  world.run_for(5s);
  ASSERT_THAT(world.replicas("s02"), Contains("o6"));
  ASSERT_TRUE(world.read("s02").ok());
  restart_all_without_a_board(world, "o6");
  world.run_for(20s);
  EXPECT_TRUE(world.catches_up("s01"));
  EXPECT_FALSE(world.read("s02").ok());
  EXPECT_THAT(world.alarm_codes("s02"), Contains("chain_inherited"));
  EXPECT_THAT(world.replicas("s02"), Contains("o6"));

  ASSERT_EQ(world.run("override-chain", {{"source", "s02"}}).status(), ok());
  EXPECT_TRUE(world.catches_up("s02"));
  EXPECT_TRUE(world.eventually([&] { return world.open_replicas("s02") == 3; }));
}

TEST(InheritedChain, ItIsRefusedIfNoReplicaCanOpenAFileThatMayHaveBeenShown) {
  World world({.nodes = 3});
  world.run_for(5s);
  world.plant().stop();
  ASSERT_TRUE(world.catches_up());
  for (const NodeName& node : world.up()) world.kill(node);
  for (const char* node : {"o1", "o2", "o3"}) {
    fake::Disk::Image image = world.machine(node).disk.image();
    std::erase_if(image, [](const auto& file) {
      return file.first.starts_with("/data/cache/") || file.first.starts_with("/data/board/") ||
             file.first.find("/journal/") != std::string::npos ||
             file.first.starts_with("/data/chains/s01/window/");
    });
    for (auto& [path, bytes] : image) {
      if (path.ends_with(".span")) bytes.resize(20);
    }
    world.machine(node).disk.restore(image);
    world.start(node);
  }
  world.run_for(10s);
  EXPECT_FALSE(world.read().ok());
  ASSERT_EQ(override_s01(world).status(), ok());
  world.forget_reads();
  EXPECT_TRUE(world.eventually([&] { return world.read().ok(); }, 2s));
}

}  // namespace
}  // namespace weir::office

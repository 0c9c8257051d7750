#include <absl/strings/match.h>
#include <gtest/gtest.h>

#include "fake/machine.h"
#include "office/cluster/state_file.h"
#include "office/test_world.h"

namespace weir::office {
namespace {

TEST(StateFile, ThatCannotBeReadIsNotTakenForAMissingOne) {
  fake::Scheduler scheduler(1);
  fake::Disk disk(scheduler);
  ASSERT_EQ(disk.make_folder("/data"), ok());
  ASSERT_EQ(publish_file(disk, "/data/state", frame_state("TEST", "body", 1)), ok());
  disk.faults.read_fails = [](auto&&...) { return true; };
  EXPECT_FALSE(read_state(disk, "/data/state", "TEST").ok());
  disk.faults.reads_fail_as_bad_sectors = true;
  EXPECT_FALSE(read_state(disk, "/data/state", "TEST").ok());
}

// The file is one whose path has this text.
class BadStateFile : public testing::TestWithParam<std::string> {
 protected:
  BadStateFile() {
    world.run_for(15s);
    EXPECT_EQ(world.run("add-key", {{"source", "s01"}, {"key", World::key_of("new")}}).status(),
              ok());
    EXPECT_TRUE(world.catches_up());
    version = world.any().directory().version;
  }

  // A file that is written anew lies elsewhere on the disk.
  void spoil(const NodeName& name) {
    world.crash(name);
    fake::Disk& disk = world.machine(name).disk;
    fake::Disk::Image bad = disk.image();
    std::erase_if(bad, [](const auto& file) { return !absl::StrContains(file.first, GetParam()); });
    ASSERT_FALSE(bad.empty());
    disk.faults.reads_fail_as_bad_sectors = true;
    disk.faults.read_fails = [bad](const std::string& path, auto) { return bad.contains(path); };
  }

  World world{{.nodes = 3, .office = {.access_file = "/access"}}};
  uint64_t version = 0;
};

TEST_P(BadStateFile, OnOneNodeIsMendedByTheOthers) {
  spoil("o1");
  world.start("o1");
  ASSERT_TRUE(world.eventually([&] { return world.read_on("o1").ok(); }));
  EXPECT_GE(world.office("o1").directory().version, version);
  world.crash("o2");
  EXPECT_TRUE(world.catches_up());
}

TEST_P(BadStateFile, OnOneNodeIsMendedAlsoIfAllRestart) {
  spoil("o1");
  world.restart("o2");
  world.restart("o3");
  world.start("o1");
  EXPECT_TRUE(world.eventually([&] { return world.read_on("o1").ok(); }));
}

TEST_P(BadStateFile, OnAllNodesForAWhileLosesNothing) {
  world.link().loss = 1;
  std::map<NodeName, fake::Disk::Image> before;
  const std::vector<NodeName> names = world.up();
  for (const NodeName& name : names) spoil(name);
  for (const NodeName& name : names) {
    before[name] = world.machine(name).disk.image();
    world.start(name);
  }
  world.run_for(20s);
  EXPECT_FALSE(world.read().ok());
  for (const NodeName& name : names) {
    fake::Disk& disk = world.machine(name).disk;
    const fake::Disk::Image now = disk.image();
    for (const auto& [path, bytes] : before[name]) {
      EXPECT_TRUE(!absl::StrContains(path, GetParam()) ||
                  (now.contains(path) && now.at(path) == bytes))
          << path;
    }
    disk.faults.read_fails = nullptr;
  }
  ASSERT_TRUE(world.eventually([&] { return world.read().ok(); }));
  EXPECT_EQ(world.any().directory().sources.at("s01").keys.size(), 2);
}

TEST(BadSpanFile, OnAllNodesForAWhileTakesNoRowBack) {
  World world({.nodes = 3});
  world.run_for(40s);
  ASSERT_TRUE(world.catches_up());
  world.link().loss = 1;
  for (const NodeName& name : world.up()) world.crash(name);
  for (const NodeName name : {"o1", "o2", "o3"}) {
    fake::Disk& disk = world.machine(name).disk;
    ASSERT_EQ(disk.remove("/data/cache"), ok());
    ASSERT_EQ(disk.remove("/data/board"), ok());  // which knows what the journal had
    ASSERT_EQ(disk.remove("/data/chains/s01/store/era-0/journal"), ok());
  }
  for (const NodeName name : {"o1", "o2", "o3"}) {
    fake::Disk::Faults& faults = world.machine(name).disk.faults;
    faults.reads_fail_as_bad_sectors = true;
    faults.read_fails = [](const std::string& path, auto) {
      return absl::StrContains(path, "/000000000000-");
    };
    world.start(name);
  }
  world.forget_reads();
  world.run_for(10s);
  EXPECT_FALSE(world.read().ok());
  for (const NodeName& name : world.up()) world.machine(name).disk.faults.read_fails = nullptr;
  ASSERT_TRUE(world.eventually([&] { return world.read().ok(); }));
  EXPECT_GT(world.read().value().snapshot->position(), Position{1000});
}

INSTANTIATE_TEST_SUITE_P(Office, BadStateFile,
                         testing::Values("/data/directory", "/access", "/s01/replica",
                                         "/journal/"));

}  // namespace
}  // namespace weir::office

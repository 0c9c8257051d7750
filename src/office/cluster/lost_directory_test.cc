#include <absl/strings/match.h>
#include <gmock/gmock.h>

#include "office/test_world.h"

namespace weir::office {
namespace {

using testing::HasSubstr;

const std::vector<NodeName> kThree{"o1", "o2", "o3"};

// An office of one, with a lineage break and a source that its settings lack. It has stopped.
class LostDirectory : public testing::Test {
 protected:
  void SetUp() override {
    world.run_for(10s);
    world.plant().stop();
    world.start_plant("s01");
    ASSERT_TRUE(world.reaches(ChainState::forked));
    world.run_for(15s);
    ASSERT_EQ(world.run("new-lineage", kRuling).status(), ok());
    ASSERT_EQ(world.run("enrol", {{"source", "s02"}, {"key", World::key_of("s02")}}).status(),
              ok());
    ASSERT_TRUE(world.catches_up());
    world.crash("o1");
  }

  fake::Disk& disk() { return world.machine("o1").disk; }

  void damage_the_board() {
    for (const char* path : {"/data/lone-board/0", "/data/lone-board/1"})
      disk().flip_bit(path, 400);
  }

  void grow() {
    for (const char* node : {"o2", "o3"}) world.list_in_settings(node);
    for (const NodeName& node : kThree) world.start(node);
    world.run_for(20s);
  }

  void expect_the_same_office() {
    EXPECT_TRUE(world.catches_up());
    for (const NodeName& node : world.up()) {
      const Directory& directory = world.office(node).directory();
      EXPECT_TRUE(directory.sources.contains("s02")) << node;
      EXPECT_EQ(directory.sources.at("s01").breaks.size(), 1) << node;
      EXPECT_EQ(directory.seats.size(), world.up().size()) << node;
    }
  }

  void expect_no_new_office(const std::string& cause) {
    const std::string before = disk().image().at("/data/directory");
    grow();
    EXPECT_THAT(message_of(world.office("o2").open_directory_gate("ada").status()),
                HasSubstr("o1 cannot read"));
    world.run_for(10s);
    for (const NodeName& node : kThree) EXPECT_EQ(world.office(node).directory().version, 0);
    EXPECT_TRUE(std::ranges::any_of(world.office("o1").own_alarms(), [&](const auto& raised) {
      return absl::StrContains(raised.second.message, cause);
    }));
    EXPECT_EQ(disk().image().at("/data/directory"), before);
  }

  World world{{.nodes = 1, .office = {.access_file = "/access"}}};
};

TEST_F(LostDirectory, WithWrongBytesComesBackFromTheBoard) {
  disk().flip_bit("/data/directory", 400);
  world.start("o1");
  expect_the_same_office();
}

TEST_F(LostDirectory, WithWrongBytesComesBackFromTheBoardAsTheOfficeGrows) {
  disk().flip_bit("/data/directory", 400);
  grow();
  expect_the_same_office();
}

TEST_F(LostDirectory, ThatIsMissingComesBackFromTheBoardAsTheOfficeGrows) {
  ASSERT_EQ(disk().remove("/data/directory"), ok());
  grow();
  expect_the_same_office();
}

TEST_F(LostDirectory, OfAnOfficeThatHasGrownComesFromTheNewBoardAndNotTheOld) {
  grow();
  ASSERT_EQ(world.run("enrol", {{"source", "s03"}, {"key", World::key_of("s03")}}).status(), ok());
  for (const NodeName& node : kThree) {
    world.crash(node);
    world.machine(node).disk.flip_bit("/data/directory", 400);
  }
  for (const NodeName& node : kThree) world.start(node);
  world.run_for(20s);
  expect_the_same_office();
  EXPECT_TRUE(world.office("o1").directory().sources.contains("s03"));
}

TEST_F(LostDirectory, WithNoBoardIsNotFoundedOver) {
  disk().flip_bit("/data/directory", 400);
  ASSERT_EQ(disk().remove("/data/lone-board"), ok());
  expect_no_new_office("/data/directory is damaged");
}

TEST_F(LostDirectory, WithADamagedBoardIsNotFoundedOver) {
  disk().flip_bit("/data/directory", 400);
  damage_the_board();
  expect_no_new_office("/data/lone-board");
}

TEST_F(LostDirectory, ADamagedBoardIsFoundedAgainFromTheDirectory) {
  damage_the_board();
  world.start("o1");
  expect_the_same_office();
  EXPECT_EQ(world.run("token", {{"name", "bob"}}).status(), ok());
}

}  // namespace
}  // namespace weir::office

// In an office of six, no command is needed whichever two nodes die.
#include "office/test_world.h"

namespace weir::office {
namespace {

const std::vector<std::string> kChains = {"s01", "s02", "s03", "s04", "s05", "s06"};

// The first of the two, and each later node in turn.
class TwoDeaths : public testing::TestWithParam<int> {
 protected:
  static void expect_all_goes_on(World& world, Duration since) {
    for (const std::string& source : kChains) {
      ASSERT_TRUE(world.eventually([&] { return world.read(source).ok(); })) << source;
    }
    EXPECT_LE(world.scheduler.now() - since, 5s);
    world.run_for(1s);
    for (const std::string& source : kChains) ASSERT_TRUE(world.catches_up(source)) << source;
    EXPECT_LE(world.scheduler.now() - since, 30s);
  }
};

TEST_P(TwoDeaths, QueriesAnswerAndNewRowsShow) {
  for (int other = GetParam() + 1; other <= 6; ++other) {
    SCOPED_TRACE(other);
    World world({.sources = kChains});
    world.run_for(4s);
    for (const std::string& source : kChains) ASSERT_EQ(world.read(source).status(), ok());
    for (const int node : {GetParam(), other}) world.crash(fmt::format("o{}", node));
    expect_all_goes_on(world, world.scheduler.now());
  }
}

TEST_P(TwoDeaths, SoTheyDoAfterAPowerCutWithOneDeadAndOneOldDisk) {
  const NodeName dead = fmt::format("o{}", GetParam());
  const NodeName old = fmt::format("o{}", GetParam() + 1);
  World world({.sources = kChains});
  world.run_for(4s);
  const fake::Disk::Image image = world.machine(old).disk.image();
  world.run_for(4s);
  for (const std::string& source : kChains) ASSERT_EQ(world.read(source).status(), ok());
  const std::vector<NodeName> all = world.up();
  for (const NodeName& node : all) world.crash(node);
  world.machine(old).disk.restore(image);
  for (const NodeName& node : all) {
    if (node != dead) world.start(node);
  }
  expect_all_goes_on(world, world.scheduler.now());
}

TEST_P(TwoDeaths, AndAfterAPowerCutFromWhichTwoDoNotReturn) {
  World world({.sources = kChains});
  world.run_for(4s);
  const std::vector<NodeName> all = world.up();
  for (const NodeName& node : all) world.crash(node);
  for (int node = 1; node <= 6; ++node) {
    if (node != GetParam() && node != GetParam() + 1) world.start(fmt::format("o{}", node));
  }
  expect_all_goes_on(world, world.scheduler.now());
}

INSTANTIATE_TEST_SUITE_P(First, TwoDeaths, testing::Range(1, 6));

}  // namespace
}  // namespace weir::office

// A plant that was resumed with its memory shares its epoch with the history that it left.
#include <gtest/gtest-spi.h>

#include "office/test_world.h"

namespace weir::office {
namespace {

constexpr auto kWithMemory = TestPlant::Start::with_memory;

TEST(ReplaySieve, FilesOfTheOldHistoryThatComeOnlyAfterTheRulingChangeNothing) {
  World world({});
  world.run_for(8s);
  const std::vector<SpanPtr> snapshot = world.plant().history();
  world.run_for(60s);
  std::vector<SharedBytes> late;
  world.link().divert = [&](const SharedBytes& file) { late.push_back(file); };
  world.run_for(3s);
  world.plant().stop();
  world.link().divert = nullptr;
  world.start_plant("s01", snapshot, kWithMemory);
  ASSERT_TRUE(world.eventually([&] { return world.run("new-lineage", kRuling).ok(); }));
  ASSERT_TRUE(world.catches_up());

  for (const SharedBytes& file : late) {
    world.deliver(file);
    world.run_for(1ms);
  }
  world.run_for(80s);  // until the plant has passed their positions
  EXPECT_EQ(world.chain().report.state, ChainState::live);
  EXPECT_TRUE(world.catches_up());
}

TEST(ReplaySieve, IfOnlyTheOldHistoryGoesOnTheForkComesBack) {
  World world({});
  world.run_for(8s);
  const std::vector<SpanPtr> snapshot = world.plant().history();
  world.run_for(30s);
  const std::vector<SpanPtr> original = world.plant().history();
  world.plant().stop();
  world.start_plant("s01", snapshot, kWithMemory);
  ASSERT_TRUE(world.eventually([&] { return world.run("new-lineage", kRuling).ok(); }));
  ASSERT_TRUE(world.catches_up());
  world.plant().stop();
  world.start_plant("s01", original, kWithMemory);
  ASSERT_TRUE(world.reaches(ChainState::forked));
  ASSERT_TRUE(world.eventually([&] { return world.run("new-lineage", kRuling).ok(); }));
  EXPECT_TRUE(world.catches_up());
}

// The office has followed the restored plant unawares, so here it is the original that is
// dismissed.
TEST(ReplaySieve, ADismissedHistoryThatStayedInASharedEpochForksTheChainOnlyOnce) {
  World world({.nodes = 3});
  world.run_for(3s);
  const std::vector<SpanPtr> backup = world.plant().history();
  std::vector<SharedBytes> late;
  world.link().divert = [&](const SharedBytes& file) { late.push_back(file); };
  world.run_for(5s);
  world.plant().stop();
  world.link().divert = nullptr;
  world.start_plant("s01", backup);
  ASSERT_TRUE(world.catches_up());

  world.deliver(late.back());
  ASSERT_TRUE(world.reaches(ChainState::forked));
  ASSERT_TRUE(world.eventually([&] { return world.run("dismiss-fork", kRuling).ok(); }));
  for (const SharedBytes& file : late) {
    world.deliver(file);
    world.run_for(1ms);
  }
  world.run_for(5s);
  EXPECT_EQ(world.chain().report.state, ChainState::live);
  EXPECT_TRUE(world.catches_up());
}

TEST(ReplaySieve, KnownBugAResumedPlantThatWritesNothingIsNotSeenToHaveForked) {
  World world({.nodes = 3});
  world.run_for(8s);
  world.plant().idle = true;
  world.run_for(2s);
  std::vector<SharedBytes> heartbeats;
  world.link().divert = [&](const SharedBytes& file) { heartbeats.push_back(file); };
  world.run_for(10s);
  world.link().divert = nullptr;
  world.plant().idle = false;
  world.run_for(10s);
  world.plant().stop();

  // A copy from the idle time sends just what the original did then.
  for (const SharedBytes& file : heartbeats) {
    world.deliver(file);
    world.run_for(10s / static_cast<int64_t>(heartbeats.size()));
  }
  const ChainState state = world.chain().report.state;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(state, ChainState::forked), "");
}

}  // namespace
}  // namespace weir::office

#include "office/control/landing_watch.h"

#include "office/test_world.h"

namespace weir::office {
namespace {

using testing::Contains;
using testing::Not;

void deliver_to(World& world, const NodeName& node) {
  world.link().divert = [&world, node](const SharedBytes& file) { world.deliver(file, node); };
}

size_t moves(World& world) {
  return std::ranges::count(world.any().office_audit(), "replica moved", &AuditEvent::action);
}

TEST(LandingWatch, AChainFollowsItsDiodeButNotAFailoverThatEnds) {
  World world({});
  deliver_to(world, "o5");
  ASSERT_TRUE(world.eventually([&] { return moves(world) == 1; }));
  EXPECT_THAT(world.replicas(), Contains("o5"));
  EXPECT_TRUE(world.catches_up());

  for (const char* node : {"o6", "o5", "o6", "o5"}) {
    deliver_to(world, node);
    world.run_for(node == NodeName("o6") ? 90s : 5s);
  }
  EXPECT_EQ(moves(world), 1);
  EXPECT_THAT(world.replicas(), Not(Contains("o6")));

  deliver_to(world, "o6");
  ASSERT_TRUE(world.eventually([&] { return moves(world) == 2; }, 150s));
  EXPECT_THAT(world.replicas(), Contains("o6"));
  EXPECT_TRUE(world.catches_up());
}

TEST(LandingWatch, FilesThatAreSpreadOverTheNodesMoveNothing) {
  World world({});
  world.run_for(30s);
  EXPECT_EQ(world.any().directory().sources.at("s01").lands_on, "");
}

TEST(LandingWatch, ALargeChainWaitsForDays) {
  EXPECT_EQ(LandingWatch::patience_for(36'000'000'000), 10h);
  EXPECT_EQ(LandingWatch::patience_for(10'000'000'000'000), 72h);
}

TEST(LandingWatch, AnEnrolmentMayNameTheNode) {
  World world({});
  world.run_for(3s);
  const auto enrol = [&](const NodeName& node) {
    return world.run("enrol",
                     {{"source", "s09"}, {"key", World::key_of("s09")}, {"lands_on", node}});
  };
  EXPECT_TRUE(absl::IsNotFound(enrol("o9").status()));
  ASSERT_EQ(enrol("o2").status(), ok());
  EXPECT_EQ(world.replicas("s09"), (std::vector<NodeName>{"o2", "o4", "o5"}));
}

}  // namespace
}  // namespace weir::office

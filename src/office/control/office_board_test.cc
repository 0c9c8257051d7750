#include "office/test_world.h"

namespace weir::office {
namespace {

Result<board::BoardPtr> pass_barrier(World& world, const NodeName& node) {
  return world.outcome_of<Result<board::BoardPtr>>(
      [&](const auto& done) { world.office(node).confirm(done); });
}

TEST(OfficeBoard, CarriesTheMembersAndTheReplicas) {
  World world({});
  ASSERT_TRUE(world.reaches(ChainState::live));
  ASSERT_TRUE(world.run("enrol", {{"source", "s02"}, {"key", World::key_of("s02")}}).ok());
  world.run_for(2s);
  for (const NodeName& node : world.up()) {
    const board::BoardPtr passed = pass_barrier(world, node).value();
    EXPECT_EQ(passed->directory->version, world.office(node).directory().version);
    EXPECT_EQ(passed->keepers().present.size(), 6);
    ASSERT_NE(passed->chains.find("s02"), nullptr);
    EXPECT_EQ(passed->chains.find("s02")->replicas, world.replicas("s02"));
  }
}

TEST(OfficeBoard, ABarrierWaitsForTheFounding) {
  for (const size_t nodes : {1, 3}) {
    World world({.nodes = nodes});
    const Result<board::BoardPtr> passed = pass_barrier(world, "o1");
    ASSERT_TRUE(passed.ok()) << passed.status();
    EXPECT_GT(world.office("o1").directory().version, 0);
  }
}

}  // namespace
}  // namespace weir::office

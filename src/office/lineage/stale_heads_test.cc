// A node that was away during a ruling still has the heads of before, and tells the replicas.
#include "office/lineage/test_held_data.h"

namespace weir::office {
namespace {

// The parameter says whether the plant is restored, or else rebuilt.
class StaleHeads : public LostPlant, public testing::WithParamInterface<bool> {
 protected:
  StaleHeads() : LostPlant({.nodes = 3}) {}
};

TEST_P(StaleHeads, OneWithoutAnEpochDoesNotForkTheChainAgain) {
  const std::vector<SpanPtr> backup = GetParam() ? world.plant().history() : std::vector<SpanPtr>();
  world.run_for(20s);
  const PlantStore& old = world.plant().store();
  SignedHead stale = head_of(Descent{.lineage = old.lineage(), .head = old.applied()});
  lose_the_plant();
  world.start_plant("s01", backup);
  ASSERT_TRUE(world.eventually([&] { return rule(world, "new-lineage").ok(); }));
  ASSERT_TRUE(world.catches_up());
  stale.lacks = {world.plant().store().applied().landmark()};
  world.run_for(2s);

  for (const NodeName& node : world.up())
    world.office(node).replica("s01")->histories().forks().learn({stale});
  world.run_for(15s);
  EXPECT_EQ(world.chain().report.state, ChainState::live);
  EXPECT_TRUE(world.catches_up());
}

INSTANTIATE_TEST_SUITE_P(Fork, StaleHeads, testing::Bool());

}  // namespace
}  // namespace weir::office

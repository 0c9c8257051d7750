// Which rows have expired follows from a store's position alone, however far its erasing has come.
#include "store/test_node.h"
#include "store/upkeep/retention_control.h"

namespace weir::test_store {
namespace {

class ExpiredRows : public testing::TestWithParam<bool> {
 protected:
  ExpiredRows() { chain.add_seals(50); }

  void start(Node& node) {
    if (GetParam()) {
      node.options.retention_rules = {{"a *", 20s}};
    } else {
      node.options.retention = 60s;
    }
    node.options.retention_awaited = true;
    node.options.compact = false;
    node.start();
    RetentionControl& control = node.store->retention_control();
    control.heed({control.report()}, 1);
    world.scheduler.run_for(5s);
  }

  World world;
  Chain chain{1};
  Node prompt{world, "a"};
  Node slow{world, "b"};
};

TEST_P(ExpiredRows, AreGoneFromAReplicaThatHasYetToEraseThemAlsoJustAfterItsStart) {
  start(prompt);
  start(slow);
  prompt.offer(chain.sealed);
  world.scheduler.run_for(10s);
  ASSERT_LT(prompt.table().size(), 200);

  // Until it has heard its peers, it erases nothing.
  slow.power_cycle();
  slow.offer(chain.sealed);
  EXPECT_EQ(slow.table(), prompt.table());
  EXPECT_NE(slow.store->snapshot()->erasure(), 0);
}

INSTANTIATE_TEST_SUITE_P(ByARule, ExpiredRows, testing::Bool());

}  // namespace
}  // namespace weir::test_store

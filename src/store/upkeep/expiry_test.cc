#include "store/test_node.h"
#include "store/upkeep/retention_control.h"

namespace weir::test_store {
namespace {

TEST(Expiry, FreesAFullDiskThatUsedToKeepEverything) {
  World world;
  Chain chain{1};
  Node node{world, "a"};
  chain.add_seals(50);
  node.start();
  node.offer(chain.sealed);
  world.scheduler.run_for(30s);
  const DiskSpace space = must(node.machine.disk.space("data"));
  node.machine.disk.faults.capacity_bytes = space.total_bytes - space.free_bytes;

  node.options.retention = 10s;
  node.power_cycle();
  world.scheduler.run_for(30s);
  EXPECT_LT(node.table().size(), 200);
}

}  // namespace
}  // namespace weir::test_store

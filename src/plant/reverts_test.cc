// A plant node whose machine is put back to a snapshot that has its memory.
#include "plant/test_substation.h"

namespace weir::test_substation {
namespace {

// The two followers hear of each other only by their reports, and the cut comes before the next.
TEST_F(Substation, ARevertedNodeMakesNoQuorumWithOneThatIsBehind) {
  scheduler.run_for(3s);
  Node& first = leader();
  Node& reverted = follower();
  Node& behind = *std::ranges::find_if(
      nodes, [&](const Node& node) { return &node != &first && &node != &reverted; });
  const Duration reverts_at = scheduler.now() + 20s;
  reverted.machine.suspend_for(20s);
  reverted.machine.leave_network();
  Node& rebooted = nodes.emplace_back(network, reverted.machine.self());
  rebooted.machine.disk.restore(reverted.machine.disk.image());
  start(rebooted);
  ASSERT_TRUE(scheduler.run_until([&] { return rebooted.plant->role() != LogRole::gated; }, 5s));
  scheduler.run_for(10ms);
  network.isolate(behind.machine.self());
  ASSERT_EQ(write(first, "kept", 1, 1), ok());
  stop(first);
  stop(rebooted);
  rebooted.machine.leave_network();

  scheduler.run_for(reverts_at - scheduler.now());
  reverted.machine.join_network();
  network.faults.cut.clear();
  scheduler.run_for(10s);
  EXPECT_FALSE(can_read(reverted));
  EXPECT_FALSE(can_read(behind));
  start(first);
  for (Node* node : {&first, &reverted, &behind}) EXPECT_EQ(read(*node), saved);
}

}  // namespace
}  // namespace weir::test_substation

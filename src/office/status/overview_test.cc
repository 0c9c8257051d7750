#include "office/test_world.h"

namespace weir::office {
namespace {

void expect_status_like_a_query(World& world) {
  for (int second = 0; second < 10; ++second, world.run_for(1s)) {
    const ChainView chain = world.chain();
    const PinnedSource pinned = world.read().value();
    ASSERT_GT(pinned.status.lag_s, 10);
    EXPECT_LE(chain.applied, pinned.snapshot->position());
    EXPECT_GT(chain.report.lag.value_or(1h), 10s);
  }
}

TEST(Overview, ShowsWhatQueriesGetWhileTwoReplicasHaveFullDisks) {
  World world({});
  world.run_for(4s);
  for (const char* name : {"o1", "o2"}) world.machine(name).disk.faults.capacity_bytes = 1;
  world.run_for(15s);
  expect_status_like_a_query(world);
}

TEST(Overview, ShowsWhatQueriesGetWhileFilesReachOnlyOneReplica) {
  World world({});
  world.run_for(4s);
  world.link().divert = [&](const SharedBytes& file) { world.deliver(file, "o3"); };
  world.network.faults.cut = {{"o3", "o1"}, {"o1", "o3"}, {"o3", "o2"}, {"o2", "o3"}};
  world.run_for(15s);
  expect_status_like_a_query(world);
}

}  // namespace
}  // namespace weir::office

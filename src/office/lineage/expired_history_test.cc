// A gateway may keep an ended history for longer than the office does, and offers it again.
#include "office/lineage/test_pool.h"
#include "office/test_gateway.h"
#include "store/lineage/history.h"

namespace weir::office {
namespace {

TEST(ExpiredHistory, DoesNotReturnToThePool) {
  World world({.nodes = 3, .office = {.chain = {.store = {.retention = 30s}}}});
  TestGateway gateway(world);
  world.link().divert = [&](const SharedBytes& file) { gateway.take(file); };
  world.run_for(5s);
  const std::vector<SpanPtr> backup = world.plant().history();
  world.run_for(10s);
  world.plant().stop();
  world.run_for(3s);
  world.start_plant("s01", backup);
  ASSERT_TRUE(world.eventually([&] { return rule(world, "new-lineage").ok(); }));
  ASSERT_TRUE(world.catches_up());
  world.run_for(100s);
  ASSERT_EQ(world.office("o1").replica("s01")->store().history().first_kept_era(), 1);
  gateway.crash();
  gateway.start();
  EXPECT_FALSE(world.eventually([&] { return has_alarm(world, "spans_left_out"); }));
}

}  // namespace
}  // namespace weir::office

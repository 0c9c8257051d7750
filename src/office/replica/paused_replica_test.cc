#include "office/lineage/test_held_data.h"

namespace weir::office {
namespace {

// For so many seconds. Over nine count as a restart.
class PausedReplica : public LostPlant, public testing::WithParamInterface<int> {
 protected:
  PausedReplica() : LostPlant({.nodes = 5}) { halt_at_a_gap(); }
};

INSTANTIATE_TEST_SUITE_P(Seconds, PausedReplica, testing::Values(8, 12));

TEST_P(PausedReplica, StaysGatedWhileAPeerIsDown) {
  world.crash("o2");
  world.machine("o3").pause_for(GetParam() * 1s);
  leave_the_end_to_o1_and_crash_it();
  world.run_for(3s);
  world.start("o2");
  world.run_for(20s);
  EXPECT_EQ(world.read().status(), ok());
  EXPECT_EQ(world.open_replicas(), 0);
  EXPECT_TRUE(has_alarm(world, "copies_missing"));

  world.start("o1");
  ASSERT_TRUE(world.eventually([&] { return world.open_replicas() == 3; }));
  world.restart_from("o1", {});
  world.run_for(10s);
  expect_that_a_ruling_shows_what_was_held();
}

}  // namespace
}  // namespace weir::office

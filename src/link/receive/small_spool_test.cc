// A spool that is far smaller than the backlog costs turns, and the catch-up still ends.
#include <gtest/gtest.h>

#include "link/test_link.h"

namespace weir::test_link {
namespace {

// The backlog has 1.2 MB.
TEST(SmallSpool, MixesThatCannotBeSolvedYetLeaveRoomForTheSweep) {
  constexpr Budget kBudget{.outage = 40min, .catch_up = 50s, .link_mbit = 4};
  for (const uint64_t spool_bytes : {600'000, 300'000, 150'000}) {
    Link link(spool_bytes, kBudget, 1000, spool_bytes);
    link.plant.build_history(19min);
    link.plant.start_sender();
    link.suffer(DiodeMode::blackhole, 1min);
    EXPECT_LT(link.time_to_current(5min), 5min) << spool_bytes;
    EXPECT_GT(link.office.stats().dropped_bytes, 0);
  }
}

}  // namespace
}  // namespace weir::test_link

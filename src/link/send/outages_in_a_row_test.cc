// Outages that each begin before the last has healed. Small links heal them with a longer window,
// and large ones with the tail.
#include <gtest/gtest.h>

#include "link/test_link.h"

namespace weir::test_link {
namespace {

constexpr double kLiveBytesPerS = 30'000;

class OutagesInARow : public testing::TestWithParam<double> {
 protected:
  OutagesInARow() {
    link_.plant.start_sender();
    link_.scheduler.run_for(4 * budget_.outage);
  }

  void suffer(int outages) {
    for (int outage = 0; outage < outages; ++outage) {
      link_.suffer(DiodeMode::blackhole, budget_.outage);
      link_.scheduler.run_for(500ms);
    }
  }

  const Budget budget_{.burst = 1,
                       .outage = 40s,
                       .catch_up = 4s,
                       .link_mbit = GetParam() * kLiveBytesPerS * 8e-6,
                       .files_per_hour = 9000};
  Link link_{5, budget_, kLiveBytesPerS};
};

TEST_P(OutagesInARow, AsManyAsTheBudgetHasHealThoughLeadersChange) {
  suffer(budget_.outages);
  for (int failover = 0; failover < 3; ++failover) {
    link_.scheduler.run_for(9s);
    link_.plant.start_sender();
  }
  EXPECT_LT(link_.time_to_current(5min), 5min);
}

TEST_P(OutagesInARow, MoreLeaveAGapThatThePlantSaysItDoesNotSend) {
  suffer(2 * budget_.outages);
  link_.scheduler.run_for(5s);
  const Manifest& said = link_.office.newest;
  EXPECT_LT(link_.office.store->applied().position, said.tail_after.value_or(said.sending_after));
}

// The back-fill leaves the tail at each point of a pass.
TEST(Tail, ABackFillThatHasLeftItHoldsUpNoLaterSpans) {
  const Budget budget{.outage = 20s, .catch_up = 4s, .files_per_hour = 9000};
  for (Duration before = 60s; before < 74s; before += 4s) {
    Link link(5, budget, 1000);
    link.plant.start_sender();
    link.scheduler.run_for(before);
    link.plant.bytes_per_s = 2e6;
    link.scheduler.run_for(2s);
    link.plant.bytes_per_s = 1000;
    link.scheduler.run_for(budget.outage + 6s);
    link.suffer(DiodeMode::blackhole, budget.outages * budget.outage);
    EXPECT_LT(link.time_to_current(1min), 1min) << format_duration(before);
  }
}

INSTANTIATE_TEST_SUITE_P(TimesTheLiveData, OutagesInARow, testing::Values(5, 14, 28, 32, 1000));

}  // namespace
}  // namespace weir::test_link

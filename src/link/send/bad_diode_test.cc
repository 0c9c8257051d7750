// The real sender and receiver, through diodes that are not as configured.
#include <gtest/gtest.h>

#include "link/format/resend_code.h"
#include "link/test_link.h"

namespace weir::test_link {
namespace {

// A hundredth of a gigabit link, whose plant makes 0.5% of that.
constexpr Budget kBudget{.outage = 20s, .catch_up = 10s, .link_mbit = 10};
constexpr double kLiveBytesPerS = 6000;

// Asks for what is missing until nothing is, and returns how often.
int resends_to_heal(Link& link, std::optional<double> mbit = {}) {
  link.plant.build_history(10min);
  link.plant.start_sender();
  link.scheduler.run_for(1min);
  int resends = 0;
  for (; link.lag() > 1min && resends < 10; ++resends) {
    const std::vector<Gap> gaps = link.office.store->gaps();
    const Range missing{gaps.front().after.position, gaps.back().last.position};
    EXPECT_TRUE(link.plant.sender->resend(resend_code(kSource, kLineage, missing), mbit).ok());
    while (!link.plant.sender->stats().resending.empty()) link.scheduler.run_for(1s);
    link.scheduler.run_for(20s);
  }
  return resends;
}

TEST(BadDiode, RepeatedResendsGetThroughOneThatDropsTheExcess) {
  Link link(1, kBudget, kLiveBytesPerS);
  link.faults = {.mbit = 1, .buffer_mb = 0.16};
  const int resends = resends_to_heal(link);
  EXPECT_GT(resends, 1);
  EXPECT_LE(resends, 3);
  link.scheduler.run_for(2min);
  EXPECT_GT(link.office.newest.budget.link_bytes_per_s, 0.9 * kBudget.link_bytes_per_s());
}

TEST(BadDiode, RepeatedResendsGetThroughOneThatDropsLargeFiles) {
  Link link(2, kBudget, kLiveBytesPerS);
  link.faults = {.file_mb = 0.015};
  const int resends = resends_to_heal(link);
  EXPECT_GT(resends, 1);
  EXPECT_LE(resends, 4);
}

TEST(BadDiode, OneResendAtTheRateThatTheOperatorGivesIsEnough) {
  Link link(3, kBudget, kLiveBytesPerS);
  link.faults = {.mbit = 1, .buffer_mb = 0.16};
  EXPECT_EQ(resends_to_heal(link, 0.8), 1);
}

TEST(BadDiode, ARateThatLeavesAResendNoRoomIsRefused) {
  Link link(4, kBudget, kLiveBytesPerS);
  link.plant.start_sender();
  link.scheduler.run_for(30s);
  const std::string code = resend_code(kSource, kLineage, {{}, {2}});
  EXPECT_TRUE(absl::IsInvalidArgument(link.plant.sender->resend(code, 0.05).status()));
  EXPECT_TRUE(link.plant.sender->stats().resending.empty());
}

TEST(BadDiode, LiveDataThatFillsAThirdOfASlowLinkIsNotDelayed) {
  for (const double configured_mbit : {10, 100}) {
    Link link(5, Budget{.link_mbit = configured_mbit}, 3.5e6 / 8);
    link.faults = {.mbit = 10};
    link.plant.start_sender();
    link.scheduler.run_for(10s);
    EXPECT_LT(link.sample_lag(2min).back(), 1s) << configured_mbit;
  }
}

}  // namespace
}  // namespace weir::test_link

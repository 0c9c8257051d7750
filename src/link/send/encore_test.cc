// One order to resend heals an office that is slower than the link.
#include <gtest/gtest.h>

#include "link/format/resend_code.h"
#include "link/test_link.h"

namespace weir::test_link {
namespace {

constexpr Budget kBudget{
    .outage = 20s, .catch_up = 10s, .outages = 1, .link_mbit = 4, .files_per_hour = 18'000};
constexpr double kLiveBytesPerS = 3000;
constexpr Duration kLost = 20min;
// Four for the halving, and more since the usual repeats take half of such a narrow way.
constexpr double kTimesTheBoundMax = 10;

class Encores : public testing::Test {
 protected:
  // What lies behind the diode takes this share of its rate, and drops the rest.
  Link& order_a_resend(const Budget& budget, double share) {
    Link& link = link_.emplace(1, budget, kLiveBytesPerS);
    link.plant.build_history(kLost);
    link.plant.start_sender();
    link.suffer(DiodeMode::blackhole, 1min);
    link.faults = {.mbit = share * budget.link_mbit, .buffer_mb = 0.1};
    lost_ = {{}, link.plant.store->sealed().position};
    EXPECT_TRUE(link.plant.sender->resend(resend_code(kSource, kLineage, lost_)).ok());
    return link;
  }

  // Over the time that the lost bytes take at that share.
  double time_to_heal(double share) {
    const double bound_s =
        kLiveBytesPerS * to_seconds(kLost) / (share * kBudget.link_bytes_per_s());
    return to_seconds(link_->time_to_current(1h)) / bound_s;
  }

  std::optional<Link> link_;
  Range lost_;
};

TEST_F(Encores, OneOrderHealsAnOfficeThatIsFarSlowerThanTheLink) {
  for (const double share : {0.25, 0.12}) {
    order_a_resend(kBudget, share);
    EXPECT_LT(time_to_heal(share), kTimesTheBoundMax) << share;
  }
}

TEST_F(Encores, TheyGoOnUnderNewLeadersAndTheOfficeKnowsOfThem) {
  Link& link = order_a_resend(kBudget, 0.12);
  for (int leader = 0; leader < 4; ++leader) {
    link.scheduler.run_for(15s);
    link.plant.start_sender();
  }
  EXPECT_TRUE(link.office.newest.still_sends(lost_));
  EXPECT_LT(time_to_heal(0.12), kTimesTheBoundMax);
}

TEST_F(Encores, TheyLeaveTheBudgetWholeAndEnd) {
  for (const bool fastest : {false, true}) {
    Budget budget = kBudget;
    budget.fastest = fastest;
    Link& link = order_a_resend(budget, 1);
    link.scheduler.run_for(1min);
    ASSERT_TRUE(link.plant.sender->stats().resending.empty());
    link.suffer(DiodeMode::blackhole, budget.outage);
    EXPECT_LT(link.time_to_current(1min), budget.catch_up);
    EXPECT_FALSE(link.office.newest.resending.empty());
    link.scheduler.run_for(20min);
    EXPECT_TRUE(link.office.newest.resending.empty());
  }
}

}  // namespace
}  // namespace weir::test_link

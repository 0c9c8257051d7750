// The longest outage, and then more trouble while it heals.
#include <gtest/gtest.h>

#include "link/test_link.h"

namespace weir::test_link {
namespace {

constexpr double kBytesPerS = 4000;

// The parameter is the link's rate, as a multiple of the live data.
class TroubledCatchUp : public testing::TestWithParam<double> {
 protected:
  Link& after_the_longest_outage() {
    Link& link = link_.emplace(5, budget_, kBytesPerS);
    link.share_history(budget_.outage);
    link.plant.start_sender();
    link.scheduler.run_for(1min);
    stated_ = link.office.newest.budget.catch_up;
    link.suffer(DiodeMode::blackhole, budget_.outage);
    written_ = link.plant.store->applied().position;
    return link;
  }
  bool has_healed() const { return link_->office.store->applied().position >= written_; }

  const Budget budget_{.outage = 8min,
                       .catch_up = 30s,
                       .link_mbit = GetParam() * kBytesPerS * 8e-6,
                       .files_per_hour = 18'000};
  std::optional<Link> link_;
  Duration stated_{};
  Position written_;
};

TEST_P(TroubledCatchUp, NoRhythmOfFailuresMoreThanDoublesIt) {
  for (const double share : {0.13, 0.4, 0.8, 1.0}) {
    Link& link = after_the_longest_outage();
    const Duration period = from_seconds(share * to_seconds(stated_));
    for (Duration left = 2 * stated_; left > 0s; left -= period) {
      link.suffer(DiodeMode::blackhole, std::min(left, period / 4));
      link.scheduler.run_for(std::clamp(left - period / 4, 0ns, period * 3 / 4));
    }
    EXPECT_TRUE(has_healed()) << format_duration(period);
  }
}

TEST_P(TroubledCatchUp, AStormThatLeavesRoomDoesNotStopIt) {
  Link& link = after_the_longest_outage();
  link.plant.bytes_per_s *= 10;
  link.scheduler.run_for(budget_.catch_up);
  link.plant.bytes_per_s = kBytesPerS;
  if (stated_ > budget_.catch_up) {
    // On a full link, the storm's own bytes lengthen the catch-up that the plant states.
    link.scheduler.run_for(budget_.catch_up);
    link.scheduler.run_for(link.office.newest.budget.catch_up);
  }
  EXPECT_TRUE(has_healed());
}

INSTANTIATE_TEST_SUITE_P(TimesTheLiveData, TroubledCatchUp, testing::Values(16, 300));

}  // namespace
}  // namespace weir::test_link

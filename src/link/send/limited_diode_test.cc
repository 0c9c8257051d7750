// How much the real sender gets out of a diode that has limits on files, on bytes or on both.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "link/test_limits.h"

namespace weir::test_link {
namespace {

// Rates are a hundredth of the real ones, so 10 Mbit/s is the configured gigabit.
class LimitedDiode : public testing::TestWithParam<Way> {
 protected:
  // The same demand as kHungry's, from a history that is quicker to build.
  static constexpr Budget kBudget{.outage = 4h,
                                  .catch_up = 30s,
                                  .link_mbit = kHungry.link_mbit,
                                  .file_bytes_max = kHungry.file_bytes_max};

  void expect_full_use(const Limits& limits, Duration lag_max) {
    SCOPED_TRACE(fmt::format("{} Mbit/s, {} files/s, {} a file", limits.mbit, limits.files_per_s,
                             format_duration(limits.per_file)));
    LimitedLink link(1, kBudget, kHungryLiveBytesPerS, GetParam(), limits);
    link.run_for(30s);
    const LimitedLink::Figures got = link.run_for(40s);
    EXPECT_GT(got.mbit, 0.85 * mbit_max(limits, kBudget));
    EXPECT_NEAR(got.stated_mbit, got.mbit, 0.2 * got.mbit);
    EXPECT_LT(got.lag_p50, lag_max);
  }

  // How long after 20 s of `spell` the link carries 80% of what it can again.
  Duration regained_after(const Limits& limits, const Limits& spell) {
    LimitedLink link(1, kBudget, kHungryLiveBytesPerS, GetParam(), limits);
    link.run_for(10s);
    link.limits = spell;
    link.run_for(20s);
    link.limits = limits;
    Duration took = 1s;
    while (link.run_for(1s).mbit < 0.8 * mbit_max(limits, kBudget) && took < 1min) took += 1s;
    return took;
  }
};

TEST_P(LimitedDiode, OneThatIsShortOfFilesGetsFewerAndLargerOnes) {
  expect_full_use({.mbit = 10, .files_per_s = 12}, 400ms);
  expect_full_use({.mbit = 10, .files_per_s = 3}, 1500ms);
}

TEST_P(LimitedDiode, OneThatIsShortOfBytesGetsSmallOnes) { expect_full_use({.mbit = 4}, 400ms); }

TEST_P(LimitedDiode, OneThatIsShortOfBothIsFilled) {
  expect_full_use({.mbit = 2, .files_per_s = 5}, 1500ms);
}

TEST_P(LimitedDiode, SoIsOneForWhichEachFileCostsAFixedTime) {
  expect_full_use({.mbit = 4, .per_file = 30ms}, 3s);
}

TEST_P(LimitedDiode, TheRateIsBackWithinSecondsOfASlowSpell) {
  EXPECT_LT(regained_after({.mbit = 10}, {.mbit = 0.5}), 10s);
  EXPECT_LT(regained_after({.mbit = 10}, {.mbit = 10, .files_per_s = 1}), 10s);
  EXPECT_LT(regained_after({.mbit = 10, .files_per_s = 12}, {.mbit = 0.5}), 15s);
}

INSTANTIATE_TEST_SUITE_P(Ways, LimitedDiode,
                         testing::Values(Way::folder, Way::slow_delete, Way::http, Way::ftp));

TEST(BusyMachine, FillsItsLinkThoughAThirdOfItsWakeUpsAreLate) {
  Budget budget = kHungry;
  budget.link_share = 0.98;
  for (const double mbit : {10, 4}) {
    LimitedLink link(1, budget, kHungryLiveBytesPerS, Way::relay, {.mbit = mbit});
    link.withhold(20ms);
    link.run_for(30s);
    const LimitedLink::Figures got = link.run_for(1min);
    EXPECT_GT(got.mbit, 0.95 * mbit);
    EXPECT_NEAR(got.stated_mbit, mbit, 0.1 * mbit);
    // On a diode that is slower than configured, larger files are tried now and then.
    EXPECT_LT(mbit == budget.link_mbit ? got.lag_p99 : got.lag_p50, 500ms);
  }
}

TEST(LimitedPoller, OneThatIsShortOfFilesIsFilledToo) {
  const Limits limits{.mbit = 10, .files_per_s = 8, .scan = 10s};
  LimitedLink link(1, kHungry, kHungryLiveBytesPerS, Way::folder, limits);
  link.run_for(160s);
  const LimitedLink::Figures got = link.run_for(1min);
  EXPECT_GT(got.mbit, 0.85 * limits.mbit);
  EXPECT_LT(got.lag_p99, 11s);
}

TEST(LimitedPoller, SoIsOneThatScansMoreThanOnceASecond) {
  const Limits limits{.mbit = 10, .files_per_s = 8, .scan = 750ms};
  LimitedLink link(1, kHungry, kHungryLiveBytesPerS, Way::folder, limits);
  link.run_for(70s);
  const LimitedLink::Figures got = link.run_for(1min);
  EXPECT_GT(got.mbit, 0.85 * limits.mbit);
  EXPECT_LT(got.lag_p99, 1500ms);
}

TEST(LimitedPoller, KnownBugOneThatTakesTwoFilesASecondIsNotFilled) {
  double least_mbit = 10;
  for (const Duration scan : {2s, 3s}) {
    LimitedLink link(1, kHungry, kHungryLiveBytesPerS, Way::folder,
                     {.mbit = 10, .files_per_s = 2, .scan = scan});
    link.run_for(80s);
    least_mbit = std::min(least_mbit, link.run_for(1min).mbit);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(least_mbit, 8.5), "least_mbit");
}

// The age that a file must have, and the time between the diode's looks, in seconds.
class DelayingDiode : public testing::TestWithParam<std::pair<double, double>> {};

// It runs for longer than the sender remembers a visit.
TEST_P(DelayingDiode, CostsItsDelayAndNoRate) {
  const Limits limits{
      .mbit = 10, .scan = from_seconds(GetParam().second), .age = from_seconds(GetParam().first)};
  LimitedLink link(1, kHungry, kHungryLiveBytesPerS, Way::folder, limits);
  link.run_for(1min + 3 * limits.age);
  const LimitedLink::Figures got = link.run_for(3min);
  EXPECT_GT(got.mbit, 0.85 * limits.mbit);
  EXPECT_LT(got.lag_p99, limits.age + limits.scan + 1s);
}

INSTANTIATE_TEST_SUITE_P(Ages, DelayingDiode,
                         testing::Values(std::pair(0.5, 0), std::pair(3, 0), std::pair(3, 0.1),
                                         std::pair(10, 0), std::pair(10, 0.5), std::pair(10, 5),
                                         std::pair(60, 0.1)));

TEST(DelayingAndSlowDiode, GetsWhatItCarries) {
  const Limits limits{.mbit = 4, .age = 10s};
  LimitedLink link(1, kHungry, kHungryLiveBytesPerS, Way::folder, limits);
  link.run_for(90s);
  const LimitedLink::Figures got = link.run_for(3min);
  EXPECT_GT(got.mbit, 0.8 * limits.mbit);
  EXPECT_LT(got.lag_p50, limits.age + 1s);
}

// The files that the diode takes in a second, and the seconds between its scans.
class FewFilesInEachScan : public testing::TestWithParam<std::pair<double, double>> {};

// It runs for longer than the sender remembers a visit.
TEST_P(FewFilesInEachScan, FillTheDiodeForGood) {
  const auto [files_per_s, scan_s] = GetParam();
  const Limits limits{.mbit = 10, .files_per_s = files_per_s, .scan = from_seconds(scan_s)};
  LimitedLink link(1, kHungry, kHungryLiveBytesPerS, Way::folder, limits);
  link.run_for(80s);
  const LimitedLink::Figures got = link.run_for(3min);
  EXPECT_GT(got.mbit, 0.85 * limits.mbit);
  EXPECT_LT(got.lag_p99, limits.scan + 1s);
}

INSTANTIATE_TEST_SUITE_P(Pollers, FewFilesInEachScan,
                         testing::Values(std::pair(8, 1), std::pair(8, 2), std::pair(4, 1.5),
                                         std::pair(4, 3), std::pair(2, 3)));

}  // namespace
}  // namespace weir::test_link

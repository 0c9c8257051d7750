#include "office/replica/catch_up_meter.h"

#include <gtest/gtest.h>

#include <map>

namespace weir::office {
namespace {

// The estimate at each moment after a loss of 10 GB, on a link that brings 20 MB/s, for a replica
// that stores at most `bytes_per_s`. The mixes give their spans once all has crossed.
std::map<Duration, CatchUp> forecast(double mix_share, double bytes_per_s) {
  constexpr uint64_t kLost = 10'000'000'000;
  CatchUpMeter meter;
  CatchUpMeter::Reading reading{.missing = 1h, .is_mixed = true};
  std::map<Duration, CatchUp> forecasts;
  for (; reading.installed_bytes < kLost; reading.now += 100ms) {
    reading.taken_bytes = std::min(reading.taken_bytes + 2'000'000, kLost);
    reading.missing_bytes = kLost - reading.taken_bytes;
    const uint64_t solved_bytes =
        reading.taken_bytes == kLost ? kLost : reading.taken_bytes * (1 - mix_share);
    reading.installed_bytes =
        std::min(solved_bytes, reading.installed_bytes + static_cast<uint64_t>(bytes_per_s / 10));
    reading.waiting_bytes = solved_bytes - reading.installed_bytes;
    if (reading.installed_bytes == kLost) break;
    meter.observe(reading);
    forecasts[reading.now] = meter.estimate(std::nullopt);
    const std::optional<Duration> shown = meter.forecast(std::nullopt).left;
    // Where the link is the limit, the figure is there for all but the last seconds.
    if (bytes_per_s >= 1e9 && reading.now > 1min && forecasts[reading.now].left > 20s) {
      EXPECT_NE(shown, std::nullopt) << format_duration(reading.now);
    }
  }
  return forecasts;
}

TEST(CatchUpMeter, ASlowDiskIsTheOfficesLimitOnceEveryShardHasCome) {
  CatchUpMeter meter;
  for (int second = 0; second <= 30; ++second) {
    meter.observe({.now = second * 1s,
                   .missing = 1h - std::max(second - 10, 0) * 1min,
                   .missing_bytes = std::max(10 - second, 0) * 1000,
                   .taken_bytes = std::min(second, 10) * uint64_t{1000}});
  }
  const CatchUp estimate = meter.estimate(10s);
  EXPECT_TRUE(estimate.office_is_slower);
  EXPECT_NEAR(to_seconds(estimate.left.value()), 40, 1);
}

// The error is as bench/outage_costs.py has it.
TEST(CatchUpMeter, TimeLeftIsWithinAFifthWhicheverIsTheSlower) {
  for (const auto& [mix_share, bytes_per_s] :
       {std::pair(0.65, 1e9), {0.25, 12e6}, {0.25, 3e6}, {0.65, 6e6}}) {
    const std::map<Duration, CatchUp> forecasts = forecast(mix_share, bytes_per_s);
    const Duration took = forecasts.rbegin()->first + 1100ms;  // to install the last span
    for (auto next = forecasts.lower_bound(took / 10); next != forecasts.end(); ++next) {
      const auto& [at, estimate] = *next;
      SCOPED_TRACE(fmt::format("{} B/s, after {}", bytes_per_s, format_duration(at)));
      const double error_s = std::abs(to_seconds(at + estimate.left.value() - took));
      ASSERT_LT(error_s, 0.2 * to_seconds(std::max(took - at, took / 5)));
      ASSERT_NEAR(estimate.progress, to_seconds(at) / to_seconds(took), 0.05);
      if (at < took * 9 / 10) {
        ASSERT_EQ(estimate.office_is_slower, bytes_per_s < 20e6);
      }
    }
  }
}

TEST(CatchUpMeter, AnEarlierReleasesOutageTakesThePassOfItsOwnCarousel) {
  const KeptBudget budget{.steps = {{8h, 500s}},
                          .passes = {{20min, 20s}, {160min, 160s}, {8h, 480s}}};
  EXPECT_EQ(budget.pass_after(35min), 160s);
  EXPECT_EQ(budget.pass_after(9h), 480s);
  EXPECT_FALSE(budget.foresees(230min));
  EXPECT_TRUE(budget.foresees(280min));
}

TEST(CatchUpMeter, AStripeThatDidNotGetThroughCostsTheNextPass) {
  CatchUpMeter meter;
  for (uint64_t second = 0; second <= 130; ++second) {
    const uint64_t taken_bytes = std::min<uint64_t>(second, 99) * 1'000'000;
    meter.observe({second * 1s, 1h, 100'000'000 - taken_bytes, taken_bytes});
    // Just after the stated time, the last packets are still coming.
    if (second == 102) {
      EXPECT_LT(meter.estimate(100s).left.value(), 3s);
    }
  }
  EXPECT_EQ(meter.estimate(100s).left, 70s + 1s);
}

TEST(CatchUpMeter, AThirdCopyGoesByItsOwnPaceOnceItCopies) {
  CatchUpMeter meter;
  for (int second = 0; second <= 70; ++second) {
    meter.observe({.now = second * 1s,
                   .missing = 1h - std::max(second - 60, 0) * 1min,
                   .copies_later = true});
    if (second == 60) {
      EXPECT_EQ(meter.estimate(20s).left, std::nullopt);
    }
  }
  EXPECT_NEAR(to_seconds(meter.estimate(20s).left.value()), 50, 1);
}

TEST(CatchUpMeter, NoTimeLeftIsShownOnceItsEndKeepsMoving) {
  CatchUpMeter meter;
  for (uint64_t second = 0; second <= 115; ++second) {
    const uint64_t taken_bytes = std::min<uint64_t>(second, 99) * 1'000'000;
    meter.observe({second * 1s, 1h, 100'000'000 - taken_bytes, taken_bytes});
    const CatchUp shown = meter.forecast(120s);
    EXPECT_EQ(shown.left, 121s - second * 1s);
  }
  for (uint64_t second = 116; second <= 140; ++second) {
    meter.observe({second * 1s, 1h, 1'000'000, 99'000'000});
    const CatchUp shown = meter.forecast(120s);
    if (second >= 123) {
      EXPECT_EQ(shown.left, std::nullopt) << second;
    }
  }
}

TEST(CatchUpMeter, ASteadyWanOrOfficeSetsItOnceThatIsTheLimit) {
  CatchUpMeter meter;
  for (uint64_t second = 0; second <= 20; ++second) {
    const uint64_t stored_bytes = second * 1'000'000;
    meter.observe({.now = second * 1s,
                   .missing = 1h,
                   .waiting_bytes = 100'000'000 - stored_bytes,
                   .installed_bytes = stored_bytes});
  }
  EXPECT_TRUE(meter.forecast(10s).office_is_slower);
  EXPECT_EQ(meter.forecast(10s).left, 80s);
}

TEST(CatchUpMeter, WithNothingStatedItGoesByWhatHasArrived) {
  CatchUpMeter meter;
  meter.observe({.now = 0s, .missing = 100min});
  EXPECT_EQ(meter.estimate(std::nullopt).left, std::nullopt);
  meter.observe({.now = 15s, .missing = 100min});
  meter.observe({.now = 25s, .missing = 80min});
  EXPECT_EQ(meter.estimate(std::nullopt).left, 40s);
}

// The ends of a gap may be of two histories.
TEST(CatchUpMeter, AGapThatEndsBeforeItBeginsHasNoForecast) {
  CatchUpMeter meter;
  for (Duration now{}; now < 1s; now += 100ms) {
    meter.observe({.now = now, .missing = -56ms});
    EXPECT_EQ(meter.forecast(std::nullopt).left, std::nullopt);
  }
}

}  // namespace
}  // namespace weir::office

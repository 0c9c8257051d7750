#include "office/replica/catch_up_meter.h"

#include <gtest/gtest.h>

#include "link/format/manifest.h"

namespace weir::office {
namespace {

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
      EXPECT_GT(shown.progress, 0.9);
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

// A backlog of a few large spans crosses the diode in 12 s, and then needs 30 s on the WAN.
TEST(CatchUpMeter, NoTimeIsShownBehindAThinWanUntilASpanHasCrossedIt) {
  CatchUpMeter meter;
  for (uint64_t second = 0; second < 42; ++second) {
    const uint64_t taken_bytes = std::min<uint64_t>(second, 12) * 5'000'000;
    const uint64_t solved_bytes = second < 12 ? 0 : taken_bytes;
    const uint64_t stored_bytes = second < 12 ? 0 : (second - 12) / 3 * 6'000'000;
    meter.observe({.now = second * 1s,
                   .missing = 90s,
                   .missing_bytes = 60'000'000 - taken_bytes,
                   .taken_bytes = taken_bytes,
                   .waiting_bytes = solved_bytes - stored_bytes,
                   .installed_bytes = stored_bytes,
                   .is_mixed = true,
                   .unfinished_bytes = taken_bytes - solved_bytes});
    const std::optional<Duration> shown = meter.forecast(std::nullopt).left;
    if (stored_bytes == 0) {
      EXPECT_EQ(shown, std::nullopt) << second;
    } else if (shown || second == 21) {
      EXPECT_NEAR(second + to_seconds(shown.value()), 42, 3) << second;
    }
  }
}

// The link needs 80 s, and leaves two fifths of the backlog to be solved and stored at the end.
// Until then each span is stored alone, in `alone`.
Duration end_foreseen_half_way(uint64_t span_bytes, Duration alone) {
  CatchUpMeter meter;
  const uint64_t all_bytes = 500 * span_bytes;
  const Duration between = Duration(80s) / 300;
  for (Duration now{}; now <= 40s; now += 10ms) {
    const uint64_t taken_bytes = all_bytes * (now / 10ms) / 8000;
    const uint64_t solved_bytes = now / between * span_bytes;
    const uint64_t stored_bytes = (now - alone) / between * span_bytes;
    meter.observe({.now = now,
                   .missing = 8h,
                   .missing_bytes = all_bytes - taken_bytes,
                   .taken_bytes = taken_bytes,
                   .waiting_bytes = solved_bytes - stored_bytes,
                   .installed_bytes = stored_bytes,
                   .is_mixed = true,
                   .unfinished_bytes = taken_bytes - solved_bytes});
  }
  return 40s + meter.estimate(std::nullopt).left.value();
}

TEST(CatchUpMeter, TheSyncsOfALoneSpanDoNotSetThePaceOfTheLastRush) {
  // Three spans at a time are then under way, so 200 take 4 s.
  EXPECT_NEAR(to_seconds(end_foreseen_half_way(800'000, 60ms)), 85, 1);
}

TEST(CatchUpMeter, SolvingTheLastGigabytesTakesTimeEvenIfStoringTakesNone) {
  EXPECT_GT(end_foreseen_half_way(20'000'000, 0ms), 82s);
}

TEST(CatchUpMeter, TheLastSpansAreStoredWhileOthersAreSolved) {
  // Storing 200 takes 4 s, as it does for small ones, and solving them takes less.
  EXPECT_NEAR(to_seconds(end_foreseen_half_way(20'000'000, 60ms)), 85, 1);
}

}  // namespace
}  // namespace weir::office

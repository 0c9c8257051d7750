#include "office/replica/catch_up_meter.h"

#include <gtest/gtest.h>

#include <ranges>

#include "link/receive/missing_shards.h"
#include "link/test_outage.h"

namespace weir::office {
namespace {

// The packets that the real overlay brings after an outage, until they give all that is missing.
struct Stream {
  Stream(Duration outage, uint64_t seed) {
    const auto listener = [&](Duration at, const PacketLabel& label) {
      packets.emplace_back(at, label);
    };
    healing = test_link::OutageRun({.length = outage, .listener = listener}, seed).heal();
  }

  std::deque<std::pair<Duration, PacketLabel>> packets;
  test_link::Healing healing;
};

// The estimate at each moment, for a replica that stores at most `bytes_per_s`. Its gateway wants a
// span until it has all of that span's shards.
std::map<Duration, CatchUp> forecast(Stream stream, double bytes_per_s) {
  const Range gap = stream.healing.gap;
  const auto is_missing = [&](Range range) { return gap.covers(range); };
  MissingShards shards;
  CatchUpMeter meter;
  CatchUpMeter::Reading reading{.missing = 1h};
  std::map<Duration, CatchUp> forecasts;
  uint64_t solved_bytes = 0;
  for (auto& packets = stream.packets; !packets.empty() || reading.waiting_bytes > 0;
       reading.now += 100ms) {
    for (; !packets.empty() && packets.front().first <= reading.now; packets.pop_front()) {
      const PacketLabel& label = packets.front().second;
      const auto is_wanted = [&](const Term& term) {
        return is_missing(term.span.range) && shards.bytes_in({&term.span.range, 1}) != 0;
      };
      if (std::ranges::none_of(label.terms, is_wanted)) continue;
      const Range oldest = std::ranges::min(label.terms | std::views::filter([&](const Term& term) {
                                              return is_missing(term.span.range);
                                            }))
                               .span.range;
      const std::optional<uint64_t> before = shards.bytes_in({&oldest, 1});
      shards.note(label, is_missing);
      if (shards.bytes_in({&oldest, 1}) != before) solved_bytes += label.size_bytes();
      reading.taken_bytes += label.size_bytes();
    }
    reading.missing_bytes = shards.bytes_in({&gap, 1});
    reading.installed_bytes =
        std::min(solved_bytes, reading.installed_bytes + static_cast<uint64_t>(bytes_per_s / 10));
    reading.waiting_bytes = solved_bytes - reading.installed_bytes;
    meter.observe(reading);
    forecasts[reading.now] = meter.estimate(stream.healing.expected);
    const std::optional<Duration> shown = meter.forecast(stream.healing.expected).left;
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

// The link brings about 28 MB/s. The error is as bench/fleet_catch_up.py has it.
TEST(CatchUpMeter, TimeLeftIsWithinAFifthWhicheverIsTheSlower) {
  const Stream stream(8h, 1);
  for (const double bytes_per_s : {1e9, 20e6, 8e6, 3e6}) {
    const std::map<Duration, CatchUp> forecasts = forecast(stream, bytes_per_s);
    const Duration took = forecasts.rbegin()->first + 1100ms;  // to install the last span
    for (auto next = forecasts.lower_bound(took / 10); next != forecasts.end(); ++next) {
      const auto& [at, estimate] = *next;
      SCOPED_TRACE(fmt::format("{} B/s, after {}", bytes_per_s, format_duration(at)));
      const double error_s = std::abs(to_seconds(at + estimate.left.value() - took));
      ASSERT_LT(error_s, 0.2 * to_seconds(std::max(took - at, took / 5)));
      ASSERT_NEAR(estimate.progress, to_seconds(at) / to_seconds(took), 0.05);
      if (at < took * 9 / 10) {
        ASSERT_EQ(estimate.office_is_slower, bytes_per_s < 28e6);
      }
    }
  }
}

TEST(CatchUpMeter, AShorterOutageTakesThePassOfItsOwnCarousel) {
  for (const Duration outage : {15min, 35min, 80min, 140min}) {
    const test_link::Healing healing = test_link::OutageRun({outage}, 1).heal();
    const double took_s = to_seconds(healing.catch_up.value());
    EXPECT_NEAR(to_seconds(healing.expected), took_s, took_s / 5) << format_duration(outage);
  }
}

TEST(CatchUpMeter, AnOutageIsForeseenOnlyIfItTakesItsPassWithinATenth) {
  for (const Duration outage :
       {7min, 25min, 100min, 170min, 200min, 230min, 280min, 300min, 480min}) {
    for (uint64_t seed = 1; seed <= 3; ++seed) {
      const test_link::Healing healing = test_link::OutageRun({outage}, seed).heal();
      ASSERT_EQ(healing.is_foreseen, outage >= 280min) << format_duration(outage);
      if (outage < 230min) break;
      const double took_s = to_seconds(healing.catch_up.value());
      // One that is just too short to be foreseen may heal early, but not late.
      EXPECT_LE(took_s - to_seconds(healing.expected), took_s / 10) << format_duration(outage);
      if (!healing.is_foreseen) continue;
      EXPECT_NEAR(to_seconds(healing.expected), took_s, took_s / 10) << format_duration(outage);
    }
  }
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

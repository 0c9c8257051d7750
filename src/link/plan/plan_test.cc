#include "link/plan/plan.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "link/plan/sizing.h"
#include "link/send/cursors.h"

namespace weir {
namespace {

double link_share(const Budget& budget, const Workload& workload) {
  return forecast(Plan(budget), workload).shares.total / budget.link_bytes_per_s();
}

TEST(LossModel, AgreesWithDrawnLosses) {
  const LossModel model{.loss = 0.1, .burst = 5};
  std::mt19937_64 random(1);
  const auto chance = [&](double share) { return (random() >> 11) * 0x1p-53 < share; };
  bool lost = false;
  int failures = 0;
  constexpr int kStripes = 100'000;
  for (int stripe = 0; stripe < kStripes; ++stripe) {
    int losses = 0;
    for (int file = 0; file < 12 * 3; ++file) {
      lost = lost ? !chance(1 / model.burst) : chance(model.loss / model.burst / (1 - model.loss));
      if (lost && file % 3 == 0) ++losses;
    }
    if (losses > 4) ++failures;
  }
  EXPECT_NEAR(model.stripe_failure(12, 4, 3), 1.0 * failures / kStripes, 0.003);
}

TEST(Plan, DefaultBudgetIsMetOnAQuarterOfTheLink) {
  const Workload usual{.bytes_per_sample = 2.35};
  EXPECT_TRUE(forecast(Plan(Budget()), usual).met);
  EXPECT_LE(link_share({}, usual), 0.25);
}

TEST(Plan, FortyGigabytesMeetTheDefaultBudgetButNotOnHalfTheLink) {
  const Workload noisy{.bytes_per_sample = 9.3};
  EXPECT_TRUE(forecast(Plan(Budget()), noisy).met);
  const Budget half{.link_share = 0.5};
  const Forecast on_half = forecast(Plan(half), noisy);
  EXPECT_FALSE(on_half.met);
  EXPECT_LE(on_half.steps.back().catch_up, 20min);
  EXPECT_GT(on_half.window, 8h + 2 * on_half.shares.turn);
  EXPECT_NEAR(link_share(half, noisy), 0.5, 0.001);
  EXPECT_THAT(remedies(half, noisy), testing::SizeIs(4));
}

TEST(Plan, MoreLossBuysMoreRepeats) {
  EXPECT_GT(link_share({.loss = 0.3}, {}), link_share({}, {}) / 0.72);
  EXPECT_GT(Plan(Budget{.loss = 0.05}).mending_share(30s), Plan(Budget()).mending_share(30s) + 0.1);
}

TEST(Plan, NoStatedCatchUpIsShorterThanTheLostBytesTakeToCross) {
  for (const double mbit : {10, 30, 100, 300, 1000}) {
    for (const bool fastest : {false, true}) {
      const Forecast made = forecast(Plan({.link_mbit = mbit, .fastest = fastest}), {});
      const double per_s = Workload().bytes_per_s() / made.shares.repeats;
      EXPECT_GT(made.shares.turn, scaled(8h, per_s));
      for (const auto& [outage, catch_up] : made.steps) EXPECT_GT(catch_up, scaled(outage, per_s));
    }
  }
}

TEST(Plan, DataThatOutrunsTheLinkIsSaidToDoSo) {
  EXPECT_FALSE(forecast(Plan(Budget{.link_mbit = 7}), {}).keeps_up);
  EXPECT_FALSE(forecast(Plan(Budget{.link_mbit = 7.5, .link_share = 0.9}), {}).keeps_up);
  EXPECT_TRUE(forecast(Plan(Budget{.link_mbit = 8.5}), {}).keeps_up);
}

TEST(Plan, ALinkOfTwoAndAHalfTimesTheLiveDataHealsEightHoursInADay) {
  const Forecast made = forecast(Plan(Budget{.link_mbit = 7.5}), {});
  EXPECT_TRUE(made.keeps_up);
  EXPECT_LT(made.shares.turn, 24h);
}

TEST(Plan, TheFastestCatchUpFillsItsShareAndKeepsWholeSeals) {
  const Settings settings =
      Settings::load("", {"budget.catch_up=fastest", "link.share=0.98"}).value();
  const Budget budget = Budget::from(settings).value();
  const Workload usual{.bytes_per_sample = 2.23};
  EXPECT_NEAR(link_share(budget, usual), 0.98, 0.001);
  EXPECT_LT(forecast(Plan(budget), usual).shares.turn, 85s);
  EXPECT_TRUE(forecast(Plan(budget), usual).met);
  EXPECT_EQ(budget.seal_interval(), 60s);
  EXPECT_EQ(Budget{.catch_up = 100s}.seal_interval(), 60s);
}

TEST(Plan, ACatchUpThroughANarrowWanTakesAsLongAsItsBytesDo) {
  // This was measured to take 1,399 s.
  const Workload usual{.bytes_per_sample = 2.23};
  const Forecast made = forecast(Plan({.outage = 40min}), usual);
  EXPECT_NEAR(to_seconds(catch_up_through(1e6, usual, made).value()), 1399, 140);
  EXPECT_EQ(catch_up_through(1e9, usual, made), made.steps.back().catch_up);
  EXPECT_EQ(catch_up_through(usual.bytes_per_s(), usual, made), std::nullopt);
}

TEST(Plan, ANarrowLinkGetsHalfTheFilesUnlessTheirNumberIsSet) {
  const auto tick_with = [](const std::vector<std::string>& settings) {
    return Budget::from(Settings::load("", settings).value()).value().tick();
  };
  EXPECT_EQ(tick_with({"link.mbit=4"}), Budget().tick());
  EXPECT_EQ(tick_with({"link.mbit=2"}), Budget{.files_per_hour = 25'000}.tick());
  EXPECT_EQ(tick_with({"link.mbit=2", "link.files_per_hour=50000"}), Budget().tick());
}

TEST(SendingClock, PausesLengthenTheWindowByTheirSumHoweverMany) {
  SendingClock clock;
  for (Duration start = 100s; start < 200s; start += 2s) clock.pause(start, start + 1s);
  EXPECT_LE(clock.pauses.size(), 16);
  EXPECT_EQ(clock.wind_back(200s, 80s), 70s);
  EXPECT_EQ(clock.wind_back(300s, 80s), 220s);
  EXPECT_TRUE(clock.pauses.empty());
}

}  // namespace
}  // namespace weir

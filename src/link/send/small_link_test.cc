// The real sender and receiver, on links from just above the live data upwards.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "link/format/resend_code.h"
#include "link/plan/forecast.h"
#include "link/test_link.h"

namespace weir::test_link {
namespace {

constexpr double kLiveBytesPerS = 60'000;

// `multiple` times the live data.
Budget budget_of(double multiple) {
  return {.burst = 1,
          .outage = 2min,
          .catch_up = 16s,
          .link_mbit = multiple * kLiveBytesPerS * 8e-6,
          .files_per_hour = 18'000};
}

bool has_alarm(const Link& link, std::string_view code) {
  return std::ranges::count(link.office.newest.health.alarms, code, &Alarm::code) > 0;
}

Duration window_of(Link& link) {
  return link.scheduler.now() - *link.plant.written_after(link.office.newest.sending_after);
}

std::string code_of_all_gaps(const Link& link) {
  const std::vector<Gap> gaps = link.office.store->gaps();
  return resend_code(kSource, kLineage, {gaps.front().after.position, gaps.back().last.position});
}

class SmallLink : public testing::TestWithParam<double> {
 protected:
  SmallLink() {
    link_.faults.drop = 0;
    link_.share_history(3min);
    link_.plant.start_sender();
    link_.scheduler.run_for(1min);
  }

  // In what live data leaves, with its labels and the files' heads. Mixes and labels add a third.
  Duration time_to_carry(Duration data) const {
    return from_seconds(to_seconds(data) * 4 / 3 / (GetParam() - 1.15));
  }

  const Budget budget_ = budget_of(GetParam());
  Link link_{1, budget_, kLiveBytesPerS};
};

TEST_P(SmallLink, TheLongestOutageHealsAsStatedOrThePlantSaysSoAndTheCodeWorks) {
  const Forecast planned = forecast(Plan(budget_), {kLiveBytesPerS, 1});
  EXPECT_LE(planned.shares.total, 1.02 * budget_.link_bytes_per_s());
  EXPECT_EQ(planned.keeps_up, GetParam() >= 2.9);
  EXPECT_EQ(has_alarm(link_, kLinkTooSmall), !planned.keeps_up);
  EXPECT_EQ(link_.office.newest.budget.steps.empty(), !planned.keeps_up);
  EXPECT_LT(link_.sample_lag(10s).back(), 1s);

  link_.suffer(DiodeMode::blackhole, budget_.outage);
  if (planned.keeps_up) {
    // The outage's last spans have yet to be sealed.
    const Duration took = link_.time_to_current(10min) - budget_.seal_interval();
    EXPECT_LE(took, link_.office.newest.budget.catch_up);
    EXPECT_LE(took, planned.steps.back().catch_up * 11 / 10);
  } else {
    link_.scheduler.run_for(budget_.catch_up);
    ASSERT_TRUE(link_.plant.sender->resend(code_of_all_gaps(link_)).ok());
    const Duration limit = 2 * time_to_carry(budget_.outage);
    EXPECT_LT(link_.time_to_current(limit), limit);
  }
  EXPECT_LE(window_of(link_), 3 * budget_.outage + 9 * budget_.catch_up);
}

TEST_P(SmallLink, TheBacklogOfAStallLeaves) {
  link_.suffer(DiodeMode::stall, 5min);
  const Duration limit = 2 * time_to_carry(5min);
  EXPECT_LT(link_.time_to_current(limit), limit);
}

INSTANTIATE_TEST_SUITE_P(TimesTheLiveData, SmallLink,
                         testing::Values(1.5, 2.3, 2.9, 3.3, 3.7, 4.5, 7, 10, 20));

TEST(SmallestLink, HealsWithinThreeTimesTheOutageThoughFilesAreLostAndLeadersChange) {
  const Budget budget = budget_of(2.6);
  Link link(4, budget, kLiveBytesPerS);
  link.share_history(3min);
  link.plant.start_sender();
  link.scheduler.run_for(1min);
  link.suffer(DiodeMode::blackhole, budget.outage);
  for (int failover = 0; failover < 5; ++failover) {
    link.scheduler.run_for(21s);
    link.plant.start_sender();
  }
  EXPECT_LT(105s + link.time_to_current(10min), 3 * budget.outage);
}

TEST(SmallestLink, HealsOnUnderThreeTimesTheLiveDataWhereNoFilesAreLost) {
  Budget budget = budget_of(2.9);
  budget.loss = 0;
  Link link(4, budget, kLiveBytesPerS);
  link.share_history(3min);
  link.plant.start_sender();
  link.scheduler.run_for(1min);
  link.suffer(DiodeMode::blackhole, budget.outage);
  for (int failover = 0; failover < 5; ++failover) {
    link.scheduler.run_for(21s);
    link.plant.start_sender();
  }
  EXPECT_LT(link.time_to_current(2min), 2min);
}

class NarrowLink : public testing::Test {
 protected:
  Link& start(double multiple) {
    link_.emplace(4, budget_of(multiple), kLiveBytesPerS);
    link_->share_history(3min);
    link_->plant.start_sender();
    link_->scheduler.run_for(1min);
    return *link_;
  }

  // On the smaller links, the second begins before the first has healed.
  bool heals_two_outages(double multiple) {
    Link& link = start(multiple);
    link.suffer(DiodeMode::blackhole, 100s);
    link.scheduler.run_for(70s);
    link.suffer(DiodeMode::blackhole, 80s);
    return link.time_to_current(7min) < 7min;
  }

  std::optional<Link> link_;
};

TEST_F(NarrowLink, HealsAnOutageThoughASecondInterruptsItsCatchUp) {
  EXPECT_TRUE(heals_two_outages(3.7));
  EXPECT_TRUE(heals_two_outages(4.5));
  EXPECT_TRUE(heals_two_outages(7));
}

TEST_F(NarrowLink, HealsAShortOutageAsSoonAsItStates) {
  for (const double multiple : {3.7, 4.5}) {
    Link& link = start(multiple);
    const Duration stated = link.office.newest.budget.catch_up_after(15s);
    EXPECT_LT(stated, budget_of(multiple).outage);
    link.suffer(DiodeMode::blackhole, 15s);
    EXPECT_LT(link.time_to_current(stated), stated);
  }
}

TEST_F(NarrowLink, NewLeadersGoOnWhereTheOldOnesStopped) {
  Link& link = start(3.9);
  link.suffer(DiodeMode::blackhole, 2min);
  for (int failover = 0; failover < 8; ++failover) {
    link.scheduler.run_for(37s);
    link.plant.start_sender();
  }
  EXPECT_LT(link.time_to_current(2min), 2min);
}

// The backlog leaves faster than time passes, so the outage takes more than its length of data.
TEST_F(NarrowLink, HealsAnOutageThatTakesABacklogAlsoUnderNewLeaders) {
  for (const int failovers : {0, 6}) {
    Link& link = start(4.6);
    link.faults.drop = 0;
    link.suffer(DiodeMode::stall, 7min);
    link.suffer(DiodeMode::blackhole, 55s);
    link.plant.start_sender();
    link.suffer(DiodeMode::blackhole, 55s);
    for (int failover = 0; failover < failovers; ++failover) {
      link.scheduler.run_for(90s);
      link.plant.start_sender();
    }
    EXPECT_LT(link.time_to_current(15min), 15min) << failovers;
  }
}

TEST_F(NarrowLink, HealsThoughLeadersKeepChanging) {
  Link& link = start(3.8);
  link.faults.drop = 0;
  link.suffer(DiodeMode::blackhole, 110s);
  const Position written = link.plant.store->applied().position;
  for (int failover = 0; failover < 40; ++failover) {
    link.scheduler.run_for(17300ms);
    link.plant.start_sender();
  }
  EXPECT_GE(link.office.store->applied().position, written);
}

TEST(SmallestLink, HealsThoughNoLeaderLastsForTheFlightOfOneSpan) {
  constexpr double kBytesPerS = 30'000;
  for (const double multiple : {4.0, 4.6}) {
    const Budget budget{.burst = 1,
                        .outage = 3min,
                        .catch_up = 80s,
                        .link_mbit = multiple * kBytesPerS * 8e-6,
                        .files_per_hour = 7200};
    Link link(4, budget, kBytesPerS);
    link.share_history(15min);
    link.plant.start_sender();
    link.scheduler.run_for(2min);
    const Duration stated = link.office.newest.budget.catch_up;
    link.suffer(DiodeMode::blackhole, budget.outage);
    const Position written = link.plant.store->applied().position;
    for (Duration passed{}; passed < stated; passed += 17s) {
      link.scheduler.run_for(17s);
      link.plant.start_sender();
    }
    EXPECT_GE(link.office.store->applied().position, written) << multiple;
  }
}

TEST_F(NarrowLink, FirstFlightsMakeUpForAStorm) {
  Link& link = start(3.7);
  link.faults.drop = 0;
  link.plant.bytes_per_s *= 3;
  link.scheduler.run_for(15s);
  link.plant.bytes_per_s /= 3;
  link.scheduler.run_for(10min);
  link.suffer(DiodeMode::blackhole, 1s);
  link.scheduler.run_for(1s);
  EXPECT_LT(link.time_to_current(1min), 15s);
}

// Each comes before the catch-up that the plant states is over, so together they are one long one.
TEST_F(NarrowLink, HealsThreeCloseOutages) {
  Link& link = start(7);
  for (const Duration length : {100s, 110s, 110s}) {
    link.suffer(DiodeMode::blackhole, length);
    link.scheduler.run_for(30s);
  }
  EXPECT_LT(link.time_to_current(5min), 5min);
}

TEST_F(NarrowLink, HealsTwoCloseOutages) {
  Link& link = start(20);
  for (int outage = 0; outage < 2; ++outage) {
    link.suffer(DiodeMode::blackhole, 2min);
    link.scheduler.run_for(5s);
  }
  EXPECT_LT(link.time_to_current(2min), 2min);
}

TEST_F(NarrowLink, KnownBugTwoCloseOutagesOnFourTimesTheLiveDataNeedAResend) {
  Link& link = start(4);
  for (int outage = 0; outage < 2; ++outage) {
    link.suffer(DiodeMode::blackhole, 2min);
    link.scheduler.run_for(5s);
  }
  const bool heals_unhelped = link.time_to_current(7min) < 7min;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(heals_unhelped), "heals_unhelped");
}

TEST_F(NarrowLink, KnownBugALinkOfTwiceTheLiveDataHasNoRoomForRepeats) {
  Link& link = start(2);
  link.suffer(DiodeMode::blackhole, 30s);
  const bool heals_unhelped = link.time_to_current(7min) < 7min;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(heals_unhelped), "heals_unhelped");
}

TEST_F(NarrowLink, StatesItsUsualCatchUpAgainAfterASlowSpell) {
  for (const double multiple : {11.5, 13.5}) {
    Link& link = start(multiple);
    link.faults.mbit /= 2;
    link.scheduler.run_for(3min);
    link.faults.mbit *= 2;
    link.scheduler.run_for(6min);
    const Forecast planned = forecast(Plan(budget_of(multiple)), {kLiveBytesPerS, 1});
    EXPECT_LT(link.office.newest.budget.catch_up, planned.steps.back().catch_up * 14 / 10)
        << multiple;
  }
}

TEST(SlowSpell, LeavesNoLongerATraceInTheWindowThanItLasted) {
  const Budget budget{.outage = 10min, .catch_up = 30s, .link_mbit = 8, .files_per_hour = 18'000};
  Link link(2, budget, 10'000);
  link.share_history(12min);
  link.plant.start_sender();
  link.scheduler.run_for(30s);
  link.faults.mbit = 0.2;
  link.scheduler.run_for(1min);
  link.faults.mbit = budget.link_mbit;
  link.plant.start_sender();
  link.scheduler.run_for(4min);
  EXPECT_LE(window_of(link), budget.outage + 3 * budget.catch_up + 1min);
  EXPECT_FALSE(has_alarm(link, "catch_up_stretched"));
}

class LimitedResend : public testing::Test {
 protected:
  LimitedResend() {
    link_.faults.drop = 0;
    link_.plant.start_sender();
    link_.scheduler.run_for(10s);
    link_.suffer(DiodeMode::blackhole, 30s);
    link_.scheduler.run_for(10s);
  }

  void resend_at_the_least_rate() {
    const std::string code = code_of_all_gaps(link_);
    double mbit = 0.1;
    while (!link_.plant.sender->resend(code, mbit).ok()) mbit += 0.01;
  }

  Link link_{3,
             {.burst = 1, .outage = 5s, .catch_up = 4s, .outages = 1, .files_per_hour = 18'000},
             kLiveBytesPerS};
};

TEST_F(LimitedResend, HealsAtTheLeastRateThatIsAccepted) {
  resend_at_the_least_rate();
  EXPECT_LT(link_.time_to_current(4min), 4min);
}

class CrowdedResend : public LimitedResend, public testing::WithParamInterface<double> {
 protected:
  bool has_ended() const { return link_.plant.sender->stats().resending.empty(); }
};

TEST_P(CrowdedResend, EndsThoughTheLiveDataGrowsAndTakesLittleMoreOfTheLink) {
  resend_at_the_least_rate();
  link_.plant.bytes_per_s *= GetParam();
  const Duration began = link_.scheduler.now();
  link_.scheduler.run_for(1s);
  for (uint64_t before = link_.diode.stats().bytes_in;;) {
    link_.scheduler.run_for(5s);
    if (has_ended()) break;
    const uint64_t bytes = link_.diode.stats().bytes_in - before;
    before += bytes;
    ASSERT_LT(bytes / 5, 2.5 * link_.plant.bytes_per_s);
    ASSERT_LT(link_.scheduler.now() - began, 3min);
  }
  EXPECT_LT(link_.time_to_current(10s), 10s);
}

TEST_P(CrowdedResend, EndsThoughTheLiveDataComesInBursts) {
  resend_at_the_least_rate();
  for (int burst = 0; burst < 5 && !has_ended(); ++burst) {
    link_.plant.bytes_per_s = kLiveBytesPerS * (4 * GetParam() - 3);
    link_.scheduler.run_for(10s);
    link_.plant.bytes_per_s = kLiveBytesPerS;
    link_.scheduler.run_for(30s);
  }
  EXPECT_TRUE(has_ended());
  EXPECT_LT(link_.time_to_current(10s), 10s);
}

INSTANTIATE_TEST_SUITE_P(ByThisMultiple, CrowdedResend, testing::Values(1.2, 1.4, 1.5, 1.6, 2, 5));

TEST_F(LimitedResend, AFileThatIsLostMeanwhileNeedsNoSecondCode) {
  ASSERT_TRUE(link_.plant.sender->resend(code_of_all_gaps(link_), 0.8).ok());
  for (int loss = 0; loss < 3; ++loss) {
    link_.scheduler.run_for(20s);
    link_.suffer(DiodeMode::blackhole, 200ms);
  }
  EXPECT_LT(link_.time_to_current(10min), 10min);
}

TEST_F(LimitedResend, EndsThoughTheLiveDataOutgrowsItsLimit) {
  ASSERT_TRUE(link_.plant.sender->resend(code_of_all_gaps(link_), 2).ok());
  link_.plant.bytes_per_s *= 20;
  const auto has_ended = [&] { return !link_.plant.sender->stats().resend_mbit; };
  link_.scheduler.run_for(1s);
  EXPECT_TRUE(link_.scheduler.run_until(has_ended, 1min));
  EXPECT_LT(link_.time_to_current(2min), 2min);
}

TEST_F(LimitedResend, HoldsTheLinkThroughABackFill) {
  constexpr double kMbit = 2;
  ASSERT_TRUE(link_.plant.sender->resend(code_of_all_gaps(link_), kMbit).ok());
  link_.scheduler.run_for(1s);
  const uint64_t before = link_.diode.stats().bytes_in;
  link_.plant.bytes_per_s *= 20;
  link_.scheduler.run_for(5s);
  link_.plant.bytes_per_s /= 20;
  link_.scheduler.run_for(15s);
  EXPECT_LT((link_.diode.stats().bytes_in - before) * 8e-6 / 20, 1.05 * kMbit);
  EXPECT_LT(link_.time_to_current(10min), 3min);
}

}  // namespace
}  // namespace weir::test_link

// Lost files and blind outages heal as the sender states.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

#include "link/format/resend_code.h"
#include "link/plan/plan.h"
#include "link/send/export.h"
#include "link/send/test_sender.h"

namespace weir::test_link {
namespace {

TEST(Sender, LiveSpansArriveWithTheirTickDespiteBursts) {
  Link link(1, Budget{.loss = 0.002}, 3000);
  link.plant.start_sender();
  const std::vector<Duration> lags = link.sample_lag(20min);
  EXPECT_GT(link.diode.stats().files_lost, 0);
  EXPECT_LT(percentile(lags, 0.99), 100ms);
  EXPECT_NEAR(link.diode.stats().files_in, 50'000 / 3.0, 3);
}

TEST(Sender, FilesStayEvenThroughSlowReadsAndRefusedUploads) {
  Link link(22, Budget{.outage = 20min, .catch_up = 25s, .link_mbit = 20}, 8000);
  link.plant.build_history(22min);
  link.plant.slow_lanes(4ms);
  link.plant.start_sender();
  link.scheduler.run_for(30s);
  std::vector<double> sizes;
  link.plant.outbox->on_put = [&](const std::string& file) { sizes.push_back(file.size()); };
  const auto mean = [&] { return std::reduce(sizes.begin(), sizes.end()) / sizes.size(); };
  link.scheduler.run_for(30s);
  const double usual = mean();
  EXPECT_LT(std::ranges::max(sizes), 1.3 * usual);

  sizes.clear();
  for (int hiccup = 0; hiccup < 6; ++hiccup) {
    link.plant.outbox->error = refused("busy");
    link.scheduler.run_for(100ms);
    link.plant.outbox->error = ok();
    link.scheduler.run_for(4900ms);
  }
  EXPECT_LT(std::ranges::max(sizes), 1.5 * usual);
  EXPECT_NEAR(mean() * sizes.size(), usual * (30s / link.plant.options.budget.tick()), 5 * usual);
}

TEST(Sender, BlindOutageHealsWithinTheCatchUpTime) {
  Link link(2, kSmall, kSmallBytesPerS);
  link.plant.build_history(kSmall.outage - 1min);
  link.plant.start_sender();
  link.suffer(DiodeMode::blackhole, 1min);
  EXPECT_LT(link.time_to_current(5min), kSmall.catch_up);
  EXPECT_GT(link.office.stats().rebuilt_shards, 0);
  EXPECT_EQ(link.office.newest.budget.catch_up, kSmall.catch_up);
}

TEST(Sender, ALinkThatFailsOnceATurnAfterTheLongestOutageLosesNoSpan) {
  Link link(2, kSmall, kSmallBytesPerS);
  link.share_history(5min);
  link.plant.build_history(kSmall.outage);
  link.plant.start_sender();
  const Duration turn = Plan(kSmall).turn;
  for (int turns = 0; turns < 12; ++turns) {
    link.suffer(DiodeMode::blackhole, turn / 4);
    link.scheduler.run_for(turn - turn / 4);
  }
  EXPECT_LT(link.time_to_current(5min), 2 * kSmall.catch_up);
}

TEST(Sender, FailoversInAnOutageAndItsCatchUpCostLittle) {
  Link link(3, kSmall, kSmallBytesPerS);
  link.plant.build_history(kSmall.outage - 2min);
  for (int i = 0; i < 2; ++i) {
    link.plant.start_sender();
    link.suffer(DiodeMode::blackhole, 1min);
  }
  link.scheduler.run_for(20s);
  link.plant.start_sender();
  EXPECT_LT(20s + link.time_to_current(5min), kSmall.catch_up);
}

TEST(Sender, AShortOutageHealsInAFractionOfTheTurnAndAsStated) {
  Link link(24, Budget{.outage = 2h, .catch_up = 150s, .link_mbit = 4}, 1400);
  link.share_history(130min);
  link.plant.start_sender();
  link.scheduler.run_for(1min);
  link.suffer(DiodeMode::blackhole, 5min);
  const Duration took = link.time_to_current(5min);
  EXPECT_LE(took, link.office.newest.budget.catch_up_after(5min));
  EXPECT_LE(link.office.newest.budget.catch_up_after(5min), 35s);
}

TEST(Sender, RepeatsThatASlowDiskHoldsBackShowInTheStatedCatchUp) {
  for (const Duration delay_max : {2s, 8s}) {
    Link link(25, kSmall, kSmallBytesPerS);
    link.share_history(25min);
    link.plant.slow_lanes(delay_max);
    link.plant.start_sender();
    link.scheduler.run_for(3min);
    if (link.office.newest.budget.catch_up > 2 * kSmall.catch_up) continue;
    // Otherwise the budget's longest outage must really heal in the stated time.
    EXPECT_EQ(delay_max, 2s);
    link.suffer(DiodeMode::blackhole, kSmall.outage);
    const Position sealed = link.plant.store->sealed().position;
    link.scheduler.run_for(link.plant.sender->stats().budget.catch_up);
    EXPECT_GE(link.office.store->applied().position, sealed);
  }
}

TEST(Sender, AnOutageHealsAsStatedThoughEachReadTakesUpToTwoSeconds) {
  Link link(25, kSmall, kSmallBytesPerS);
  link.share_history(5min);
  link.plant.build_history(kSmall.outage - 3min);
  link.plant.slow_lanes(2s);
  link.plant.start_sender();
  link.suffer(DiodeMode::blackhole, 3min);
  const Position sealed = link.plant.store->sealed().position;
  link.scheduler.run_for(link.plant.sender->stats().budget.catch_up * 12 / 10);
  EXPECT_GE(link.office.store->applied().position, sealed);
}

TEST(Sender, EachStatedCatchUpIsWithinAFifthOfTheTruthAlsoOnAFollower) {
  for (const bool fastest : {false, true}) {
    Link link(28,
              {.outage = 2h,
               .catch_up = 150s,
               .link_mbit = 1,
               .files_per_hour = 7200,
               .fastest = fastest},
              1000);
    link.faults.drop = 0;
    link.share_history(130min);
    link.plant.start_sender();
    link.scheduler.run_for(3min);
    for (const Duration outage : {15min, 45min, 120min}) {
      const double stated_s = to_seconds(link.office.newest.budget.catch_up_after(outage));
      link.suffer(DiodeMode::blackhole, outage);
      const double took_s = to_seconds(link.time_to_current(10min));
      EXPECT_NEAR(stated_s, took_s, 0.2 * took_s) << fastest << " " << format_duration(outage);
    }
    const double leaders_s = to_seconds(link.plant.sender->stats().budget.stated_catch_up());
    EXPECT_NEAR(leaders_s, to_seconds(link.office.newest.budget.catch_up_after(2h)), 2);
    link.plant.sender->follow();
    EXPECT_NEAR(to_seconds(link.plant.sender->stats().budget.stated_catch_up()), leaders_s, 2);
  }
}

TEST(Sender, OneFileASecondHealsAShortOutageInAboutAMinute) {
  Link link(21, Budget{.link_mbit = 4, .files_per_hour = 3600}, 1500);
  link.share_history(1h);
  link.plant.start_sender();
  link.scheduler.run_for(10min);
  link.suffer(DiodeMode::blackhole, 2min);
  EXPECT_LT(link.time_to_current(20min, 2s), 75s);
}

TEST(Sender, TinyBudgetHealsAgainAndAgainAtTenPercentLoss) {
  Link link(4, kTiny, 20'000);
  link.plant.start_sender();
  link.scheduler.run_for(10s);
  std::vector<Duration> healed;
  for (int outage = 0; outage < 20; ++outage) {
    link.suffer(DiodeMode::blackhole, kTiny.outage);
    healed.push_back(link.time_to_current(30s, 500ms));
    link.scheduler.run_for(3s);
  }
  std::ranges::sort(healed);
  EXPECT_LE(percentile(healed, 0.95), kTiny.catch_up);
  EXPECT_LT(healed.back(), 30s);
}

Duration age_of_the_oldest_repeat(int outages) {
  Budget budget = kTiny;
  budget.outages = outages;
  Link link(5, budget, 20'000);
  Duration oldest{};
  link.plant.outbox->on_put = [&](const std::string& file) {
    const Manifest manifest = manifest_of(file);
    for (const PacketLabel& packet : manifest.packets) {
      for (const SpanId& span : spans_in(packet)) {
        const Duration first_row = *link.plant.written_after(span.range.after);
        oldest = std::max(oldest, link.scheduler.now() - first_row);
      }
    }
  };
  link.plant.start_sender();
  link.scheduler.run_for(outages * 30s);
  return oldest;
}

TEST(Sender, NothingOlderThanTheOutagePlusThreeCatchUpsIsSentAgain) {
  const Duration oldest = age_of_the_oldest_repeat(1);
  EXPECT_LE(oldest, kTiny.outage + 3 * kTiny.catch_up);
  EXPECT_GE(oldest, kTiny.outage + 2 * kTiny.catch_up);
}

TEST(Sender, TheTailHasTheOutagesOfTheBudgetAndAtMostTwoMore) {
  const Duration oldest = age_of_the_oldest_repeat(3);
  EXPECT_LE(oldest, 5 * kTiny.outage + 3 * kTiny.catch_up);
  EXPECT_GE(oldest, 3 * (kTiny.outage + kTiny.catch_up));
}

TEST(Sender, IdlePlantSendsBareHeartbeatsAndStopsNoting) {
  Link link(6, kTinyWithoutATail, 20'000);
  link.plant.start_sender();
  link.scheduler.run_for(3s);
  link.plant.bytes_per_s = 0;
  link.scheduler.run_for(15s);
  const uint64_t notes = link.plant.notes;
  const uint64_t counter = link.office.newest.counter;
  link.scheduler.run_for(15s);
  EXPECT_EQ(link.plant.notes, notes);
  EXPECT_GT(link.office.newest.counter, counter + 100);
  EXPECT_TRUE(link.office.newest.packets.empty());
  EXPECT_EQ(link.office.store->applied(), link.plant.store->applied());
}

TEST(Sender, AnIdlePlantsTailEndsToo) {
  Link link(6, {.outage = 5s, .catch_up = 2s}, 20'000);
  link.plant.start_sender();
  link.scheduler.run_for(3s);
  link.plant.bytes_per_s = 0;
  link.scheduler.run_for(15s);
  const uint64_t notes = link.plant.notes;
  link.scheduler.run_for(15s);
  link.plant.outbox->on_put = [](const std::string& file) {
    EXPECT_TRUE(manifest_of(file).packets.empty());
  };
  link.scheduler.run_for(15s);
  EXPECT_EQ(link.plant.notes, notes + 1);  // that the tail has ended
}

TEST(Sender, GapBeyondTheBudgetIsSentOnlyWhenItsCodeIsGiven) {
  Link link(7, kTinyWithoutATail, 20'000);
  link.plant.start_sender();
  link.scheduler.run_for(5s);
  link.suffer(DiodeMode::blackhole, 30s);
  ASSERT_EQ(link.time_to_current(20s), 20s);
  const Gap first = link.office.store->gaps().at(0);
  const Range gap{first.after.position, first.last.position};
  EXPECT_FALSE(link.office.newest.still_sends(gap));

  EXPECT_TRUE(absl::IsInvalidArgument(
      link.plant.sender->resend(resend_code("s02", kLineage, gap)).status()));
  ASSERT_TRUE(link.plant.sender->resend(resend_code(kSource, kLineage, gap)).ok());
  link.plant.start_sender();  // the request outlives the node that took it
  link.scheduler.run_for(1s);
  EXPECT_TRUE(link.office.newest.still_sends(gap));
  EXPECT_LT(link.time_to_current(20s), 10s);
  link.scheduler.run_for(10s);
  EXPECT_TRUE(link.plant.sender->stats().resending.empty());
}

TEST(Sender, ExportCarriesAGapOnADisk) {
  Link link(8, kTiny, 1e6);
  link.plant.build_history(20s);
  link.scheduler.run_for(1s);
  const Range all{{}, link.plant.store->applied().position};
  const Result<Export> made = Export::prepare(*link.plant.store, link.plant.options.keys,
                                              resend_code(kSource, kLineage, all));
  std::string disk;
  ASSERT_TRUE(made->write([&](std::string_view piece) { return disk += piece, ok(); }).ok());
  int files = 0;
  for (std::string_view rest = disk; !rest.empty(); ++files) {
    const uint64_t size = read_head_unverified(rest).file_bytes;
    link.office.take(rest.substr(0, size));
    rest.remove_prefix(size);
  }
  link.scheduler.run_for(2s);
  EXPECT_EQ(files, 2);
  EXPECT_EQ(link.office.newest.standing, Standing::exported);
  EXPECT_EQ(link.office.store->applied(), link.plant.store->applied());
}

}  // namespace
}  // namespace weir::test_link

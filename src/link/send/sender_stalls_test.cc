// The sender beside a diode that stalls, is slow or refuses files, and beside a plant in trouble.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "link/plan/plan.h"
#include "link/send/test_sender.h"

namespace weir::test_link {
namespace {

using testing::Contains;
using testing::Field;

TEST(Sender, StallFarBeyondTheBudgetKeepsTheOutboxSmallAndLosesNothing) {
  Link link(9, kTiny, 20'000);
  link.plant.start_sender();
  link.scheduler.run_for(10s);
  link.suffer(DiodeMode::stall, 40s);
  EXPECT_LT(link.plant.outbox->files.size(), 10);
  EXPECT_THAT(link.plant.sender->alarms(), Contains(Field(&Alarm::code, "outbox_stalled")));
  link.plant.start_sender();
  link.suffer(DiodeMode::stall, 40s);
  EXPECT_LT(link.plant.outbox->files.size(), 20);
  EXPECT_LT(link.time_to_current(30s), 3s);
  EXPECT_TRUE(link.plant.sender->alarms().empty());
}

TEST(Sender, StallInsideABlackholeDoesNotCountAgainstTheBudget) {
  Link link(10, kTiny, 20'000);
  link.plant.start_sender();
  link.scheduler.run_for(10s);
  link.suffer(DiodeMode::blackhole, 2s);
  link.suffer(DiodeMode::stall, 60s);
  link.suffer(DiodeMode::blackhole, 2s);
  EXPECT_LT(link.time_to_current(30s), 4s);
}

TEST(Sender, BacklogLeavesAtTheFullLinkRate) {
  constexpr Budget kBudget{.link_mbit = 8};
  Link link(11, kBudget, 3000);
  link.plant.write_unsent(8h);
  link.plant.start_sender();
  const double at_link_rate_s =
      link.plant.sender->stats().unsent_bytes / kBudget.link_bytes_per_s();
  EXPECT_GT(at_link_rate_s, 80);
  EXPECT_LT(to_seconds(link.time_to_current(20min)), 1.25 * at_link_rate_s);
}

TEST(Sender, SpansSealedDuringABacklogReplaceTheirLiveOnesBeforeItEnds) {
  Link link(22, Budget{.link_mbit = 2}, 1500);
  link.plant.write_unsent(8h);
  link.plant.start_sender();
  link.scheduler.run_for(170s);
  ASSERT_GT(link.plant.sender->stats().unsent_bytes, 0);
  const Holdings office = link.office.store->holdings();
  ASSERT_FALSE(office.held_files.empty());
  EXPECT_EQ(office.held_files.back().last, link.plant.store->sealed().position);
}

TEST(Sender, NoSpanOfABacklogCountsAsSentWhileItFlies) {
  Link link(23, Budget{.link_mbit = 2}, 1500);
  link.faults.drop = 0;
  link.plant.write_unsent(8h);
  link.plant.start_sender();
  for (int step = 0; step < 600; ++step) {
    const Position sent = link.plant.sender->stats().sent;
    link.scheduler.run_for(250ms);
    ASSERT_GE(link.plant.sender->stats().sent, sent);
    ASSERT_GE(link.office.store->applied().position, sent);
  }
}

TEST(Sender, SlowerLinkThanConfiguredKeepsLiveLagAndSaysThatCatchUpStretches) {
  Link link(12, Budget{.outage = 20min, .catch_up = 50s, .link_mbit = 8}, 4000);
  link.share_history(25min);
  link.faults.mbit = 0.8;
  link.plant.start_sender();
  link.scheduler.run_for(2min);
  EXPECT_LT(percentile(link.sample_lag(2min), 0.99), 250ms);
  EXPECT_GT(link.office.newest.budget.catch_up, 100s);
  EXPECT_THAT(link.office.newest.health.alarms,
              Contains(Field(&Alarm::code, "catch_up_stretched")));

  link.suffer(DiodeMode::blackhole, 2min);
  EXPECT_LT(link.time_to_current(20min), link.office.newest.budget.catch_up);

  const double stated_s = to_seconds(link.office.newest.budget.stated_catch_up());
  link.suffer(DiodeMode::blackhole, 20min);
  const double took_s = to_seconds(link.time_to_current(20min));
  EXPECT_NEAR(stated_s, took_s, 0.2 * took_s);
}

// The parameter is how many times the usual data the storm brings. Up to 10, the repeats still fit.
class Storm : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Times, Storm, testing::Values(10, 15));

TEST_P(Storm, SlowsTheRepeatsOnlyAsStatedAndNeitherLiveDataNorTheWindow) {
  Budget half = kSmall;
  half.link_share = 0.5;
  Link link(13, half, kSmallBytesPerS);
  link.share_history(25min);
  link.plant.start_sender();
  link.plant.bytes_per_s *= GetParam();
  link.scheduler.run_for(2min);
  const uint64_t bytes = link.diode.stats().bytes_in;
  EXPECT_LT(percentile(link.sample_lag(2min), 0.99), 250ms);
  EXPECT_LT((link.diode.stats().bytes_in - bytes) / 120.0, 0.55 * kSmall.link_bytes_per_s());
  EXPECT_EQ(link.office.newest.budget.catch_up > kSmall.catch_up, GetParam() > 10);
  const SpanPtr oldest = link.plant.store->spans_after(link.office.newest.sending_after, 1).at(0);
  EXPECT_GT(link.scheduler.now() - oldest->header().last.log_time,
            kSmall.outage + 2 * kSmall.catch_up);

  link.suffer(DiodeMode::blackhole, 4min);
  link.plant.bytes_per_s = kSmallBytesPerS;
  link.suffer(DiodeMode::blackhole, kSmall.outage - 4min);
  const Duration stated = link.plant.sender->stats().budget.catch_up;
  EXPECT_LT(link.time_to_current(stated), stated);
}

TEST(Sender, AFailoverOnASlowLinkDoesNotShortenTheWindow) {
  Link link(26, Budget{.outage = 20min, .catch_up = 50s, .link_mbit = 1, .link_share = 0.15}, 1500);
  link.share_history(20min);
  link.plant.start_sender();
  link.scheduler.run_for(10min);
  const auto window = [&] {
    const Position after = link.plant.sender->stats().sending_after;
    return link.scheduler.now() -
           link.plant.store->spans_after(after, 1)[0]->header().last.log_time;
  };
  const Duration before = window();
  ASSERT_GT(before, 25min);
  link.plant.start_sender();
  link.scheduler.run_for(2s);
  EXPECT_GT(window(), before - 20s);
}

TEST(Sender, LearnsThatTheDiodePollsEveryTenSeconds) {
  Link link(14, kSmall, kSmallBytesPerS);
  link.share_history(25min);
  link.faults.scan_s = 10;
  link.faults.mbit = 0;
  link.plant.start_sender();
  link.scheduler.run_for(1min);
  EXPECT_LT(percentile(link.sample_lag(2min), 0.99), 11s);
  EXPECT_NEAR(to_seconds(link.office.newest.budget.pick_up), 10, 0.5);
  link.suffer(DiodeMode::blackhole, 3min);
  EXPECT_LT(link.time_to_current(5min, 11s), kSmall.catch_up + 10s);
}

TEST(Sender, DiodeWithFewerFilesThanConfiguredStillHeals) {
  Link link(15, Budget{.outage = 20min, .catch_up = 50s}, 20'000);
  link.faults.files_per_s = 1;
  link.plant.start_sender();
  link.scheduler.run_for(1min);
  link.suffer(DiodeMode::blackhole, 2min);
  EXPECT_LT(link.time_to_current(10min, 10s), 2min);
}

TEST(Sender, RemovesItsOwnFilesForADiodeThatNeverDeletes) {
  Link link(16, kTiny, 20'000);
  link.faults.never_delete = true;
  link.plant.options.remove_after = 3s;
  link.plant.start_sender();
  link.scheduler.run_for(20s);
  link.suffer(DiodeMode::blackhole, 4s);
  EXPECT_LT(link.time_to_current(30s), 3s);
  EXPECT_LT(link.plant.outbox->files.size(), 45);
}

TEST(Sender, SpansAndFilesKeepToTheFileSizeLimit) {
  Link link(17, Budget{.outage = 20s, .catch_up = 10s, .file_bytes_max = 256'000}, 5000);
  size_t largest = 0;
  link.plant.outbox->on_put = [&](const std::string& file) {
    largest = std::max(largest, file.size());
  };
  link.plant.start_sender();
  link.scheduler.run_for(5s);
  link.plant.bytes_per_s = 40e6;  // one tick of back-fill
  link.scheduler.run_for(kTiny.tick());
  link.plant.bytes_per_s = 5000;
  link.scheduler.run_for(2s);
  EXPECT_LT(link.lag(), 250ms);
  EXPECT_GT(largest, 180'000);
  EXPECT_LE(largest, 256'000);
}

TEST(Sender, UnwritableOutboxAsksForAHandOverButABusyDiodeDoesNot) {
  Link link(18, kTiny, 20'000);
  link.plant.start_sender();
  link.scheduler.run_for(2s);
  link.plant.outbox->error = refused("busy");
  link.scheduler.run_for(20s);
  EXPECT_EQ(link.plant.hand_overs, 0);
  EXPECT_TRUE(link.plant.sender->outbox_writable());

  link.plant.outbox->error = io_error("read-only file system");
  link.scheduler.run_for(5s);
  EXPECT_GT(link.plant.hand_overs, 0);
  EXPECT_FALSE(link.plant.sender->outbox_writable());
  EXPECT_THAT(link.plant.sender->alarms(), Contains(Field(&Alarm::code, "outbox_unwritable")));

  link.plant.outbox->error = ok();
  EXPECT_LT(link.time_to_current(30s), 3s);
}

// A leader that has dropped files hands over only to a node that says so.
TEST(Sender, AFormerLeadersOutboxCountsAsWritableAsSoonAsALongFaultEnds) {
  Link link(18, kTiny, 20'000);
  link.plant.start_sender();
  link.scheduler.run_for(2s);
  link.plant.outbox->error = io_error("not mounted");
  link.scheduler.run_for(3s);
  link.plant.sender->follow();
  link.scheduler.run_for(1min);
  EXPECT_FALSE(link.plant.sender->outbox_writable());
  link.plant.outbox->error = ok();
  link.scheduler.run_for(3s);
  EXPECT_TRUE(link.plant.sender->outbox_writable());
}

TEST(Sender, AFormerLeaderThatHasFilledAnUnlistedOutboxIsNoReliefUntilItCanList) {
  Link link(18, kTiny, 20'000);
  link.plant.options.outbox_bytes_max = 1'000'000;
  link.plant.start_sender();
  link.scheduler.run_for(2s);
  link.plant.outbox->listing_error = unavailable("permission denied");
  link.scheduler.run_for(2min);
  EXPECT_GT(link.plant.hand_overs, 0);
  link.plant.sender->follow();
  link.scheduler.run_for(2min);
  EXPECT_FALSE(link.plant.sender->outbox_writable());
  link.plant.outbox->listing_error = ok();
  link.scheduler.run_for(3s);
  EXPECT_TRUE(link.plant.sender->outbox_writable());
}

TEST(Sender, LeaderThatCannotCommitVouchesForNoLaterMoment) {
  Link link(20, kTiny, 20'000);
  link.plant.start_sender();
  link.scheduler.run_for(2s);
  link.plant.commits = false;
  const Duration stuck_at = link.scheduler.now();
  const uint64_t counter = link.office.newest.counter;
  link.scheduler.run_for(10s);
  EXPECT_GT(link.office.newest.counter, counter + 100);
  EXPECT_LE(link.office.newest.log_time, stuck_at);
}

TEST(Sender, TheLeadOfAFilesTimeIsFromWhenThatWasRead) {
  Link link(20, kTiny, 20'000);
  link.plant.start_sender();
  link.plant.step_clock(90s);
  link.plant.stamp_lead = 90s;
  link.scheduler.run_for(2s);
  link.plant.commits = false;
  link.scheduler.run_for(1s);
  link.plant.step_clock(-90s);
  link.plant.stamp_lead = 0s;
  link.scheduler.run_for(1s);
  EXPECT_EQ(link.office.newest.health.stamp_lead, 90s);
}

TEST(Sender, NodeWithoutAQuorumSendsOnlyItsHealth) {
  Link link(19, kTiny, 20'000);
  link.plant.start_sender();
  link.scheduler.run_for(2s);
  link.plant.sender->follow();
  link.scheduler.run_for(1s);
  const uint64_t files = link.diode.stats().files_in;
  link.scheduler.run_for(3s);
  EXPECT_EQ(link.diode.stats().files_in, files);

  link.plant.quorum = false;
  link.scheduler.run_for(10s);
  EXPECT_EQ(link.office.newest.standing, Standing::no_quorum);
  EXPECT_EQ(link.office.newest.health.node, "plant");
  EXPECT_TRUE(link.office.newest.packets.empty());
}

}  // namespace
}  // namespace weir::test_link

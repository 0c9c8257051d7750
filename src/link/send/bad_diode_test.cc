// The real sender and receiver, through diodes that are not as configured.
#include <gtest/gtest.h>

#include "link/format/resend_code.h"
#include "link/test_link.h"

namespace weir::test_link {
namespace {

// A hundredth of a gigabit link, whose plant makes 0.5% of that.
constexpr Budget kBudget{.outage = 20s, .catch_up = 10s, .link_mbit = 10};
constexpr double kLiveBytesPerS = 6000;

// Asks for what is missing until nothing is, and returns how often.
int resends_to_heal(Link& link, std::optional<double> mbit = {}) {
  link.plant.build_history(10min);
  link.plant.start_sender();
  link.scheduler.run_for(1min);
  int resends = 0;
  for (; link.lag() > 1min && resends < 10; ++resends) {
    const std::vector<Gap> gaps = link.office.store->gaps();
    const Range missing{gaps.front().after.position, gaps.back().last.position};
    EXPECT_TRUE(link.plant.sender->resend(resend_code(kSource, kLineage, missing), mbit).ok());
    while (!link.plant.sender->stats().resending.empty()) link.scheduler.run_for(1s);
    link.scheduler.run_for(20s);
  }
  return resends;
}

TEST(BadDiode, RepeatedResendsGetThroughOneThatDropsTheExcess) {
  Link link(1, kBudget, kLiveBytesPerS);
  link.faults = {.mbit = 1, .buffer_mb = 0.16};
  const int resends = resends_to_heal(link);
  EXPECT_GT(resends, 1);
  EXPECT_LE(resends, 3);
  link.scheduler.run_for(2min);
  EXPECT_GT(link.office.newest.budget.link_bytes_per_s, 0.9 * kBudget.link_bytes_per_s());
}

TEST(BadDiode, RepeatedResendsGetThroughOneThatDropsLargeFiles) {
  Link link(2, kBudget, kLiveBytesPerS);
  link.faults = {.file_mb = 0.015};
  const int resends = resends_to_heal(link);
  EXPECT_GT(resends, 1);
  EXPECT_LE(resends, 4);
}

TEST(BadDiode, OneResendAtTheRateThatTheOperatorGivesIsEnough) {
  Link link(3, kBudget, kLiveBytesPerS);
  link.faults = {.mbit = 1, .buffer_mb = 0.16};
  EXPECT_EQ(resends_to_heal(link, 0.8), 1);
}

TEST(BadDiode, ResendsOfRangesThatOverlapShareTheirPasses) {
  Link link(10, kBudget, kLiveBytesPerS);
  link.plant.build_history(2min);
  link.plant.start_sender();
  for (uint64_t after = 0; after < 40; after += 2) {
    const Range range{{after}, {after + 10}};
    ASSERT_EQ(link.plant.sender->resend(resend_code(kSource, kLineage, range)).status(), ok());
  }
  EXPECT_LE(link.plant.sender->stats().resending.size(), 3);
}

TEST(BadDiode, ANewResendGoesBeforeTheSecondPassOfAnother) {
  Link link(10, kBudget, kLiveBytesPerS);
  link.plant.build_history(2min);
  link.plant.start_sender();
  const Range first{{0}, {2}};
  const Range second{{4}, {6}};
  for (const Range& range : {first, second}) {
    ASSERT_EQ(link.plant.sender->resend(resend_code(kSource, kLineage, range)).status(), ok());
  }
  EXPECT_EQ(link.plant.sender->stats().resending, (std::vector{first, second, first, second}));
}

TEST(BadDiode, ARateThatLeavesAResendNoRoomIsRefused) {
  Link link(4, kBudget, kLiveBytesPerS);
  link.plant.start_sender();
  link.scheduler.run_for(30s);
  const std::string code = resend_code(kSource, kLineage, {{}, {2}});
  EXPECT_TRUE(absl::IsInvalidArgument(link.plant.sender->resend(code, 0.05).status()));
  EXPECT_TRUE(link.plant.sender->stats().resending.empty());
}

TEST(BadDiode, AFormerLeaderRemovesWhatItLeftForOneThatNeverDeletes) {
  Link link(6, kBudget, kLiveBytesPerS);
  link.faults.never_delete = true;
  link.plant.options.remove_after = 5s;
  link.plant.start_sender();
  link.scheduler.run_for(10s);
  link.plant.sender->follow();
  link.scheduler.run_for(10s);
  EXPECT_EQ(link.plant.outbox->files.size(), 0);
}

TEST(BadDiode, FilesThatWaitToBeRemovedLeaveRoomForLiveData) {
  for (const uint64_t outbox_bytes_max : {8'000'000, 40'000'000}) {
    Link link(6, Budget{.outage = 10min, .catch_up = 20s}, 50'000);
    link.share_history(10min);
    link.faults.drop = 0;
    link.faults.never_delete = true;
    link.plant.options.remove_after = 30s;
    link.plant.options.outbox_bytes_max = outbox_bytes_max;
    link.plant.start_sender();
    EXPECT_LT(link.sample_lag(70s).back(), 1s) << outbox_bytes_max;
    EXPECT_EQ(link.office.newest.health.alarms.size(), 1) << outbox_bytes_max;
  }
}

TEST(BadDiode, OneThatDeletesIsNotSlowedByALongWaitForRemoval) {
  Link link(6, Budget{.outage = 10min, .catch_up = 20s}, 1'000'000);
  link.faults.drop = 0;
  link.plant.options.remove_after = 1h;
  link.plant.start_sender();
  EXPECT_LT(link.sample_lag(10s).back(), 1s);
}

TEST(BadDiode, OneThatPollsEveryFewSecondsOnASmallLinkCarriesRepeatsToo) {
  for (const double scan_s : {2.3, 3.3}) {
    const Budget budget{
        .burst = 1, .outage = 2min, .catch_up = 16s, .link_mbit = 2.9, .files_per_hour = 18'000};
    Link link(1, budget, 60'000);
    link.faults.scan_s = scan_s;
    link.share_history(200s);
    link.plant.start_sender();
    link.scheduler.run_for(1min);
    EXPECT_GT(link.office.newest.budget.link_bytes_per_s, 4 * 60'000) << scan_s;
    link.suffer(DiodeMode::blackhole, 15s);
    EXPECT_LT(link.time_to_current(2min, 5s), 2min) << scan_s;
  }
}

TEST(BadDiode, OneThatTakesAFileASecondOnASmallLinkGetsLargerOnes) {
  const Budget budget{
      .burst = 1, .outage = 2min, .catch_up = 16s, .link_mbit = 2.9, .files_per_hour = 18'000};
  Link link(1, budget, 60'000);
  link.faults.drop = 0;
  link.faults.files_per_s = 1;
  link.plant.start_sender();
  EXPECT_LT(link.sample_lag(1min).back(), 10s);
}

TEST(BadDiode, AnOutboxThatIsEmptiedByHandIsNoSignOfADiodeThatDeletes) {
  Link link(6, Budget{.outage = 10min, .catch_up = 20s}, 50'000);
  link.share_history(10min);
  link.faults.drop = 0;
  link.faults.never_delete = true;
  link.plant.options.remove_after = 60s;
  link.plant.options.outbox_bytes_max = 80'000'000;
  link.plant.start_sender();
  link.scheduler.run_for(10s);
  link.plant.outbox->files.clear();
  EXPECT_LT(link.sample_lag(70s).back(), 1s);
}

TEST(BadDiode, OneThatStartsLateAndTakesOnlyNewFilesIsNoticed) {
  Link link(6, kBudget, kLiveBytesPerS);
  link.faults.mode = DiodeMode::stall;
  link.plant.start_sender();
  link.scheduler.run_for(1min);
  auto& files = link.plant.outbox->files;
  const size_t old_files = files.size();
  for (int look = 0; look < 2000; ++look) {
    link.scheduler.run_for(20ms);
    files.resize(old_files);
  }
  EXPECT_FALSE(link.plant.sender->stats().stalled);
}

TEST(BadDiode, FilesDoNotAgeWhileItsServerIsDown) {
  Link link(6, kBudget, kLiveBytesPerS);
  link.faults.mode = DiodeMode::stall;
  link.plant.options.remove_after = 5s;
  link.plant.start_sender();
  link.scheduler.run_for(2s);
  MemoryOutbox& outbox = *link.plant.outbox;
  const std::string first = outbox.files.front().first;
  outbox.error = outbox.listing_error = unavailable("the server is down");
  link.scheduler.run_for(1min);
  outbox.error = outbox.listing_error = ok();
  link.scheduler.run_for(2s);
  EXPECT_EQ(outbox.files.front().first, first);
  link.scheduler.run_for(2s);
  EXPECT_NE(outbox.files.front().first, first);
}

TEST(BadDiode, AnOutboxThatCannotBeListedIsNamedAndNotOverfilled) {
  Link link(6, kBudget, kLiveBytesPerS);
  link.plant.options.outbox_bytes_max = 1'000'000;
  link.plant.start_sender();
  link.scheduler.run_for(5s);
  MemoryOutbox& outbox = *link.plant.outbox;
  outbox.listing_error = unavailable("permission denied");
  link.suffer(DiodeMode::stall, 5s);
  ASSERT_EQ(link.plant.sender->alarms().size(), 1);
  EXPECT_EQ(link.plant.sender->alarms()[0].message, "cannot list the outbox: permission denied");
  link.suffer(DiodeMode::stall, 2min);
  uint64_t bytes = 0;
  for (const auto& [name, file] : outbox.files) bytes += file.size();
  EXPECT_LE(bytes, link.plant.options.outbox_bytes_max);

  outbox.listing_error = ok();
  EXPECT_LT(link.time_to_current(20s), 20s);
  EXPECT_TRUE(link.plant.sender->alarms().empty());
}

// The slowest of these looks like a diode that polls.
TEST(BadDiode, SoonAfterASlowSpellLostFilesAreMendedAtOnceAgain) {
  for (const double slow_mbit : {0.55, 1.0, 1.5}) {
    Link link(1, Budget{.link_mbit = 10}, 60'000);
    link.faults.drop = 0;
    link.plant.start_sender();
    link.scheduler.run_for(55s);
    link.faults.mbit = slow_mbit;
    link.scheduler.run_for(40s);
    link.faults.mbit = 10;
    link.scheduler.run_for(15s);
    link.suffer(DiodeMode::blackhole, 400ms);
    EXPECT_LT(link.sample_lag(10s).back(), 3s) << slow_mbit;
  }
}

// How long the last file of the burst takes to be mended.
Duration mend_a_burst_after_a_slow_spell(uint64_t seed, Duration spell) {
  Link link(seed, Budget{.catch_up = 20s, .link_mbit = 1.3, .files_per_hour = 18'000}, 300);
  link.faults.drop = 0;
  link.share_history(1h);
  link.plant.start_sender();
  link.faults.files_per_s = 3;
  link.scheduler.run_for(spell);
  link.faults.files_per_s = 0;
  link.scheduler.run_for(1s);
  link.plant.bytes_per_s = 150'000;
  link.scheduler.run_for(400ms);
  link.suffer(DiodeMode::blackhole, 200ms);
  link.plant.bytes_per_s = 300;
  link.scheduler.run_for(1s);
  return link.time_to_current(1min);
}

TEST(BadDiode, ABurstJustAfterASlowSpellHoldsNoRepeatsBack) {
  for (const uint64_t seed : {1, 3}) {
    for (Duration spell = 15s; spell < 28s; spell += 1300ms) {
      EXPECT_LT(mend_a_burst_after_a_slow_spell(seed, spell), 7s) << seed << " " << spell;
    }
  }
}

TEST(BadDiode, ACatchUpGoesOnSoonAfterASlowSpell) {
  for (const double slow_mbit : {5, 7}) {
    Link link(1, Budget{.outage = 10min, .catch_up = 30s, .link_mbit = 100}, 60'000);
    link.share_history(12min);
    link.plant.start_sender();
    link.scheduler.run_for(20s);
    link.suffer(DiodeMode::blackhole, 9min);
    link.scheduler.run_for(5s);
    link.faults.mbit = slow_mbit;
    link.scheduler.run_for(15s);
    link.faults.mbit = 100;
    EXPECT_LT(link.time_to_current(40s), 40s) << slow_mbit;
  }
}

TEST(BadDiode, OneThatTurnsDownLargeFilesGetsSmallerOnesAndTheSettingIsNamed) {
  Link link(7, Budget{.outage = 10min, .catch_up = 10s}, 100'000);
  link.share_history(10min);
  link.plant.outbox->file_bytes_max = 400'000;
  link.plant.start_sender();
  link.scheduler.run_for(10s);
  EXPECT_LT(link.sample_lag(10s).back(), 250ms);
  EXPECT_EQ(link.office.newest.health.alarms.at(0).code, "files_too_large");
}

TEST(BadDiode, SoDoesOneThatDoesNotSayWhy) {
  for (const Status& refusal : {io_error("FTP 426"), refused("reset"), no_space("over quota")}) {
    Link link(7, Budget{.outage = 10min, .catch_up = 10s}, 100'000);
    link.share_history(10min);
    link.plant.outbox->file_bytes_max = 400'000;
    link.plant.outbox->refusal = refusal;
    link.plant.start_sender();
    link.scheduler.run_for(15s);
    EXPECT_LT(link.sample_lag(3s).back(), 3s) << refusal;
    EXPECT_EQ(std::ranges::count(link.office.newest.health.alarms, "files_too_large", &Alarm::code),
              1);
    EXPECT_TRUE(link.scheduler.run_until([&] { return link.lag() < 250ms; }, 40s));
  }
}

TEST(BadDiode, OneThatIsBusyAfterEachFileGetsDataAndNotOnlyHeartbeats) {
  for (const Status& refusal : {refused("HTTP 503"), no_space("HTTP 429"), io_error("FTP 450")}) {
    Link link(7, kBudget, kLiveBytesPerS);
    Duration busy_until = link.scheduler.now();
    link.plant.outbox->refusal = refusal;
    link.plant.outbox->refuses = [&](const std::string&) {
      return link.scheduler.now() < busy_until;
    };
    link.plant.outbox->on_put = [&](const std::string&) { busy_until = link.scheduler.now() + 1s; };
    link.plant.start_sender();
    EXPECT_LT(link.sample_lag(30s).back(), 10s) << refusal;
  }
}

TEST(BadDiode, AFileThatIsRefusedForItsContentsHoldsUpNoOther) {
  Link link(7, kBudget, kLiveBytesPerS);
  link.plant.start_sender();
  link.scheduler.run_for(5s);
  std::vector<PacketLabel> hated;
  link.plant.outbox->refusal = forbidden("a scanner dislikes it");
  link.plant.outbox->refuses = [&](const std::string& file) {
    const std::vector<PacketLabel> packets = read_head_unverified(file).manifest.packets;
    if (hated.empty()) hated = packets;
    return !packets.empty() && packets == hated;
  };
  EXPECT_LT(link.sample_lag(15s).back(), 5s);
}

TEST(BadDiode, OneThatTurnsDownFilesForAMomentSlowsNothingForLong) {
  Link link(7, Budget{.outage = 10min, .catch_up = 10s}, 2'000'000);
  link.plant.start_sender();
  link.scheduler.run_for(5s);
  const uint64_t usual_max = std::exchange(link.plant.outbox->file_bytes_max, 1000);
  link.scheduler.run_for(500ms);
  link.plant.outbox->file_bytes_max = usual_max;
  link.scheduler.run_for(30s);
  EXPECT_TRUE(link.plant.sender->alarms().empty());
  EXPECT_LT(link.sample_lag(2s).back(), 1s);
}

TEST(BadDiode, AFollowerReportsNoStallAfterABlip) {
  Link link(8, kBudget, kLiveBytesPerS);
  link.plant.start_sender();
  link.plant.sender->follow();
  link.plant.outbox->error = unavailable("no route");
  link.scheduler.run_for(1900ms);
  link.plant.outbox->error = ok();
  for (int look = 0; look < 400; ++look) {
    link.scheduler.run_for(100ms);
    ASSERT_TRUE(link.plant.sender->alarms().empty());
  }
}

TEST(BadDiode, TheLimitOfAResendAndItsMemoryOutlastAFailover) {
  Link link(9, kBudget, kLiveBytesPerS);
  link.plant.build_history(2min);
  link.plant.start_sender();
  link.scheduler.run_for(10s);
  const std::string code = resend_code(kSource, kLineage, {{}, {40}});
  ASSERT_TRUE(link.plant.sender->resend(code, 4).ok());
  link.plant.start_sender();
  link.scheduler.run_for(1s);
  EXPECT_NEAR(link.plant.sender->stats().resend_mbit.value_or(0), 4, 0.01);

  link.scheduler.run_for(1min);
  link.plant.start_sender();
  link.scheduler.run_for(1s);
  EXPECT_EQ(link.plant.sender->stats().resend_mbit, std::nullopt);
  ASSERT_TRUE(link.plant.sender->resend(code).ok());
  EXPECT_NEAR(link.plant.sender->stats().resend_mbit.value_or(0), 1, 0.01);
}

TEST(BadDiode, LiveDataThatFillsAThirdOfASlowLinkIsNotDelayed) {
  for (const double configured_mbit : {10, 100}) {
    Link link(5, Budget{.link_mbit = configured_mbit}, 3.5e6 / 8);
    link.faults = {.mbit = 10};
    link.plant.start_sender();
    link.scheduler.run_for(10s);
    EXPECT_LT(link.sample_lag(2min).back(), 1s) << configured_mbit;
  }
}

}  // namespace
}  // namespace weir::test_link

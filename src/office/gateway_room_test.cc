// A gateway's disk or cache overflows in a cut of its WAN.
#include <gtest/gtest-spi.h>

#include "link/format/resend_code.h"
#include "office/test_gateway.h"

namespace weir::office {
namespace {

using testing::Contains;
using testing::HasSubstr;

class OverflowBesideATail : public ThroughAGateway {
 protected:
  OverflowBesideATail() {
    gateway_.machine.disk.faults.capacity_bytes = 1'500'000;
    gateway_.wan().is_cut = true;
  }

  bool is_disk_nearly_full() { return is_nearly_full(*gateway_.machine.disk.space("/data")); }
  ChainAlarm halt() { return world_.chain().report.alarms.at(0); }
  // The gap is larger than the disk, and begins before the tail.
  void halt_the_chain() {
    world_.run_for(164s);
    world_.plant().rows_per_tick = 4;
    gateway_.wan().bytes_per_s = 60e3;
    gateway_.wan().is_cut = false;
    ASSERT_TRUE(world_.reaches(ChainState::halted));
  }
};

TEST_F(OverflowBesideATail, LiveSpansMakeWayWithAnAlarm) {
  gateway_.machine.disk.faults.full_under = "/data/cache/s01/solver/";
  world_.run_for(100s);
  EXPECT_TRUE(world_.eventually([&] { return !is_disk_nearly_full(); }, 20s));
  EXPECT_THAT(gateway_.alarm_codes(), Contains("cache_full"));
}

TEST_F(OverflowBesideATail, SoDoTheSpansThatTheTailBringsBack) {
  world_.run_for(80s);
  EXPECT_TRUE(world_.eventually([&] { return !is_disk_nearly_full(); }, 30s));
}

TEST_F(OverflowBesideATail, NoCodeIsShownBeforeItHasARate) {
  halt_the_chain();
  EXPECT_THAT(halt().alarm.action, HasSubstr("weir export"));
  ASSERT_TRUE(world_.eventually([&] { return !halt().resend_code.empty(); }, 15s));
  ASSERT_TRUE(world_.plant().sender().resend(halt().resend_code).ok());
  EXPECT_LT(world_.plant().sender().stats().resend_mbit.value_or(1000), 60e3 * 8e-6);
}

TEST_F(OverflowBesideATail, ABacklogOfLiveSpansShowsTheRateToo) {
  gateway_.machine.disk.faults.full_under = "/data/cache/s01/solver/";
  halt_the_chain();
  EXPECT_TRUE(world_.eventually([&] { return mbit_in(halt().resend_code).has_value(); }, 15s));
}

TEST_F(OverflowBesideATail, TheCodeKeepsItsRateThroughTheGatewaysRestart) {
  halt_the_chain();
  ASSERT_TRUE(world_.eventually([&] { return mbit_in(halt().resend_code).has_value(); }, 15s));
  gateway_.crash();
  gateway_.start();
  world_.run_for(3s);
  EXPECT_NE(mbit_in(halt().resend_code), std::nullopt);
}

// No overflow has come before the resend, so its code has no rate.
TEST_F(ThroughAGatewayWithoutATail, KnownBugTheResendOfADiodesGapOverflowsASmallerDisk) {
  gateway_.machine.disk.faults.capacity_bytes = 1'500'000;
  blind_for(120s);
  world_.plant().rows_per_tick = 4;
  gateway_.wan().bytes_per_s = 60e3;
  ASSERT_TRUE(world_.reaches(ChainState::halted));
  world_.resend_what_alarms_ask_for();
  const bool works_the_first_time = comes_to_show(world_.plant().store().position(), 150s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(works_the_first_time), "works_the_first_time");
}

class RestartWithAFullCache : public ThroughAGateway {
 protected:
  RestartWithAFullCache() : ThroughAGateway({.cache_bytes_max = 1'000'000}) {
    world_.run_for(50s);
    gateway_.wan().is_cut = true;
    gateway_.crash();
    gateway_.start();
  }

  void mend_the_wan_after(Duration length) {
    world_.run_for(length);
    EXPECT_THAT(gateway_.alarm_codes(), Contains("cache_full"));
    gateway_.wan().is_cut = false;
  }
};

TEST_F(RestartWithAFullCache, TheAlarmEndsIfTheOfficeHasWhatWasDropped) {
  mend_the_wan_after(14s);
  EXPECT_FALSE(world_.eventually(
      [&] { return std::ranges::count(world_.alarm_codes(), "cache_full") > 0; }, 8s));
  EXPECT_THAT(gateway_.alarm_codes(), testing::IsEmpty());
  EXPECT_TRUE(world_.catches_up());
}

TEST_F(RestartWithAFullCache, ItStaysIfTheOfficeLacksSome) {
  mend_the_wan_after(60s);
  world_.run_for(8s);
  EXPECT_THAT(gateway_.alarm_codes(), Contains("cache_full"));
}

}  // namespace
}  // namespace weir::office

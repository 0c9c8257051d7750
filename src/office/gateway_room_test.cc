// A gateway's disk or cache overflows in a cut of its WAN.
#include "office/test_gateway.h"

namespace weir::office {
namespace {

using testing::Contains;

class OverflowBesideATail : public ThroughAGateway {
 protected:
  OverflowBesideATail() {
    gateway_.machine.disk.faults.capacity_bytes = 1'500'000;
    gateway_.wan().is_cut = true;
  }

  bool is_disk_nearly_full() { return is_nearly_full(*gateway_.machine.disk.space("/data")); }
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

#include "base/disk_delays.h"

#include <gmock/gmock.h>

namespace weir {
namespace {

class DiskJudgeTest : public testing::Test {
 protected:
  void sync_for(Duration length, uint64_t slow_of_ten) {
    for (const Duration end = now + length; now < end; now += 500ms) {
      delays.syncs.done += 10;
      delays.syncs.slow += slow_of_ten;
      judge.tick(now, delays);
    }
  }

  Duration now = 1h;
  DiskDelays delays;
  DiskJudge judge;
};

TEST_F(DiskJudgeTest, AFewSlowSyncsAreNoTrouble) {
  sync_for(1min, 1);
  EXPECT_FALSE(judge.is_slow());
}

TEST_F(DiskJudgeTest, WorkAvoidsASlowDiskAtOnceAndAnAlarmFollowsIfItLasts) {
  sync_for(2s, 10);
  EXPECT_TRUE(judge.is_slow());
  EXPECT_FALSE(judge.alarm("a"));
  sync_for(15s, 10);
  EXPECT_THAT(judge.alarm("a").value().message, testing::HasSubstr("slow to sync"));
  sync_for(7s, 0);
  EXPECT_FALSE(judge.is_slow());
  EXPECT_FALSE(judge.alarm("a"));
}

TEST_F(DiskJudgeTest, AReadThatNeverEndsCountsThoughAllOthersAreQuick) {
  delays.reads.oldest_under_way = 4s;
  sync_for(16s, 0);
  EXPECT_TRUE(judge.reads_hang());
  EXPECT_THAT(judge.alarm("a").value().message, testing::HasSubstr("a read that does not end"));
}

TEST(DelayMeter, ShowsWorkWhileItIsUnderWayAndCountsItOnceItHasEnded) {
  DelayMeter meter(1ns);
  {
    const DelayMeter::Timed timed(&meter);
    while (meter.read().oldest_under_way == 0ns) {
    }
    EXPECT_EQ(meter.read().done, 0);
  }
  EXPECT_EQ(meter.read().slow, 1);
  EXPECT_EQ(meter.read().oldest_under_way, 0ns);
}

}  // namespace
}  // namespace weir

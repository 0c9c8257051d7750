#include "office/intake/diode_queues.h"

#include <gtest/gtest.h>

namespace weir::office {
namespace {

constexpr Duration kTick = 72ms;

// A diode that makes a file every tick, and uploads them one after the other.
struct Uploader {
  void upload(Duration took, Duration late_from_the_plant = {}) {
    manifest.log_time += kTick;
    now = std::max(now, 1h + manifest.log_time + late_from_the_plant) + took;
    queues.note("s", manifest, took, now);
    queues.tick(now);
  }

  DiodeQueues queues;
  Manifest manifest{.session = 1};
  Duration now{};
};

TEST(DiodeQueues, ADiodeThatKeepsUpLimitsNobody) {
  Uploader diode;
  for (int file = 0; file < 1000; ++file) {
    diode.upload(70ms);
    ASSERT_EQ(diode.queues.room().now, std::nullopt);
  }
}

TEST(DiodeQueues, FilesThatAreLateForAnotherReasonLimitNobody) {
  Uploader diode;
  diode.upload(10ms);
  for (int file = 0; file < 100; ++file) diode.upload(10ms, 5s);
  EXPECT_EQ(diode.queues.wait(), 0s);
}

TEST(DiodeQueues, ANewLeadersClockIsNoWait) {
  Uploader diode;
  for (int file = 0; file < 100; ++file) diode.upload(70ms);
  diode.manifest.session = 2;
  for (int file = 0; file < 100; ++file) diode.upload(70ms, 5s);
  EXPECT_EQ(diode.queues.wait(), 0s);
}

TEST(DiodeQueues, TheLimitEndsWhenTheDiodeFallsSilent) {
  Uploader diode;
  for (int file = 0; file < 40; ++file) diode.upload(100ms);
  EXPECT_GT(diode.queues.wait(), 1s);
  EXPECT_GT(diode.queues.room().now.value(), 0);
  diode.queues.tick(diode.now + 2s);
  EXPECT_EQ(diode.queues.room().now, std::nullopt);
  EXPECT_TRUE(diode.queues.room().was_short);
}

TEST(DiodeQueues, ADiodeThatIsSlowByItselfSeldomHoldsThePeersUp) {
  Uploader diode;
  int limited = 0;
  for (int file = 0; file < 6000; ++file) {
    diode.upload(100ms);
    limited += diode.queues.room().now ? 1 : 0;
  }
  EXPECT_LT(limited, 200);
  EXPECT_GT(diode.queues.wait(), 3s);
}

TEST(DiodeQueues, PeersSettleOnWhatTheDiodeLeavesOfThePort) {
  constexpr double kPort = 200e6;
  constexpr double kLink = 119e6;
  Uploader diode;
  diode.upload(1ms);
  std::deque<double> obeyed(4, kPort / 2);  // a fair share at first, and four ticks late
  const Duration began = diode.now;
  double peer_bytes = 0;
  for (int file = 0; file < 1000; ++file) {
    const double seconds = kLink * to_seconds(kTick) / (kPort - obeyed.front());
    peer_bytes += seconds * obeyed.front();
    diode.upload(from_seconds(seconds));
    obeyed.pop_front();
    obeyed.push_back(std::min(diode.queues.room().now.value_or(kPort), kPort / 2));
    ASSERT_LT(diode.queues.wait(), 500ms);
  }
  EXPECT_NEAR(peer_bytes / to_seconds(diode.now - began), kPort - kLink, 2e6);
}

}  // namespace
}  // namespace weir::office

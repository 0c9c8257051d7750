#include "office/hearing.h"

#include <gtest/gtest.h>

namespace weir::office {
namespace {

class Completeness : public testing::Test {
 protected:
  // A file that was begun at `asked` by the plant's clock, and whose tick closed at `closed`.
  Duration after_file(Duration asked, Duration closed) {
    now_ += 72ms;
    Manifest manifest;
    manifest.counter = ++files_;
    manifest.log_time = now_;
    manifest.wall_ns = asked.count();
    manifest.head.position = Position(files_);
    Boundary boundary;
    boundary.position = manifest.head.position;
    boundary.log_time = now_;
    boundary.wall_ns = closed.count();
    hearing_.heard(manifest, 1000, {now_, asked.count()}, boundary);
    return Duration(hearing_.complete_through_ns().value());
  }

 private:
  Hearing hearing_{0s, {}};
  Duration now_{};
  uint64_t files_ = 0;
};

TEST_F(Completeness, StaysAtABoundaryThatIsLaterThanItsFile) {
  EXPECT_EQ(after_file(100'000ms, 100'000ms), 100'000ms);
  EXPECT_EQ(after_file(100'072ms, 100'073ms), 100'073ms);
}

TEST_F(Completeness, FollowsAClockThatStepsBack) {
  EXPECT_EQ(after_file(100s, 100s), 100s);
  EXPECT_EQ(after_file(50s, 50s), 50s);
  EXPECT_LT(after_file(20s, 50s), 20s);
}

TEST(Hearing, ALeaderWithASlowClockDoesNotMakeAnOutageGoAway) {
  Hearing hearing(0s, {});
  const Boundary held{.position = {5}, .log_time = 100s, .wall_ns = Duration(100s).count()};
  hearing.applied(held);
  // The plant stood still for 3 s after that boundary, which log time omits.
  Duration now = 110s;
  const auto hear = [&](uint64_t session, Duration clock_behind) {
    for (uint64_t counter = 1; counter <= 100; ++counter, now += 100ms) {
      const Manifest manifest{.session = session,
                              .counter = counter,
                              .log_time = now - 3s,
                              .wall_ns = (now - clock_behind).count(),
                              .head = {.position = {100 * session + counter}}};
      hearing.heard(manifest, 1000, {now, now.count()}, held);
    }
  };
  hear(1, 0s);
  EXPECT_FALSE(hearing.lag(now).ok());
  hear(2, 3s);
  EXPECT_FALSE(hearing.lag(now).ok());
  hearing.applied({.position = {300}, .log_time = now - 3100ms, .wall_ns = (now - 3100ms).count()});
  EXPECT_EQ(hearing.lag(now).value(), 100ms);
}

}  // namespace
}  // namespace weir::office

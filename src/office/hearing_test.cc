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

}  // namespace
}  // namespace weir::office

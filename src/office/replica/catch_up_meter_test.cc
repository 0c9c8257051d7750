#include "office/replica/catch_up_meter.h"

#include <gtest/gtest.h>

namespace weir::office {
namespace {

// The link brings 10 GB in 480 s, of a stated 500, and then repeats them. Nothing is solved before
// the end.
TEST(CatchUpMeter, TimeLeftIsWithinAFifthWhicheverIsTheSlower) {
  constexpr double kNeededBytes = 10e9;
  constexpr double kLinkBytesPerS = kNeededBytes / 480;
  for (const double office_share : {3.0, 0.8, 0.5, 0.1}) {
    const double bytes_per_s = kLinkBytesPerS * std::min(office_share, 1.0);
    const double total_s = kNeededBytes / bytes_per_s;
    CatchUpMeter meter;
    for (int second = 0; second < 0.75 * total_s; ++second) {
      meter.observe(
          {.now = 1h + second * 1s,
           .missing = 8h,
           .taken_bytes = static_cast<uint64_t>(7e9 + bytes_per_s * second),
           .queued_bytes = static_cast<uint64_t>((kLinkBytesPerS - bytes_per_s) * second)});
      const CatchUp estimate = meter.estimate(500s);
      if (second < total_s / 10) continue;
      const double left_s = total_s - second;
      ASSERT_NEAR(to_seconds(estimate.left.value()), left_s, 0.2 * left_s) << office_share;
      ASSERT_NEAR(estimate.progress, second / total_s, 0.05);
      ASSERT_EQ(estimate.office_is_slower, office_share < 1);
    }
  }
}

TEST(CatchUpMeter, WithNothingStatedItGoesByWhatHasArrived) {
  CatchUpMeter meter;
  meter.observe({.now = 0s, .missing = 100min});
  EXPECT_EQ(meter.estimate(std::nullopt).left, std::nullopt);
  meter.observe({.now = 15s, .missing = 100min});
  meter.observe({.now = 25s, .missing = 80min});
  EXPECT_EQ(meter.estimate(std::nullopt).left, 40s);
}

}  // namespace
}  // namespace weir::office

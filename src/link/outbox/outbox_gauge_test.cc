#include "link/outbox/outbox_gauge.h"

#include <gtest/gtest.h>

namespace weir {
namespace {

// A sender that has 30 MB/s to upload, to a server that never shows a waiting file.
class Uploads {
 public:
  // `takes` says how long a file of that many bytes is on its way.
  void upload(const std::function<Duration(double bytes)>& takes) {
    gauge_.observe({}, now_);
    const double bytes = std::min(kWantedBytesPerS * to_seconds(interval_), granted(interval_));
    const Duration took = takes(bytes);
    gauge_.wrote("file", static_cast<uint64_t>(bytes), false, now_, now_ + took);
    interval_ = std::max(took, plan_.tick);
    now_ += interval_;
  }

  double allowed() const { return granted(plan_.tick) / to_seconds(plan_.tick); }
  double planned() const { return gauge_.mean_allowance_bytes_per_s(); }

  static constexpr double kWantedBytesPerS = 30e6;

 private:
  double granted(Duration elapsed) const {
    Credit credit;
    gauge_.grant(credit, elapsed);
    return credit.bytes();
  }

  const Plan plan_{Budget{}};
  OutboxGauge gauge_{plan_, uint64_t{1} << 30, std::nullopt};
  Duration now_{};
  Duration interval_ = plan_.tick;
};

TEST(OutboxGauge, AFewStalledUploadsDoNotSlowTheNextMinutes) {
  Uploads link;
  const auto upload = [&](int files, Duration each) {
    for (int i = 0; i < files; ++i) link.upload([&](double) { return each; });
  };
  upload(100, 16ms);
  for (int stall = 0; stall < 6; ++stall) {
    upload(2, 220ms);
    upload(10, 16ms);
  }
  upload(140, 16ms);
  EXPECT_GT(link.allowed(), Uploads::kWantedBytesPerS);
}

TEST(OutboxGauge, UploadsThatGrowSlowerShowTheLinksRate) {
  constexpr double kLinkBytesPerS = 12.5e6;
  Uploads link;
  int late = 0;
  for (int file = 0; file < 1400; ++file) {
    link.upload([&](double bytes) {
      const Duration took = from_seconds(bytes / kLinkBytesPerS);
      late += file >= 200 && took > 100ms;
      return took;
    });
  }
  EXPECT_EQ(late, 0);
  EXPECT_NEAR(link.allowed(), kLinkBytesPerS, 0.15 * kLinkBytesPerS);
}

// Echoes are planned from this rate. If it lagged, they would make each file longer than the last.
TEST(OutboxGauge, ThePlannedRateFollowsInTimeHoweverFewTheFiles) {
  Uploads link;
  for (int file = 0; file < 150; ++file) link.upload([](double) { return 1s; });
  EXPECT_LT(link.planned(), 1.1 * link.allowed());
}

}  // namespace
}  // namespace weir

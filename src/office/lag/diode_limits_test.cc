#include "office/lag/diode_limits.h"

#include <gmock/gmock.h>

#include <random>

#include "office/replica/link_alarms.h"
#include "relay/diode.h"

namespace weir::office {
namespace {

using testing::HasSubstr;

// Files of given sizes, through the relay's diode to a replica's ManifestTracker.
class Crossing {
 public:
  explicit Crossing(const DiodeFaults& faults) : diode(faults) {}

  // Each file is within a fifth of the size that makes this rate.
  void send(double mbit, Duration length) {
    for (const Duration end = now_ + length; now_ < end; now_ += kTick) {
      const auto bytes =
          static_cast<uint64_t>(mbit * 1e6 / 8 * to_seconds(kTick) *
                                (0.8 + 0.0004 * static_cast<double>(random_() % 1000)));
      sent_.push_back({.session = 1,
                       .counter = sent_.size() + 1,
                       .log_time = now_,
                       .wall_ns = now_.count(),
                       .budget = {.loss = 0.002, .burst = 5, .tick = kTick},
                       .outbox = {.bytes_before = bytes_, .remove_after = remove_after}});
      bytes_ += bytes;
      diode.take({std::to_string(sent_.size() - 1), bytes}, now_);
      for (const DiodeFile& file : diode.deliver(now_)) {
        manifests.heard(sent_[std::stoul(file.name)], file.size, {now_, now_.count()}, {});
      }
    }
  }

  std::vector<Alarm> alarms() const { return loss_alarms("s01", manifests, now_); }

  Diode diode;
  Duration remove_after{};
  ManifestTracker manifests{0s, {}};

 private:
  static constexpr Duration kTick = 72ms;

  std::mt19937_64 random_{1};
  std::vector<Manifest> sent_;
  uint64_t bytes_ = 0;
  Duration now_ = 1h;
};

TEST(DiodeLimits, ADiodeThatDropsTheExcessIsMeasuredByOneResend) {
  for (const double sent_mbit : {160, 240, 900}) {
    Crossing link({.mbit = 100, .buffer_mb = 16});
    link.send(20, 1min);
    link.send(sent_mbit, 16s);
    link.send(20, 30s);
    EXPECT_NEAR(advised_mbit(link.manifests).value(), 88, 10) << sent_mbit;
    ASSERT_EQ(link.alarms().size(), 1);
    EXPECT_THAT(link.alarms()[0].action,
                HasSubstr(fmt::format("link.mbit={}.", *advised_mbit(link.manifests))));

    link.diode.set_faults({}, {});
    link.send(sent_mbit, 5s);
    EXPECT_EQ(advised_mbit(link.manifests), std::nullopt);
  }
}

TEST(DiodeLimits, ASmallBufferThatLosesLargeFilesFirstIsNoSizeLimit) {
  Crossing link({.mbit = 10, .buffer_mb = 1});
  for (int second = 0; second < 120; ++second) {
    const int mbit = 20 + second / 2 + second % 3 * 10;
    link.send(mbit, 1s);
    for (const Alarm& alarm : link.alarms()) ASSERT_EQ(alarm.code, "loss_over_budget") << second;
  }
  EXPECT_NEAR(advised_mbit(link.manifests).value(), 8, 2);
}

TEST(DiodeLimits, ThePlantsOwnRemovalsAreNamedAsACause) {
  Crossing link({.mbit = 80, .buffer_mb = 16});
  link.remove_after = 30s;
  link.send(240, 30s);
  EXPECT_THAT(link.alarms().at(0).message, HasSubstr("30s (link.remove_after)"));
}

TEST(DiodeLimits, ADiodeThatLosesLargeFilesIsMeasuredUntilALargerOneCrosses) {
  Crossing link({.file_mb = 1});
  link.send(30, 1min);
  EXPECT_THAT(link.alarms(), testing::IsEmpty());
  link.send(110, 10s);
  link.send(30, 10min);
  ASSERT_EQ(link.alarms().size(), 1);
  EXPECT_EQ(link.alarms()[0].code, "files_too_large");
  EXPECT_THAT(link.alarms()[0].action, HasSubstr("link.file_max=990kB"));

  link.diode.set_faults({}, {});
  link.send(110, 10s);
  EXPECT_THAT(link.alarms(), testing::IsEmpty());
}

TEST(DiodeLimits, LossByChanceAndOutagesShowNoLimit) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    Crossing link({.seed = seed, .drop = 0.05, .duplicate = 0.1, .reorder = 0.3, .burst = 2});
    for (int second = 0; second < 300; ++second) {
      DiodeFaults faults = link.diode.faults();
      faults.mode = second % 40 >= 30 ? DiodeMode::blackhole : DiodeMode::pass;
      link.diode.set_faults(faults, {});
      link.send(100 + 5 * std::abs(second - 150), 1s);
      ASSERT_EQ(advised_mbit(link.manifests), std::nullopt) << seed << " " << second;
      for (const Alarm& alarm : link.alarms()) ASSERT_EQ(alarm.code, "loss_over_budget") << seed;
    }
  }
}

TEST(DiodeLimits, ADiodeThatQueuesIsBehindFromTheFirstContactAndNamesItsRate) {
  for (const double sent_mbit : {130, 240, 950}) {
    Crossing link({.mbit = 100, .buffer_mb = 1e6});
    link.send(sent_mbit, 8s);
    EXPECT_FALSE(arrives_late(link.manifests));
    link.send(sent_mbit, 1min);
    ASSERT_TRUE(arrives_late(link.manifests));
    EXPECT_THAT(behind_alarm("s01", link.manifests).action,
                testing::ContainsRegex("link.mbit=(8[5-9]|90)\\."));
    link.send(10, 12min);
    EXPECT_FALSE(arrives_late(link.manifests));
  }
}

}  // namespace
}  // namespace weir::office

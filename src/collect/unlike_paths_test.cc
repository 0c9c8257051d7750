// One PMU by two paths that encode or deliver its frames differently.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <ranges>

#include "base/hash.h"
#include "collect/pmu_register.h"

namespace weir::c37118 {
namespace {

constexpr int kRate = 60;
constexpr uint16_t kInError = 0x4000;

class UnlikePaths : public testing::Test {
 protected:
  UnlikePaths() {
    PmuLayout pmu{.key = "pmu", .is_polar = true};
    pmu.phasors.push_back({",volts=", ",angle="});
    layouts.fill({1'000'000, {pmu}, pmu.bytes(), 1'000'000'000 / kRate});
  }

  static int volts_of(int frame) { return 10'000 + frame % 50; }

  void send(size_t path, int frame, uint16_t status = 0, std::optional<int> volts = {}) {
    const double magnitude = volts.value_or(volts_of(frame));
    const auto parts = layouts[path].pmus[0].is_polar
                           ? std::pair(magnitude, 5'000.0)
                           : std::pair(magnitude * std::cos(0.5), magnitude * std::sin(0.5));
    send_hex(path, frame,
             fmt::format("{:04x}{:04x}{:04x}00000000", status, std::lround(parts.first),
                         std::lround(parts.second)));
  }

  void send_hex(size_t path, int frame, const std::string& body, bool is_on_time = true) {
    const uint64_t base = layouts[path].time_base;
    const PhasorFrame data{.second = static_cast<uint32_t>(frame / kRate),
                           .fraction = static_cast<uint32_t>(frame % kRate * base / kRate),
                           .body = *from_hex(body)};
    if (is_on_time) newest_ = std::max(newest_, frame);
    std::string lines;
    pmus.write({layouts[path], 0, data}, path + 1, newest_ * 1000ms / kRate, lines);
    for (const auto part : std::views::split(lines, '\n')) {
      const std::string line(part.begin(), part.end());
      if (!line.empty()) saved[std::stoull(line.substr(line.rfind(' ')))] += line;
    }
  }

  void agree() {
    for (int frame = 0; frame < 30; ++frame) {
      send(0, frame);
      send(1, frame);
    }
  }

  // The frames that are saved once, as valid, and with their own values.
  int sound() const {
    int count = 0;
    for (int frame = 0; const std::string& line : saved | std::views::values) {
      const double volts = std::strtod(line.c_str() + line.rfind("volts=") + 6, nullptr);
      count += std::abs(volts - volts_of(frame++)) < 1 && line.find("repeat") == line.npos &&
               line.rfind("valid=t") == line.rfind("valid=");
    }
    return count;
  }

  std::array<StreamLayout, 2> layouts;
  PmuRegister pmus;
  std::map<uint64_t, std::string> saved;  // the lines of each time, end to end

 private:
  int newest_ = 0;
};

TEST_F(UnlikePaths, OtherTimeBasesGiveEachFrameOnce) {
  layouts[1].time_base = (1 << 24) - 1;
  layouts[1].pmus[0].digital_words = {",breakers="};
  const auto send_more = [&](int frame) {
    send_hex(1, frame, fmt::format("0000{:04x}1388000000000001", volts_of(frame)));
  };
  for (int frame = 0; frame < 200; ++frame) {
    if (frame % 2 == 1) send_more(frame);
    if (frame < 100) send(0, frame);
    if (frame % 2 == 0) send_more(frame);
  }
  EXPECT_EQ(saved.size(), 200);
  EXPECT_EQ(sound(), 200);
  EXPECT_EQ(pmus.losses.text(), "");
}

TEST_F(UnlikePaths, TheirTimesDoNotDependOnWhichIsQuicker) {
  layouts[1].time_base = (1 << 24) - 1;
  for (int frame = 0; frame < 100; ++frame) {
    for (const size_t path : {frame % 2, 1 - frame % 2}) send(path, frame);
    EXPECT_EQ(saved.rbegin()->first, frame * 1'000'000'000ULL / kRate);
  }
}

// A collector that is restarted then gives that path's own times.
TEST_F(UnlikePaths, KnownBugTheOneThatIsLeftKeepsTheTimesThatWereDue) {
  layouts[1].time_base = (1 << 24) - 1;
  agree();
  for (int frame = 30; frame <= 3 * kRate + 1; ++frame) send(0, frame);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(saved.rbegin()->first, 3'016'666'000), "3016666000");
  EXPECT_EQ(sound(), 3 * kRate + 2);
}

TEST_F(UnlikePaths, AQuickerOneOfALowerRateCostsNoFrame) {
  layouts[0].period_ns *= 6;
  layouts[1].time_base = (1 << 24) - 1;
  for (int frame = 0; frame < 1209; ++frame) {
    if (frame % 6 == 0 && frame < 1200) send(0, frame);
    if (frame >= 9) send(1, frame - 9);
  }
  EXPECT_EQ(saved.size(), 1200);
  EXPECT_EQ(sound(), 1200);
}

TEST_F(UnlikePaths, ACoarserOneAddsOnlyItsFurtherChannels) {
  for (StreamLayout& layout : layouts) layout.pmus[0].phasors[0].magnitude = R"(,a\,\ b\=volts=)";
  layouts[1].pmus[0].phasors[0].scale *= 7;
  layouts[1].pmus[0].digital_words = {",breakers="};
  send(0, 0);
  send_hex(1, 0, fmt::format("0000{:04x}1388000000000001", volts_of(0) / 7));
  EXPECT_EQ(saved[0].substr(saved[0].rfind("pmu")),
            "pmu stat=0i,valid=t,time_quality=0i,breakers=1i 0");
}

TEST_F(UnlikePaths, AFrameFromTheFutureDoesNotLetAnErrorReplaceSoundOnes) {
  agree();
  for (const size_t path : {0, 1}) send_hex(path, 3600 * kRate, "00002710138800000000", false);
  saved.erase(Duration(1h).count());
  for (int frame = 30; frame < 50; ++frame) {
    send(1, frame, kInError, 60);
    send(0, frame);
  }
  EXPECT_EQ(saved.size(), 50);
  EXPECT_EQ(sound(), 50);
}

TEST_F(UnlikePaths, NorDoTwoSuchFramesForTheTimeBetweenThem) {
  agree();
  int frame = 30;
  for (const int second : {3600, 4}) {
    for (const size_t path : {0, 1}) send_hex(path, second * kRate, "0000003c138800000000", false);
    for (const int end = frame + 10; frame < end; ++frame) {
      for (const size_t path : {0, 1}) send(path, frame);
    }
  }
  for (; frame < 5 * kRate; ++frame) {
    for (const size_t path : {0, 1}) send(path, frame);
  }
  const auto before = sound();
  for (const int end = frame + 20; frame < end; ++frame) {
    send(1, frame, kInError, 60);
    send(0, frame);
  }
  EXPECT_EQ(sound(), before + 20);
}

TEST_F(UnlikePaths, NorIsItReplacedWhenItsTimeComes) {
  agree();
  for (const size_t path : {0, 1}) send_hex(path, 4 * kRate, "0000003c138800000000", false);
  for (int frame = 30; frame < 5 * kRate; ++frame) {
    for (const size_t path : {0, 1}) send(path, frame);
  }
  EXPECT_NE(saved[Duration(4s).count()].find("pmu,repeat=1"), std::string::npos);
  EXPECT_EQ(pmus.losses.text(), "");
}

TEST_F(UnlikePaths, ARectangularOneOfTheSameScaleTakesOver) {
  layouts[1].pmus[0].is_polar = false;
  agree();
  for (int frame = 30; frame < 200; ++frame) send(1, frame);
  EXPECT_EQ(sound(), 200);
}

TEST_F(UnlikePaths, AnErrorWithoutValuesLeavesTheSoundFrameValid) {
  agree();
  for (int frame = 30; frame < 50; ++frame) {
    if (frame % 2 == 0) send(0, frame);
    send_hex(1, frame, "c0000000800080008000");
    if (frame % 2 == 1) send(0, frame);
  }
  EXPECT_EQ(sound(), 50);
  EXPECT_EQ(pmus.losses.text(), "");
}

TEST_F(UnlikePaths, OneThatIsFarBehindReplacesNothingWithErrorsOrAFreeze) {
  agree();
  for (int frame = 30; frame < 700; ++frame) send(0, frame);
  for (int frame = 30; frame < 60; ++frame) send(1, frame, kInError, 60);
  for (int frame = 60; frame < 90; ++frame) send(1, frame, 0, 60);
  EXPECT_EQ(sound(), 700);
}

}  // namespace
}  // namespace weir::c37118

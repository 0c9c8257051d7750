// One PMU by two paths, of which one fails at a time, against what the PMU really measured.
#include <gtest/gtest.h>

#include <random>
#include <ranges>
#include <set>

#include "base/hash.h"
#include "collect/pmu_register.h"

namespace weir::c37118 {
namespace {

constexpr int kRate = 10;
// It takes some frames to see that values stand still, and a second to be sure of a silence.
constexpr int kFramesToNotice = kRate + 2;

struct Reading {
  uint32_t volts = 0;
  uint32_t breakers = 0;
  bool is_valid = true;

  bool operator==(const Reading&) const = default;
};

// The last four are not marked. A path that `sticks` goes to zero, and one that `leaps` makes a
// step before it freezes.
enum class Fault : uint8_t { none, silent, in_error, strays, freezes, sticks, leaps };

class TwoPaths {
 public:
  explicit TwoPaths(uint32_t seed) : dice(seed) {
    PmuLayout pmu{.key = "pmu", .is_polar = true, .digital_words = {",breakers="}};
    pmu.phasors.push_back({",volts=", ",angle="});
    layout_ = {kRate, {pmu}, pmu.bytes(), 1'000'000'000 / kRate};
    run(40);
  }

  void run(int frames) {
    for (; frames > 0; --frames) {
      Reading now = measured_.empty() ? Reading() : measured_.back();
      now.volts = is_bus_dead ? 0 : 800 + (now.volts + 1 + dice() % 9) % 100;
      if (breakers_move && dice() % 4 == 0) ++now.breakers;
      measured_.push_back(now);
      const size_t quicker = measured_.size() == 1 ? 0 : order_ == 2 ? dice() % 2 : order_;
      for (const size_t path : {quicker, 1 - quicker}) send(path);
    }
  }

  void fail(size_t path, Fault fault) {
    faults_[path] = fault;
    shown_at_.reset();
    if (fault == Fault::leaps) sent_[path].volts = 60;
  }

  // Each frame is saved as it was measured, but for some at first and when a fault first shows.
  void expect_all_saved(int but_for = kFramesToNotice) {
    run(but_for);
    for (int left = 20; left > 0; --left) {
      run(1);
      if (shown_at_ && last() < *shown_at_ + but_for) continue;
      ASSERT_TRUE(saved_.contains(last()) && saved_[last()] == measured_.back()) << last();
    }
  }

  void expect_nothing_false(int frames) {
    for (; frames > 0; --frames) {
      run(1);
      ASSERT_TRUE(!saved_.contains(last()) || !saved_[last()].is_valid ||
                  saved_[last()] == measured_.back())
          << last();
    }
  }

  void expect_every_loss_counted() const {
    const auto is_lost = [&](size_t frame) {
      return !saved_.contains(frame) || saved_.at(frame) != measured_[frame];
    };
    EXPECT_LE(std::ranges::count_if(brought_, is_lost), pmus_.losses.of(Loss::lines_of_namesakes));
  }

  // Whether the path's values have ceased to be the PMU's.
  bool is_wrong(size_t path) const { return sent_[path] != measured_.back(); }

  std::mt19937 dice;
  bool is_bus_dead = false;
  bool breakers_move = false;

 private:
  size_t last() const { return measured_.size() - 1; }

  void send(size_t path) {
    Reading& sent = sent_[path];
    if (faults_[path] == Fault::silent) return;
    if (faults_[path] == Fault::none) {
      sent = measured_.back();
      brought_.insert(last());
    }
    // Two paths that go to zero in one frame, with different breakers, would look alike.
    if (faults_[path] == Fault::sticks && sent.volts != 0) sent = {0, measured_.back().breakers};
    if (faults_[path] == Fault::strays) sent.volts = 100 + (sent.volts + 1) % 100;
    sent.is_valid = faults_[path] != Fault::in_error;
    if (!shown_at_ && is_wrong(path)) shown_at_ = last();
    const PhasorFrame frame{
        .second = static_cast<uint32_t>(last() / kRate),
        .fraction = static_cast<uint32_t>(last() % kRate),
        .body = *from_hex(fmt::format("{:04x}{:04x}000000000000{:04x}", sent.is_valid ? 0 : 0xC000,
                                      sent.volts, sent.breakers))};
    std::string lines;
    pmus_.write({layout_, 0, frame}, path + 1, last() * 1000ms / kRate, lines);
    for (const auto part : std::views::split(lines, '\n')) {
      const std::string line(part.begin(), part.end());
      if (!line.starts_with("pmu ")) continue;
      const auto after = [&](std::string_view label) {
        return std::stoull(line.substr(line.rfind(label) + label.size()));
      };
      saved_[after(" ") / layout_.period_ns] = {static_cast<uint32_t>(after("volts=")),
                                                static_cast<uint32_t>(after("breakers=")),
                                                line.find("valid=t") != line.npos};
    }
  }

  size_t order_ = dice() % 3;  // the quicker path, or 2 if that varies
  StreamLayout layout_;
  PmuRegister pmus_;
  std::array<Fault, 2> faults_{};
  std::optional<size_t> shown_at_;
  std::array<Reading, 2> sent_;
  std::vector<Reading> measured_;
  std::set<size_t> brought_;  // by a sound path
  std::map<size_t, Reading> saved_;
};

// The bus dies or comes back at any time near the fault, and the faulty path dies in the end.
TEST(TwoPaths, TheSoundOneIsSavedWhateverTheOtherAndTheBusDo) {
  for (uint32_t seed = 1; seed <= 300 && !HasFailure(); ++seed) {
    TwoPaths paths(seed);
    for (int episode = 0; episode < 3 && !HasFailure(); ++episode) {
      const size_t faulty = paths.dice() % 2;
      const auto fault = static_cast<Fault>(1 + paths.dice() % 6);
      SCOPED_TRACE(fmt::format("seed {}, episode {}: fault {} of path {}", seed, episode,
                               fmt::underlying(fault), faulty));
      // Nothing tells which of two changing paths is right, or whether a dead bus has come back.
      // So only a path that is not being written strays, and it begins on a live bus.
      if (fault == Fault::strays && (faulty == 0 || episode > 0)) continue;
      paths.breakers_move = paths.dice() % 2 == 0;
      paths.is_bus_dead = fault != Fault::strays && paths.dice() % 2 == 0;
      paths.run(static_cast<int>(paths.dice() % 8));
      paths.fail(faulty, fault);
      paths.run(fault == Fault::strays ? 20 : static_cast<int>(paths.dice() % 8));
      for (int turn = 0; turn < 2; ++turn) {
        paths.is_bus_dead = paths.dice() % 2 == 0;
        paths.expect_all_saved();
      }
      paths.fail(faulty, Fault::silent);
      for (int turn = 0; turn < 2; ++turn) {
        paths.expect_all_saved();
        paths.is_bus_dead = paths.dice() % 2 == 0;
      }
      paths.fail(faulty, Fault::none);
      paths.is_bus_dead = false;
      paths.run(30);
    }
    paths.expect_every_loss_counted();
  }
}

TEST(TwoPaths, AFaultOfTheSecondCostsNoFrame) {
  for (uint32_t seed = 1; seed <= 300 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    TwoPaths paths(seed);
    const auto fault = static_cast<Fault>(1 + paths.dice() % 6);
    paths.breakers_move = paths.dice() % 2 == 0;
    paths.is_bus_dead = fault != Fault::strays && paths.dice() % 2 == 0;
    paths.run(static_cast<int>(paths.dice() % 16));
    paths.fail(1, fault);
    for (int turn = 0; turn < 4; ++turn) {
      paths.expect_all_saved(0);
      paths.is_bus_dead = paths.dice() % 2 == 0;
    }
  }
}

TEST(TwoPaths, TheSoundOneIsSavedIfTheOtherSawTheTripLateAndThenDied) {
  for (uint32_t seed = 1; seed <= 30 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    TwoPaths paths(seed);
    paths.is_bus_dead = true;
    paths.fail(0, Fault::freezes);
    paths.run(1 + static_cast<int>(seed % 5));
    paths.fail(0, Fault::none);
    paths.expect_all_saved();
    paths.fail(0, Fault::silent);
    paths.expect_all_saved();
  }
}

TEST(TwoPaths, OneThatFrozeFillsNoSilenceOfTheSoundOne) {
  for (uint32_t seed = 1; seed <= 300 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    TwoPaths paths(seed);
    const size_t faulty = paths.dice() % 2;
    paths.breakers_move = paths.dice() % 2 == 0;
    paths.is_bus_dead = paths.dice() % 2 == 0;
    paths.run(static_cast<int>(paths.dice() % 8));
    paths.fail(faulty, std::array{Fault::freezes, Fault::sticks, Fault::leaps}[paths.dice() % 3]);
    paths.is_bus_dead = paths.dice() % 2 == 0;
    paths.expect_all_saved();
    if (!paths.is_wrong(faulty)) continue;
    paths.run(kFramesToNotice);
    paths.fail(1 - faulty, Fault::silent);
    paths.expect_nothing_false(30);
    paths.fail(1 - faulty, Fault::none);
    paths.expect_all_saved();
  }
}

}  // namespace
}  // namespace weir::c37118

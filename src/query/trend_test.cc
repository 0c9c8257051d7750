#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <cmath>
#include <ranges>

#include "query/test_pages.h"
#include "query/test_replica.h"

namespace weir::test_query {
namespace {

using test_store::kSecondNs;

constexpr int kBucketS = 10;
constexpr int kHistoryS = 400;
constexpr int kHorizonS = 375;
constexpr int kText = -1;

// By second.
struct History {
  std::map<int, int> values;
  std::map<int, bool> good;
  int hold_s = kHistoryS;

  bool is_good(int second) const {
    const auto next = good.upper_bound(second);
    return next != good.begin() && std::prev(next)->second;
  }

  // The sample whose value holds during this second, if any does.
  std::optional<int> in_force(int second) const {
    const auto next = values.upper_bound(second);
    if (next == values.begin() || std::prev(next)->second == kText) return {};
    if (second >= std::prev(next)->first + hold_s) return {};
    for (int since = std::prev(next)->first; since <= second; ++since) {
      if (!is_good(since)) return {};
    }
    return std::prev(next)->first;
  }

  // In the middle of this second.
  double on_line(int from, int second) const {
    const double held = values.at(from);
    const auto to = values.upper_bound(from);
    if (to == values.end() || to->first > kHorizonS || in_force(to->first - 1) != from ||
        !in_force(to->first)) {
      return held;
    }
    return held + (to->second - held) * (second + 0.5 - from) / (to->first - from);
  }
};

// Values and qualities each come when they change, and so at different times.
History random_history(Chain& chain) {
  History history{.values = {{0, 5}}, .good = {{0, true}}};
  const uint64_t value_gap_s = 2 + chain.random() % 40;
  const uint64_t quality_gap_s = 2 + chain.random() % 40;
  for (int second = 1; second < kHistoryS; ++second) {
    if (chain.random() % value_gap_s == 0) history.values[second] = chain.random() % 20 + kText;
    if (chain.random() % quality_gap_s == 0) history.good[second] = chain.random() % 4 != 0;
  }
  if (chain.random() % 2 == 0) history.hold_s = 1 + chain.random() % 30;
  test_store::Tick tick;
  for (const auto& [second, value] : history.values) {
    tick.writes.push_back(whole("m", second * kSecondNs, value));
    if (value == kText) tick.writes.back().type = ValueType::string;
  }
  for (const auto& [second, good] : history.good) {
    tick.writes.push_back(whole("m ok", second * kSecondNs, good ? 1 : 0));
  }
  chain.add(tick);
  return history;
}

struct Checker final : PageSink {
  explicit Checker(const History& written) : history(written) {}

  Status send(const Page& page) override {
    for (size_t row = 0; row < page.size(); ++row, ++buckets) check(page, row);
    return ok();
  }
  Status pulse() override { return ok(); }

  void check(const Page& page, size_t row) const {
    const auto cell = [&](size_t index) {
      const CellColumn& cells = page.cells[index];
      return cells.type[row] == kNullType ? 0 : value_as_double(cells.type[row], cells.bits[row]);
    };
    const int start = page.time_ns[row] / kSecondNs;
    double samples = 0;
    double covered = 0;
    double held = 0;
    double linear = 0;
    for (int second = start; second < start + kBucketS; ++second) {
      const std::optional<int> from = history.in_force(second);
      samples += from == second ? 1 : 0;
      if (!from || second >= kHorizonS) continue;
      covered += 1;
      held += history.values.at(*from);
      linear += history.on_line(*from, second);
    }
    EXPECT_EQ(cell(TrendScan::samples), samples) << start;
    EXPECT_NEAR(cell(TrendScan::coverage) * kBucketS, covered, 1e-9) << start;
    EXPECT_NEAR(cell(TrendScan::mean) * covered, held, 1e-9) << start;
    EXPECT_NEAR(cell(TrendScan::mean_linear) * covered, linear, 1e-9) << start;
  }

  const History& history;
  int buckets = 0;
};

TEST(Trend, MeansOfGoodSamplesAreThoseOfAPlainModelInAnyPeriod) {
  for (uint64_t seed = 0; seed < 40 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Chain chain(seed);
    const History history = random_history(chain);
    const Holding holding(chain);
    for (int start = -kBucketS; start < kHistoryS; start += 7) {
      const int buckets = 1 + chain.random() % 4;
      TrendScan scan{.horizon_ns = kHorizonS * kSecondNs,
                     .quality = QualityFilter{"ok", "1"},
                     .hold_ns = history.hold_s * kSecondNs};
      for (int edge = 0; edge <= buckets; ++edge) {
        scan.edges_ns.push_back((start + edge * kBucketS) * kSecondNs);
      }
      Checker checker(history);
      ASSERT_EQ(run_scan(*holding.snapshot(), {.series = {0}}, scan, checker), ok());
      ASSERT_EQ(checker.buckets, buckets);
    }
  }
}

// The seconds in which the first series has a value, in each of `buckets` from `start_s`.
std::vector<double> covered(const Holding& holding, int64_t start_s, int64_t step_s, int buckets) {
  struct Coverage final : PageSink {
    Status send(const Page& page) override {
      for (const uint64_t bits : page.cells[TrendScan::coverage].bits) {
        seconds.push_back(std::round(std::bit_cast<double>(bits) * step_s));
      }
      return ok();
    }
    Status pulse() override { return ok(); }
    double step_s = 0;
    std::vector<double> seconds;
  } coverage;
  coverage.step_s = static_cast<double>(step_s);
  TrendScan scan{.horizon_ns = INT64_MAX};
  for (int edge = 0; edge <= buckets; ++edge) {
    scan.edges_ns.push_back((start_s + edge * step_s) * kSecondNs);
  }
  EXPECT_EQ(run_scan(*holding.snapshot(), {.series = {0}}, scan, coverage), ok());
  return coverage.seconds;
}

TEST(Trend, ASilentSensorLosesCoverageAndASwitchKeepsItsState) {
  constexpr int64_t kDayS = 86400;
  // For how long after its last sample, at time zero, a series has a value, of five weeks.
  const auto held_s = [](const std::function<Write(int64_t before)>& sample) {
    Chain chain(1);
    test_store::Tick tick;
    for (int64_t before = 40; before >= 0; --before) tick.writes.push_back(sample(before));
    chain.add(tick);
    const Holding holding(chain);
    const double all = covered(holding, 0, 35 * kDayS, 1).at(0);
    EXPECT_EQ(covered(holding, 34 * kDayS, kDayS, 1).at(0), all > 34 * kDayS ? kDayS : 0);
    return all;
  };
  const auto every = [](int64_t seconds, int64_t before) { return -before * seconds * kSecondNs; };
  const auto uneven = [](int64_t before) { return -(before * 90 + before % 2 * 40) * kSecondNs; };
  EXPECT_EQ(held_s([&](int64_t n) { return real("m", every(10, n), 0.5 * n); }), 30);
  EXPECT_EQ(held_s([&](int64_t n) { return whole("m", every(kDayS, n), 7); }), 3 * kDayS);
  EXPECT_EQ(held_s([&](int64_t n) { return real("m", uneven(n), 0.5 * n); }), kDayS);
  EXPECT_EQ(held_s([&](int64_t n) { return whole("tap", uneven(n), n % 9); }), 35 * kDayS);
  EXPECT_EQ(held_s([&](int64_t n) { return whole("m", every(3600, n), 1 + n % 2); }), 35 * kDayS);

  const auto state = [](int64_t time_ns, uint64_t on) {
    return Write{"m", time_ns, ValueType::boolean, on};
  };
  // Polled, steadily or not; then reporting only its changes.
  EXPECT_EQ(held_s([&](int64_t n) { return state(every(1, n), 1); }), 3);
  EXPECT_EQ(held_s([&](int64_t n) { return state(every(10, n), n / 3 % 2); }), 30);
  EXPECT_EQ(held_s([&](int64_t n) { return state(uneven(n), 1); }), kDayS);
  EXPECT_EQ(held_s([&](int64_t n) { return whole("tap", uneven(n), n / 20); }), kDayS);
  EXPECT_EQ(held_s([&](int64_t n) { return state(uneven(n), n % 2); }), 35 * kDayS);
  EXPECT_EQ(held_s([&](int64_t n) { return state(every(1, n), n % 2); }), 35 * kDayS);
  const auto tripped = [&](int64_t n) { return n < 3 ? -n * kSecondNs / 10 : every(900, n - 2); };
  EXPECT_EQ(held_s([&](int64_t n) { return state(tripped(n), n % 2 == 1 || n > 2); }), 2700);
}

// For how many seconds a series has a value after its last sample, given the gaps that lead to it.
double held_after(std::vector<std::pair<int, double>> counts_and_gaps_s,
                  const std::function<Write(int64_t time_ns, int before)>& sample) {
  test_store::Tick tick{.writes = {sample(0, 0)}};
  int64_t time_ns = 0;
  for (auto [count, gap_s] : counts_and_gaps_s | std::views::reverse) {
    while (count-- > 0) {
      time_ns -= std::llround(gap_s * kSecondNs);
      tick.writes.push_back(sample(time_ns, static_cast<int>(tick.writes.size())));
    }
  }
  Chain chain(1);
  chain.add(tick);
  return covered(Holding(chain), 0, 1'000'000, 1).at(0);
}

Write amps(int64_t time_ns, int before) { return real("m", time_ns, 100.5 + before); }

TEST(Trend, AFewGapsThatAreAlikeAreNoNewPeriod) {
  EXPECT_EQ(held_after({{40, 10}, {1, 1}, {2, 0.04}}, amps), 30);
  EXPECT_EQ(held_after({{40, 10}, {20, 0.04}}, amps), 30);
  EXPECT_EQ(held_after({{40, 1}, {2, 3600}}, amps), 3);
  EXPECT_EQ(held_after({{40, 1}, {5, 60}}, amps), 180);
  EXPECT_EQ(held_after({{40, 60}, {30, 1}}, amps), 3);
  EXPECT_EQ(held_after({{40, 60}, {30, 1}, {1, 30}}, amps), 180);
  EXPECT_EQ(held_after({{40, 900}, {940, 1}}, amps), 3);
}

TEST(Trend, ADeadSensorIsGivenUpEvenIfItIsNewOrReportsWholeNumbers) {
  EXPECT_EQ(held_after({{4, 10}}, amps), 86400);
  const std::vector<std::pair<int, double>> uneven{{1, 5},  {1, 90}, {1, 20},  {1, 300}, {1, 7},
                                                   {1, 60}, {1, 9},  {1, 200}, {1, 30},  {1, 100}};
  const auto integers = [&](const auto& value) {
    return held_after(uneven,
                      [&](int64_t time_ns, int n) { return whole("m", time_ns, value(n)); });
  };
  EXPECT_EQ(integers([](int n) { return 400 + 7 * n; }), 86400);
  // A setpoint, a tap changer, and a status word.
  EXPECT_EQ(integers([](int n) { return n * 7 % 31; }), 1'000'000);
  EXPECT_EQ(integers([](int n) { return 17 + n; }), 1'000'000);
  EXPECT_EQ(integers([](int n) { return 0x8000 + n % 3; }), 1'000'000);
}

TEST(Trend, AStateThatWasSentAgainAFewTimesIsKept) {
  const auto held_s = [](const auto& sample) { return held_after({{1, 3600}, {1, 5400}}, sample); };
  EXPECT_EQ(held_s([](int64_t at, int) { return Write{"m", at, ValueType::boolean, 1}; }),
            1'000'000);
  EXPECT_EQ(held_s([](int64_t at, int) { return real("m", at, 1); }), 1'000'000);
  EXPECT_EQ(held_s([](int64_t at, int n) { return real("tap", at, 9 + n); }), 1'000'000);
}

TEST(Trend, PollsAreHeldThroughALongBurst) {
  for (const auto& burst : {std::pair(50, 0.02), {5000, 0.02}, {600, 1}}) {
    for (int polls = 0; polls <= 4; ++polls) {
      EXPECT_EQ(held_after({{40, 900}, burst, {polls, 900}}, amps), 2700)
          << burst.first << " " << polls;
    }
  }
}

TEST(Trend, AMissedPollOrAnEventBeforeABurstDoesNotLoseThePeriod) {
  EXPECT_EQ(held_after({{40, 900}, {1, 1800}, {1, 900}, {100, 0.02}, {1, 900}}, amps), 2700);
  EXPECT_EQ(held_after({{40, 900}, {1, 100}, {1, 800}, {1, 900}, {100, 0.02}, {1, 900}}, amps),
            2700);
}

TEST(Trend, ABurstGivesTheSameCoverageInEveryPeriod) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    Chain chain(seed);
    test_store::Tick tick;
    for (int64_t second = 0; second < 20'000;) {
      const int64_t period_s = chain.random() % 2 == 0 ? 1 : 20 + chain.random() % 200;
      for (uint64_t left = chain.random() % (period_s == 1 ? 1500 : 8); left > 0; --left) {
        tick.writes.push_back(real("m", (second += period_s) * kSecondNs, 0.5));
      }
      second += chain.random() % 300;
    }
    chain.add(tick);
    const Holding holding(chain);
    const std::vector<double> all = covered(holding, 0, 100, 200);
    for (int bucket = 0; bucket < 200; ++bucket) {
      ASSERT_EQ(covered(holding, bucket * 100, 100, 1).at(0), all[bucket]) << seed << " " << bucket;
    }
  }
}

TEST(Trend, ThePollsAfterABurstOfHoursAreHeld) {
  EXPECT_EQ(held_after({{40, 900}, {7200, 1}, {1, 300}}, amps), 2700);
  EXPECT_EQ(held_after({{40, 900}, {7200, 1}, {2, 900}}, amps), 2700);
  EXPECT_EQ(held_after({{40, 900}, {20'000, 5}, {2, 900}}, amps), 15);
}

TEST(Trend, AnUnevenSensorIsStillUnevenAfterARampOrAChatter) {
  const auto after = [](std::initializer_list<std::pair<int, double>> burst, const auto& sample) {
    std::vector<std::pair<int, double>> gaps(40);
    for (int at = 0; at < 40; ++at) gaps[at] = {1, at % 2 == 0 ? 4000 : 120 + 20 * at};
    gaps.insert(gaps.end(), burst);
    return held_after(gaps, sample);
  };
  EXPECT_EQ(after({{30, 1}}, amps), 86400);
  EXPECT_EQ(after({{600, 1}}, amps), 86400);
  EXPECT_EQ(after({{7200, 1}, {1, 2000}}, amps), 86400);
  const auto breaker = [](int64_t at, int n) { return whole("m", at, n % 2); };
  EXPECT_EQ(after({{30, 0.1}}, breaker), 1'000'000);
  EXPECT_EQ(held_after({{1, 900}, {1, 90'000}, {1, 4000}, {30, 0.1}}, breaker), 1'000'000);
  const auto tap = [](int64_t at, int n) { return whole("m", at, n % 33); };
  EXPECT_EQ(after({{33, 6}}, tap), 1'000'000);

  EXPECT_EQ(after({{40, 1}}, [](int64_t at, int n) { return whole("m", at, 7 + n % 2); }),
            1'000'000);
  EXPECT_EQ(after({{40, 1}}, [](int64_t at, int n) { return real("m", at, 100.5 + n % 2); }),
            86400);

  // These have come to be polled.
  EXPECT_EQ(after({{7200, 1}}, amps), 3);
  EXPECT_EQ(after({{60, 1}}, [](int64_t at, int) { return whole("m", at, 1); }), 3);
  EXPECT_EQ(held_after({{1, 1}, {1, 3600}, {60, 1}}, amps), 3);
}

TEST(Trend, APolledSensorThatLimpsOrRepeatsIsStillGivenUp) {
  std::vector<std::pair<int, double>> gaps(26, {2000, 1});
  for (int at = 1; at < 26; ++at) gaps[at] = {1, at % 2 == 0 ? 200 : 60};
  gaps.emplace_back(300, 1);
  const auto noise = [](int n) { return 20 + n * 7 % 11; };
  EXPECT_EQ(held_after(gaps, [&](int64_t at, int n) { return real("m", at, noise(n) + 0.5); }), 3);
  EXPECT_EQ(held_after(gaps, [&](int64_t at, int n) { return whole("m", at, noise(n)); }), 3);
  const auto watchdog = [](int64_t at, int n) { return whole("m", at, (n - n / 15) % 2); };
  EXPECT_EQ(held_after({{100, 60}}, watchdog), 180);
}

TEST(Trend, ASensorThatMovedInStepsIsStillUnevenAfterAGentleRamp) {
  std::vector<std::pair<int, double>> gaps(40);
  for (int at = 0; at < 40; ++at) gaps[at] = {1, at % 2 == 0 ? 700 - at : 90 + at};
  gaps.emplace_back(40, 5);
  const auto load = [](int64_t at, int n) {
    return real("m", at, n <= 40 ? n * 0.5 : 20 + n % 2 * 300.5);
  };
  EXPECT_EQ(held_after(gaps, load), 86400);
}

// Their last samples are those of a sensor that moved in steps, and then in a ramp.
TEST(Trend, KnownBugASmoothValueThatDiesSoonAfterItsLinkLimpedIsHeld) {
  std::vector<std::pair<int, double>> gaps(26, {2000, 1});
  for (int at = 1; at < 26; ++at) gaps[at] = {1, at % 2 == 0 ? 200 : 60};
  gaps.emplace_back(300, 1);
  const auto meter = [](int64_t at, int) { return whole("m", at, at / kSecondNs); };
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(held_after(gaps, meter), 3), "meter");
  const auto warmth = [](int64_t at, int) {
    return real("m", at, 50 + std::sin(static_cast<double>(at) / 1e13));
  };
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(held_after(gaps, warmth), 3), "warmth");
}

TEST(Trend, KnownBugADeadSensorThatHadLostManyPollsIsHeld) {
  std::vector<std::pair<int, double>> gaps(20, {6, 1});
  for (int at = 0; at < 20; at += 2) gaps[at] = {1, 2};
  const double held_s = held_after(gaps, amps);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(held_s, 3), "held_s");
}

// Its last samples are just those of a contact that chatters.
TEST(Trend, KnownBugAWatchdogThatDiesSoonAfterItsLinkLimpedIsHeld) {
  std::vector<std::pair<int, double>> gaps(26, {2000, 1});
  for (int at = 1; at < 26; ++at) gaps[at] = {1, at % 2 == 0 ? 200 : 60};
  gaps.emplace_back(300, 1);
  const double held_s = held_after(gaps, [](int64_t at, int n) { return whole("m", at, n % 2); });
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(held_s, 3), "held_s");
}

// Its samples are those of a watchdog's bit that is polled.
TEST(Trend, KnownBugAQuickTimeSwitchThatSendsItsStateOnceMoreIsGivenUp) {
  const auto state = [](int64_t at, int n) { return whole("m", at, std::max(n, 1) % 2); };
  const double held_s = held_after({{40, 1800}, {1, 400}}, state);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(held_s, 1'000'000), "held_s");
}

// Its last samples are those of a polled sensor whose link had limped.
TEST(Trend, KnownBugAnUnevenSensorIsGivenUpAfterABurstThatSwings) {
  std::vector<std::pair<int, double>> gaps(40);
  for (int at = 0; at < 40; ++at) gaps[at] = {1, at % 2 == 0 ? 4000 : 120 + 20 * at};
  gaps.emplace_back(60, 1);
  const auto swing = [](int64_t at, int n) { return real("m", at, 100 + 20 * std::sin(n * 1.3)); };
  const double held_s = held_after(gaps, swing);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(held_s, 86400), "held_s");
}

TEST(Trend, ARampSoonAfterAnotherIsNotTakenForPolling) {
  const std::vector<std::pair<int, double>> gaps{{1, 900},  {1, 4000}, {1, 300},  {30, 1},
                                                 {1, 4000}, {1, 300},  {1, 2000}, {30, 1}};
  EXPECT_EQ(held_after(gaps, amps), 86400);

  // These are polled: a register, a noisy value, a watchdog's bit, and one with two recordings.
  const auto counts = [](int64_t at, int) { return whole("m", at, at / kSecondNs); };
  EXPECT_EQ(held_after(gaps, counts), 900);
  EXPECT_EQ(held_after(gaps, [](int64_t at, int n) { return real("m", at, n * 7 % 11 + 0.5); }),
            900);
  EXPECT_EQ(held_after(gaps, [](int64_t at, int n) { return whole("m", at, n % 2); }), 900);
  EXPECT_EQ(held_after({{40, 900}, {30, 1}, {4, 900}, {1, 300}, {30, 1}}, amps), 2700);
}

// Its last 32 samples are those of a polled sensor with an outage.
TEST(Trend, KnownBugARampRightAfterAnotherIsTakenForPolling) {
  const double held_s =
      held_after({{1, 900}, {1, 4000}, {1, 300}, {60, 1}, {1, 4000}, {60, 1}}, amps);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(held_s, 3600), "held_s");
}

TEST(Trend, ATimeSwitchThatSendsItsStateOnceMoreKeepsIt) {
  const auto state = [](int64_t at, int n) { return whole("m", at, std::max(n, 1) % 2); };
  EXPECT_EQ(held_after({{40, 43'200}, {1, 9000}}, state), 1'000'000);
}

TEST(Trend, TheFirstSamplesThatAQueryReadsShowNoFalseBurst) {
  std::vector<int64_t> seconds{-156600, -156540, -156480, -156420, -156360, -155700,
                               -154800, -153900, -153569, -153000, -152433, -152373,
                               -152313, -152253, -152193, -152100, -151200, -150300,
                               -149400, -148500, -147600, -146700, -146132};
  for (int64_t at = -145'800; at <= -132'300; at += 900) seconds.push_back(at);
  seconds.insert(seconds.end(), {-127175, -52523, -41400, -40500, -39689, -39600, -39428, -39368,
                                 -39308, -39248, -39188, -38700, -38632, -37800, -25200, -21600});
  for (int64_t at = -11'700; at < -11'660; ++at) seconds.push_back(at);
  seconds.push_back(0);
  test_store::Tick tick;
  for (const int64_t at : seconds) tick.writes.push_back(real("m", at * kSecondNs, 0.5));
  Chain chain(1);
  chain.add(tick);
  const Holding holding(chain);
  const double alone = covered(holding, 0, 900, 1).at(0);
  for (int before = 1; before < 200; ++before) {
    ASSERT_EQ(covered(holding, -900 * before, 900, before + 1).back(), alone) << before;
  }
}

TEST(Trend, UnevenSamplesAndRampsGiveTheSameCoverageInEveryPeriod) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    Chain chain(seed);
    test_store::Tick tick;
    for (int64_t second = 0; second < 100'000;) {
      const uint64_t kind = chain.random() % 3;
      for (uint64_t left = chain.random() % (kind == 0 ? 1200 : 40); left > 0; --left) {
        second += kind == 0 ? 1 : kind == 1 ? 60 : 1 + chain.random() % 900;
        tick.writes.push_back(real("m", second * kSecondNs, 0.5 + static_cast<double>(left)));
      }
    }
    chain.add(tick);
    const Holding holding(chain);
    const std::vector<double> all = covered(holding, 0, 500, 200);
    for (int bucket = 0; bucket < 198; ++bucket) {
      ASSERT_EQ(covered(holding, bucket * 500, 500, 3),
                std::vector(all.begin() + bucket, all.begin() + bucket + 3))
          << seed << " " << bucket;
    }
  }
}

// Its samples are just those of a sensor that was made faster and failed.
TEST(Trend, KnownBugTheLastSampleOfASlowBurstIsNotHeldUntilTheNextPoll) {
  const double held_s = held_after({{40, 900}, {7200, 1}}, amps);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(held_s, 900), "held_s");
}

// Its samples are just those of a sensor that was made faster for half an hour and failed.
TEST(Trend, KnownBugTheLastSampleOfALongBurstIsNotHeldUntilTheNextPoll) {
  const double held_s = held_after({{40, 900}, {18'000, 0.1}}, amps);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(held_s, 900), "held_s");
}

// Its samples are just those of a setting that was changed once.
TEST(Trend, KnownBugASensorThatDiesAfterTwoSamplesIsHeldForEver) {
  const double held_s = held_after({{1, 10}}, amps);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(held_s, 86400), "held_s");
}

// Its samples, whole degrees at uneven times, are just those of a tap changer.
TEST(Trend, KnownBugADeadSensorOfSmallWholeNumbersIsHeldForEver) {
  const auto degrees = [](int64_t time_ns, int n) { return whole("m", time_ns, 17 + n); };
  const double held_s = held_after({{2, 5}, {2, 90}, {2, 20}, {2, 300}, {2, 7}}, degrees);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(held_s, 86400), "held_s");
}

TEST(Trend, TheMeansOfHugeValuesAreFinite) {
  Chain chain(1);
  chain.add({.writes = {real("m", 0, 1.5e308), real("m", kSecondNs, 1.5e308),
                        real("m", 2 * kSecondNs, -1.5e308)}});
  CollectedPages pages;
  const TrendScan scan{.edges_ns = {0, 2 * kSecondNs}, .horizon_ns = INT64_MAX};
  ASSERT_EQ(run_scan(*Holding(chain).snapshot(), {.series = {0}}, scan, pages), ok());
  const auto cell = [&](size_t index) {
    return std::bit_cast<double>(pages.all.at(0).cells[index].bits[0]);
  };
  EXPECT_DOUBLE_EQ(cell(TrendScan::mean), 1.5e308);
  EXPECT_DOUBLE_EQ(cell(TrendScan::mean_linear), 0.75e308);
}

TEST(Trend, ABucketHasTheSameCoverageInEveryPeriodThatHoldsIt) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    Chain chain(seed);
    test_store::Tick tick;
    for (int64_t second = 0, period_s = 1; second < 6000; second += period_s) {
      if (chain.random() % 60 == 0) period_s = 1 + chain.random() % 9;
      if (chain.random() % 25 == 0) second += chain.random() % 150;
      tick.writes.push_back(real("m", second * kSecondNs, 0.5));
    }
    chain.add(tick);
    const Holding holding(chain);
    const std::vector<double> all = covered(holding, 0, 50, 120);
    EXPECT_LT(std::ranges::min(all), 50);
    for (int bucket = 0; bucket < 120; ++bucket) {
      ASSERT_EQ(covered(holding, bucket * 50, 50, 1).at(0), all[bucket]) << seed << " " << bucket;
    }
  }
}

}  // namespace
}  // namespace weir::test_query

#include <gmock/gmock.h>

#include <cmath>
#include <ranges>
#include <set>

#include "query/scan/first_gaps.h"
#include "query/test_pages.h"
#include "query/test_replica.h"
#include "store/rollup/polling_period.h"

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

  bool outlasts_hold(int sample) const {
    const auto next = values.upper_bound(sample);
    return (next == values.end() ? kHorizonS : std::min(next->first, kHorizonS)) > sample + hold_s;
  }

  // Within the hold of a good sample, which ran out.
  bool is_in_lapsed_hold(int second) const {
    const auto next = values.upper_bound(second);
    if (next == values.begin()) return false;
    const int sample = std::prev(next)->first;
    return in_force(sample) && second < sample + hold_s && outlasts_hold(sample);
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
    bool lapses = false;
    for (int second = start; second < start + kBucketS; ++second) {
      const std::optional<int> from = history.in_force(second);
      samples += from == second ? 1 : 0;
      lapses = lapses || history.is_in_lapsed_hold(second);
      if (!from || second >= kHorizonS || history.outlasts_hold(*from)) continue;
      covered += 1;
      held += history.values.at(*from);
      linear += history.on_line(*from, second);
    }
    EXPECT_EQ(cell(TrendScan::samples), samples) << start;
    EXPECT_NEAR(cell(TrendScan::coverage) * kBucketS, covered, 1e-9) << start;
    EXPECT_EQ(page.cells[TrendScan::mean].type[row] != kNullType, covered > 0) << start;
    EXPECT_EQ(page.cells[TrendScan::mean_linear].type[row] != kNullType, covered > 0) << start;
    EXPECT_EQ(page.cells[TrendScan::reason].type[row] != kNullType, lapses && covered == 0)
        << start;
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

struct Row {
  std::optional<double> mean;
  std::optional<double> mean_linear;
  double covered_s = 0;
  std::string reason;

  bool operator==(const Row&) const = default;
};

// Of the first series, in each of `buckets` from `start_s`.
std::vector<Row> rows_of(const Holding& holding, int64_t start_s, int64_t step_s, int buckets,
                         const Sensor& declared = {}, TrendScan scan = {.horizon_ns = INT64_MAX}) {
  for (int edge = 0; edge <= buckets; ++edge) {
    scan.edges_ns.push_back((start_s + edge * step_s) * kSecondNs);
  }
  CollectedPages pages;
  const SensorCatalog sensors({{"", "*", declared}});
  EXPECT_EQ(run_scan(*holding.snapshot(), {.series = {0}}, scan, pages, sensors), ok());
  std::vector<Row> rows;
  for (const Page& page : pages.all) {
    for (size_t row = 0; row < page.size(); ++row) {
      const auto real = [&](size_t cell) -> std::optional<double> {
        if (page.cells[cell].type[row] == kNullType) return {};
        return std::bit_cast<double>(page.cells[cell].bits[row]);
      };
      const CellColumn& reason = page.cells[TrendScan::reason];
      rows.push_back({real(TrendScan::mean), real(TrendScan::mean_linear),
                      std::round(*real(TrendScan::coverage) * static_cast<double>(step_s)),
                      reason.type[row] != kNullType ? page.texts[reason.bits[row]] : ""});
    }
  }
  return rows;
}

Holding holding_of(const test_store::Tick& tick) {
  Chain chain(1);
  chain.add(tick);
  return Holding(chain);
}

using Gaps = std::vector<std::pair<int, double>>;  // how many, and how long in seconds
using Sampler = std::function<Write(int64_t time_ns, int before)>;

Write amps(int64_t time_ns, int before) { return real("m", time_ns, 100.5 + before); }

// These gaps lead to a last sample at time zero.
test_store::Tick samples_of(const Gaps& gaps, const Sampler& sample = amps) {
  test_store::Tick tick{.writes = {sample(0, 0)}};
  int64_t time_ns = 0;
  for (auto [count, gap_s] : gaps | std::views::reverse) {
    while (count-- > 0) {
      time_ns -= std::llround(gap_s * kSecondNs);
      tick.writes.push_back(sample(time_ns, static_cast<int>(tick.writes.size())));
    }
  }
  return tick;
}

// For how many seconds the last value lasts, if no hold is declared. Whatever its values, the
// series has no mean beyond that, and has one for just as long as it is declared to.
double held_after(const Gaps& gaps) {
  const std::vector<Sampler> kinds{
      amps,
      [](int64_t at, int n) { return whole("m", at, 17 + n); },
      [](int64_t at, int n) { return whole("m", at, n % 2); },
      [](int64_t at, int n) { return whole("m", at, std::max(n, 1) % 2); },
      [](int64_t at, int) { return Write{"m", at, ValueType::boolean, 1}; },
      [](int64_t at, int n) { return real("m", at, 100 + 20 * std::sin(n * 1.3)); }};
  std::set<double> held_s;
  for (const Sampler& sample : kinds) {
    const Holding holding = holding_of(samples_of(gaps, sample));
    const Row plain = rows_of(holding, 0, 1'000'000, 1).at(0);
    EXPECT_EQ(plain.mean, std::nullopt);
    EXPECT_EQ(plain.mean_linear, std::nullopt);
    EXPECT_THAT(plain.reason, testing::EndsWith("declare its hold"));
    held_s.insert(plain.covered_s);
    const Write last = sample(0, 0);
    const double value = value_as_double(last.type, last.bits);
    const auto declared = [&](int64_t horizon_s) {
      return rows_of(holding, 0, 1'000'000, 1, {.hold = 1h}, {.horizon_ns = horizon_s * kSecondNs})
          .at(0);
    };
    EXPECT_EQ(declared(3600), (Row{value, value, 3600}));
    EXPECT_THAT(declared(3601), testing::FieldsAre(std::nullopt, std::nullopt, 0,
                                                   testing::HasSubstr("longer than its hold")));
    EXPECT_EQ(rows_of(holding, 0, 1'000'000, 1, {.hold = Sensor::kForever}).at(0),
              (Row{value, value, 1'000'000}));
  }
  EXPECT_EQ(held_s.size(), 1);
  return *held_s.begin();
}

Gaps uneven_gaps(int count, const Gaps& then) {
  Gaps gaps;
  for (int at = 0; at < count; ++at) gaps.emplace_back(1, at % 2 == 0 ? 4000 : 120 + 20 * at);
  gaps.insert(gaps.end(), then.begin(), then.end());
  return gaps;
}

TEST(Trend, APolledValueLastsForThreePeriods) {
  EXPECT_EQ(held_after({{40, 10}}), 30);
  EXPECT_EQ(held_after({{40, 86400}}), 3 * 86400);
  EXPECT_EQ(held_after({{3, 10}}), 30);
  EXPECT_EQ(held_after({{40, 1800}, {1, 400}}), 5400);
}

TEST(Trend, ATripOrAFewLateAnswersAreNoNewPeriod) {
  EXPECT_EQ(held_after({{40, 10}, {1, 1}, {2, 0.04}}), 30);
  EXPECT_EQ(held_after({{40, 1}, {2, 3600}}), 3);
  EXPECT_EQ(held_after({{40, 60}, {30, 1}}), 3);
  EXPECT_EQ(held_after({{40, 1}, {16, 60}}), 180);
}

TEST(Trend, ADeadSensorThatHadLimpedOrLostPollsIsNotHeld) {
  EXPECT_EQ(held_after(uneven_gaps(25, {{300, 1}})), 3);
  Gaps lossy(20, {6, 1});
  for (int at = 0; at < 20; at += 2) lossy[at] = {1, 2};
  EXPECT_EQ(held_after(lossy), 3);
}

TEST(Trend, AValueOfASeriesThatIsNotPolledLastsOnlyAsDeclared) {
  EXPECT_EQ(held_after({}), 0);
  EXPECT_EQ(held_after({{1, 10}}), 0);
  EXPECT_EQ(held_after({{2, 10}}), 0);
  EXPECT_EQ(held_after({{1, 5}, {1, 90}, {1, 20}, {1, 300}, {1, 7}, {2, 60}, {1, 9}, {1, 200}}), 0);
  EXPECT_EQ(held_after(uneven_gaps(40, {})), 0);
}

// `held_after` checks that there is no mean until a hold is declared, and the right one then.
TEST(Trend, TheRestAfterABurstOrARampIsNotLeftOutOfAMean) {
  EXPECT_EQ(held_after(uneven_gaps(40, {{60, 1}})), 3);
  EXPECT_EQ(held_after({{1, 900}, {1, 4000}, {1, 300}, {60, 1}, {1, 4000}, {60, 1}}), 3);
  EXPECT_EQ(held_after({{40, 900}, {7200, 1}}), 3);
  EXPECT_EQ(held_after({{40, 900}, {18'000, 0.1}}), 0);
}

TEST(Trend, ASteadilyPolledSensorHasItsMeansFromItsFirstSample) {
  Chain chain(1);
  test_store::Tick tick;
  for (int poll = 0; poll < 600; ++poll) {
    const int64_t jitter_ns = poll > 0 ? chain.random() % (2 * kSecondNs) : 0;
    if (poll % 20 != 7) tick.writes.push_back(amps(poll * 10 * kSecondNs + jitter_ns, poll));
  }
  const Holding holding = holding_of(tick);
  const std::vector<Row> right = rows_of(holding, 0, 5, 1200, {.hold = Sensor::kForever});
  EXPECT_EQ(rows_of(holding, 0, 5, 1200), right);
  for (int bucket = 0; bucket < 80; ++bucket) {
    EXPECT_EQ(rows_of(holding, bucket * 5, 5, 1).at(0), right[bucket]) << bucket;
  }
}

TEST(Trend, ALineAcrossAnUndeclaredSilenceIsNotGuessedAt) {
  test_store::Tick tick = samples_of({{40, 10}});
  tick.writes.push_back(real("m", 1000 * kSecondNs, 7));
  const Row row = rows_of(holding_of(tick), 0, 10, 1).at(0);
  EXPECT_EQ(row.mean, 100.5);
  EXPECT_EQ(row.mean_linear, std::nullopt);
  EXPECT_THAT(row.reason, testing::HasSubstr("silent after 1970-01-01T00:00:00"));
}

TEST(Trend, ATextOrAFillerEndsAValueBeyondDoubt) {
  test_store::Tick tick = samples_of({{40, 10}});
  tick.writes.push_back(whole("m", 10 * kSecondNs, -9999));
  const Row ended{100.5, 100.5, 10};
  EXPECT_EQ(rows_of(holding_of(tick), 0, 1000, 1, {.fillers = {-9999}}).at(0), ended);
  tick.writes.back().type = ValueType::string;
  EXPECT_EQ(rows_of(holding_of(tick), 0, 1000, 1).at(0), ended);
}

TEST(Trend, EachSeriesHasTheQualityThatTheCatalogGivesIt) {
  test_store::Tick tick;
  for (const char* name : {"m a", "m b", "m c"}) tick.writes.push_back(real(name, 0, 1));
  for (const int second : {0, 4}) tick.writes.push_back(whole("m q", second * kSecondNs, second));
  const SensorCatalog sensors({{"", "m a", {.quality = QualityFilter{"q", "0"}}},
                               {"", "m b", {.quality = QualityFilter{"q", "4"}}}});
  const TrendScan scan{
      .edges_ns = {0, 8 * kSecondNs}, .horizon_ns = INT64_MAX, .hold_ns = INT64_MAX};
  CollectedPages pages;
  ASSERT_EQ(run_scan(*holding_of(tick).snapshot(), {.series = {0, 1, 2}}, scan, pages, sensors),
            ok());
  const auto bits = [](double share) { return std::bit_cast<uint64_t>(share); };
  EXPECT_THAT(pages.all.at(0).cells[TrendScan::coverage].bits,
              testing::ElementsAre(bits(0.5), bits(0), bits(1)));
}

TEST(Trend, AnArgumentOutranksTheCatalog) {
  const TrendScan scan{
      .horizon_ns = 7 * kSecondNs, .hold_ns = 7 * kSecondNs, .fillers = std::vector<double>{}};
  const Sensor declared{.hold = 1s, .fillers = {100.5}};
  EXPECT_EQ(rows_of(holding_of(samples_of({})), 0, 1000, 1, declared, scan).at(0).covered_s, 7);
}

TEST(Trend, AYoungSeriesIsNotSearchedAgainAndAgainForEarlierSamples) {
  const Holding holding = holding_of({.writes = {real("m", 0, 1), real("m", kSecondNs, 2)}});
  size_t steps = 0;
  const Snapshot counting = holding.snapshot()->reporting_to([&] {
    ++steps;
    return ok();
  });
  const Rows last = must(holding.snapshot()->newest({.series = {0}}));
  CollectedPages pages;
  PageBuilder out(pages);
  EXPECT_EQ(must(with_last_gaps(counting, last, [](SeriesId) { return true; }, out)).size(), 2);
  EXPECT_EQ(steps, 2);  // to open the span, and to decode its block
}

TEST(Trend, TheMeansOfHugeValuesAreFinite) {
  const Holding holding =
      holding_of({.writes = {real("m", 0, 1.5e308), real("m", kSecondNs, 1.5e308),
                             real("m", 2 * kSecondNs, -1.5e308)}});
  const Row row = rows_of(holding, 0, 2, 1, {.hold = 1s}).at(0);
  EXPECT_DOUBLE_EQ(*row.mean, 1.5e308);
  EXPECT_DOUBLE_EQ(*row.mean_linear, 0.75e308);
}

// Polls, bursts, silences and uneven gaps.
test_store::Tick restless(Chain& chain) {
  test_store::Tick tick;
  for (int64_t second = 0; second < 100'000;) {
    const uint64_t kind = chain.random() % 3;
    const int64_t period_s = kind == 0 ? 1 + chain.random() % 3 : 20 + chain.random() % 200;
    for (uint64_t left = chain.random() % (kind == 0 ? 1200 : 60); left > 0; --left) {
      second += kind == 2 ? 1 + chain.random() % 900 : period_s;
      if (chain.random() % 30 == 0) second += chain.random() % (4 * period_s);
      tick.writes.push_back(real("m", second * kSecondNs, 0.5 + static_cast<double>(left)));
    }
  }
  return tick;
}

TEST(Trend, ABucketIsTheSameInEveryPeriodAndItsMeansHoldHoweverLongValuesLast) {
  int means = 0;
  for (uint64_t seed = 0; seed < 20; ++seed) {
    Chain chain(seed);
    const Holding holding = holding_of(restless(chain));
    const std::vector<Row> all = rows_of(holding, 0, 500, 200);
    const std::vector<Row> steady = rows_of(holding, 0, 500, 200, {.hold = Sensor::kForever});
    for (int bucket = 0; bucket < 198; ++bucket) {
      SCOPED_TRACE(fmt::format("{} {}", seed, bucket));
      const Row& row = all[bucket];
      ASSERT_EQ(rows_of(holding, bucket * 500, 500, 3).at(0), row);
      ASSERT_EQ(row.reason.empty(), row.mean_linear == steady[bucket].mean_linear);
      if (!row.mean) continue;
      ++means;
      ASSERT_NEAR(*row.mean, *steady[bucket].mean, 1e-9);
      ASSERT_EQ(row.covered_s, steady[bucket].covered_s);
    }
  }
  EXPECT_GT(means, 500);
}

TEST(PollingPeriod, ItsShortCutAgreesWithItsMedian) {
  Chain chain(1);
  PollingPeriod period;
  for (const Write& write : restless(chain).writes) {
    period.note(write.time_ns);
    const int64_t hold_ns = period.hold_ns();
    const int64_t gap_ns = 1 + chain.random() % (2 * hold_ns + 1);
    ASSERT_EQ(period.holds_for(gap_ns), gap_ns <= hold_ns);
  }
}

}  // namespace
}  // namespace weir::test_query

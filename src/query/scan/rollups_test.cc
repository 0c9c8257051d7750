// Whatever a history has, an answer from rollups has the very bits of one from raw rows.
#include <gmock/gmock.h>

#include "query/scan/test_rollups.h"
#include "store/common/retention_setting.h"

namespace weir::test_query {
namespace {

constexpr int64_t kTickNs = Duration(7min).count();
constexpr size_t kTicks = 160;
constexpr size_t kSensors = 6;

// Sensors of random habits, with outages, late writes, corrections and deletions.
class Site {
 public:
  explicit Site(Chain& chain, int64_t lead_ns = 100 * kHourNs) : chain_(&chain), lead_ns_(lead_ns) {
    for (size_t index = 0; index < kSensors; ++index) {
      sensors_.push_back({.key = fmt::format("m{}", index),
                          .period_ns = kSecondNs * pick({1, 2, 5, 5, 10, 60, 900, 5000}),
                          .jitter_percent = pick({0, 0, 1, 15, 300}),
                          .style = pick({0, 1, 2, 3, 4, 5}),
                          .oddity = pick({30, 3000, 1'000'000, 1'000'000}),
                          .next_ns = now_ns_});
    }
  }

  void go_on_with(Chain& chain) { chain_ = &chain; }
  int64_t now_ns() const { return now_ns_; }
  bool is_polled_often(size_t sensor) const {
    return sensors_[sensor].jitter_percent < 50 && sensors_[sensor].period_ns < kTickNs;
  }

  void add_ticks(size_t count) {
    for (; count > 0; --count) {
      test_store::Tick tick{.closes_seal = one_in(2)};
      now_ns_ += kTickNs;
      for (Habits& sensor : sensors_) report(sensor, tick.writes);
      if (one_in(12)) write_late(tick.writes);
      written_.insert(written_.end(), tick.writes.begin(), tick.writes.end());
      if (one_in(40)) {
        const Write& from = written_[below(std::ssize(written_))];
        tick.erasure = {{from.key}, from.time_ns, from.time_ns + pick({0, 9, 4000}) * kSecondNs};
      }
      chain_->add(std::move(tick));
    }
  }

 private:
  struct Habits {
    std::string key;
    int64_t period_ns = 0;
    int64_t jitter_percent = 0;
    int64_t style = 0;
    int64_t oddity = 0;  // one value in this many is odd
    int64_t next_ns = 0;
    bool is_good = true;
  };

  int64_t below(int64_t end) { return static_cast<int64_t>(chain_->random() % end); }
  bool one_in(int64_t count) { return below(count) == 0; }
  int64_t pick(std::initializer_list<int64_t> all) { return all.begin()[below(std::ssize(all))]; }

  Write value_of(const Habits& sensor, int64_t time_ns) {
    const std::string& key = sensor.key;
    const auto noise = static_cast<double>(below(200'000) - 100'000);
    switch (one_in(sensor.oddity) ? below(9) : sensor.style) {
      case 0:
        return real(key, time_ns, noise / 1000);
      case 1:
        return real(key, time_ns, static_cast<float>(230 + noise / 77'777));
      case 2:
        return whole(key, time_ns, static_cast<int64_t>(chain_->random()) >> below(64));
      case 3:
        return real(key, time_ns, std::ldexp(noise / 7, static_cast<int>(below(2000)) - 1050));
      case 4:
        return {key, time_ns, ValueType::boolean, one_in(500) ? 1U : 0U};
      case 5:
        return whole(key, time_ns, below(100));
      case 6:
        return real(key, time_ns, one_in(2) ? NAN : INFINITY);
      case 7:
        return real(key, time_ns, -9999);
      default:
        return {key, time_ns, ValueType::string, 0, std::string(pick({4, 300}), 'x')};
    }
  }

  void report(Habits& sensor, std::vector<Write>& writes) {
    while (sensor.next_ns < now_ns_) {
      writes.push_back(value_of(sensor, sensor.next_ns));
      if (one_in(sensor.is_good ? 3000 : 300)) sensor.is_good = !sensor.is_good;
      if (sensor.key < "m3") {
        writes.push_back({sensor.key + " q", sensor.next_ns, ValueType::string, 0,
                          sensor.is_good ? "good" : "bad"});
      }
      const int64_t periods = one_in(400) ? pick({2, 2, 3, 4, 50, 1000}) : 1;
      sensor.next_ns +=
          sensor.period_ns * periods + below(1 + sensor.period_ns / 100 * sensor.jitter_percent);
    }
  }

  void write_late(std::vector<Write>& writes) {
    const int64_t shift_ns = pick({0, 0, 1'000'000, -kStartNs, lead_ns_});
    const auto first = written_.begin() + below(std::ssize(written_));
    const int64_t count = std::min(pick({1, 1, 5, 2000}), written_.end() - first);
    for (const Write& old : std::span(first, first + count)) {
      writes.push_back(whole(old.key, old.time_ns + shift_ns, below(100)));
    }
  }

  Chain* chain_;
  int64_t lead_ns_;  // of a device whose clock is wrong
  int64_t now_ns_ = kStartNs;
  std::vector<Habits> sensors_;
  std::vector<Write> written_{whole("m0", kStartNs, 0)};
};

TrendScan random_trend(std::mt19937_64& random, int64_t end_ns) {
  const auto pick = [&](std::initializer_list<int64_t> all) {
    return all.begin()[random() % all.size()];
  };
  const auto some_time = [&] {
    return kStartNs + static_cast<int64_t>(random() % (end_ns - kStartNs));
  };
  TrendScan trend{.horizon_ns = random() % 4 == 0 ? some_time() : end_ns};
  int64_t edge_ns = random() % 2 == 0 ? some_time() : kStartNs - kHourNs;
  if (random() % 4 != 0) edge_ns -= edge_ns % Summary::kGrainNs;
  const int64_t step_ns = 60 * kSecondNs * pick({10, 15, 15, 60, 60, 100, 1440});
  const int64_t stop_ns = random() % 2 == 0 ? some_time() : end_ns + kHourNs;
  for (; edge_ns < stop_ns || trend.edges_ns.size() < 2; edge_ns += step_ns) {
    trend.edges_ns.push_back(edge_ns);
  }
  if (random() % 2 == 0) trend.hold_ns = kSecondNs * pick({0, 2, 10, 30, 100'000});
  if (random() % 4 == 0) trend.quality = {"q", "good"};
  if (random() % 4 == 0) trend.fillers = {-9999, 99};
  return trend;
}

void compare(const Snapshot& whole, std::mt19937_64& random, int64_t end_ns) {
  for (int query = 0; query < 10; ++query) {
    const Position mark{random() % (whole.position().value + 1)};
    const Result<SnapshotPtr> earlier = whole.as_of(mark);
    const Snapshot& snapshot = random() % 3 == 0 && earlier.ok() ? **earlier : whole;
    Selection selection = everything(snapshot);
    std::erase_if(selection.series, [&](SeriesId) { return random() % 4 == 0; });
    const TrendScan trend = random_trend(random, end_ns);
    expect_same_with_rollups(snapshot, selection, trend);
    expect_same_with_rollups(snapshot, selection,
                             PartialScan{.of_integers = true, .grain_ns = query % 3 * kHourNs});
    expect_same_with_rollups(snapshot, selection, NewestScan{.present = true});
    selection.to_ns =
        trend.edges_ns.back() - static_cast<int64_t>(random() % 2 * (random() % kHourNs));
    if (random() % 3 == 0) selection.from_ns = trend.edges_ns.front();
    expect_same_with_rollups(snapshot, selection, NewestScan{});
  }
}

class Rollups : public testing::TestWithParam<int> {};

TEST_P(Rollups, GiveTheAnswersOfRawRows) {
  const int seed = GetParam();
  test_store::World world;
  StoreOptions options = test_store::office_options();
  options.rollup_seals = seed % 2 == 0 ? 1 : 8;
  if (seed % 5 == 0) options.retention_rules = {{"m[14] *", 100s}};
  test_store::Node node(world, "a", options);
  Chain chain(seed);
  Site site(chain);
  const uint64_t taken_before = rows_taken_from_rollups();
  const auto go_on = [&](Chain& plant, size_t ticks) {
    for (; ticks > 0; --ticks) {
      site.add_ticks(1);
      node.offer(plant.live.back());
      world.scheduler.run_for(1s);
    }
    compare(*node.store->snapshot(), plant.random, site.now_ns());
  };
  go_on(chain, kTicks / 2);
  if (seed % 4 == 0) node.power_cycle();
  if (seed % 3 != 0) {
    go_on(chain, kTicks / 2);
  } else {
    Chain restored = chain;
    restored.random.seed(seed + 1);
    const Site copy = site;
    const Position shared = chain.last().position;
    go_on(chain, kTicks / 8);
    (site = copy).go_on_with(restored);
    site.add_ticks(3);
    LineageBreak facts = test_store::restored_from(chain, shared, restored);
    if (seed % 9 != 0) facts.seam = {.through = facts.doubted_through};
    ASSERT_EQ(node.start_lineage(facts), ok());
    node.offer(restored.live);
    go_on(restored, kTicks / 2);
  }
  EXPECT_GT(rows_taken_from_rollups(), taken_before);
}

StoreOptions thinning(int seed, const std::vector<std::string>& rules) {
  StoreOptions options = test_store::office_options();
  options.rollup_seals = std::array{0, 1, 8}[seed % 3];
  options.retention_rules = must(parse_retention(rules)).rules;
  return options;
}

// One store keeps all rows. Another thins its files in two stages, and a third copies those.
TEST(KeptRollups, GiveTheTrendOfTheRowsOrNone) {
  const int seeds = rollup_seeds(8);
  int answered = 0;
  int refused = 0;
  for (int seed = 1; seed <= seeds && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    test_store::World world;
    test_store::Node whole(world, "c");
    const StoreOptions options =
        thinning(seed, {"m[0-2] v=20s+rollups", "m[3-5] v=60s + rollups", "* q=90s"});
    test_store::Node thinned(world, "a", options);
    test_store::Node copy(world, "b", options);
    Chain chain(seed);
    Site site(chain, kHourNs);
    site.add_ticks(kTicks);
    for (const SpanPtr& span : chain.live) {
      whole.offer(span);
      thinned.offer(span);
      world.scheduler.run_for(seed % 4 == 0 ? 10ms : 1s);
    }
    ASSERT_EQ(copy.pull("a"), ok());
    ASSERT_LT(copy.store->stats().row_count, whole.store->stats().row_count);
    for (int query = 0; query < 100; ++query) {
      const TrendScan trend = random_trend(chain.random, site.now_ns());
      const SnapshotPtr snapshot = (query % 2 == 0 ? thinned : copy).store->snapshot();
      const std::string key = fmt::format("m{}", chain.random() % kSensors);
      const Selection one{{snapshot->catalog().find({"", key, "v"}).value()}};
      const auto lines = lines_of(*snapshot, one, trend);
      ++(lines.ok() ? answered : refused);
      if (lines.ok()) {
        expect_same_lines(*lines, must(lines_of(*whole.store->snapshot(), one, trend)));
      } else {
        ASSERT_THAT(message_of(lines.status()), testing::HasSubstr("has only its rollups left"));
      }
    }
  }
  fmt::print("{} answered, {} refused\n", answered, refused);
  EXPECT_GT(answered, refused / 4);
}

// Whatever came before the rows were erased: late writes, repeats, deletions and odd values.
TEST(KeptRollups, GiveEveryTrendOfWholeQuarterHours) {
  for (int seed = 1; seed <= rollup_seeds(6) && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    test_store::World world;
    test_store::Node whole(world, "c");
    test_store::Node thinned(world, "a",
                             thinning(seed, {"m[0-2] v=200s+rollups", "m[3-5] v=240s+rollups"}));
    Chain chain(seed);
    Site site(chain, kHourNs);
    site.add_ticks(kTicks);
    for (int64_t tick = 0; tick < 300; ++tick) {
      chain.add({.writes = {real("clock", kStartNs + tick, 1)}, .closes_seal = true});
    }
    for (const SpanPtr& span : chain.live) {
      whole.offer(span);
      thinned.offer(span);
      world.scheduler.run_for(1s);
    }
    const SnapshotPtr snapshot = thinned.store->snapshot();
    for (int query = 0; query < 60; ++query) {
      const size_t sensor = query % kSensors;
      const std::string key = fmt::format("m{}", sensor);
      const Selection one{{snapshot->catalog().find({"", key, "v"}).value()}};
      ASSERT_EQ(must(snapshot->newest(one)).size(), 0);
      TrendScan trend{random_trend(chain.random, site.now_ns()).edges_ns,
                      site.now_ns() + 9 * kHourNs};
      for (int64_t& edge_ns : trend.edges_ns) edge_ns -= edge_ns % Summary::kGrainNs;
      trend.edges_ns.back() += Summary::kGrainNs;
      trend.edges_ns.erase(std::ranges::unique(trend.edges_ns).begin(), trend.edges_ns.end());
      if (query < 30 || !site.is_polled_often(sensor)) trend.hold_ns = Summary::kGrainNs;
      const auto lines = lines_of(*snapshot, one, trend);
      ASSERT_EQ(lines.status(), ok()) << query;
      expect_same_lines(*lines, must(lines_of(*whole.store->snapshot(), one, trend)));
    }
  }
}

// The quality of `a` is written once, that of `b` with each sample, and `c` begins late.
TEST(KeptRollups, AreNotTakenForNoSamplesOfAQualityOrAFormerName) {
  constexpr int64_t kStepNs = kHourNs / 4;
  const auto time_of = [](int64_t tick) { return kStartNs - (100 - tick) * kStepNs; };
  Chain chain(1);
  for (int64_t tick = 0; tick < 60; ++tick) {
    std::vector<std::string> names{"a", "b", "b q", tick < 20 ? "old" : "new"};
    if (tick == 0) names.emplace_back("a q");
    if (tick >= 55) names.insert(names.end(), {"c", "c q"});
    test_store::Tick writes{.closes_seal = true};
    for (const std::string& name : names) writes.writes.push_back(real(name, time_of(tick), 1));
    chain.add(writes);
  }
  const SensorCatalog sensors({{"", "? v", {.quality = QualityFilter{"q", "1"}}},
                               {"", "new v", {.alias = Alias{"old v"}}}});
  for (const char* rule : {"* q=20s+rollups", "old *=20s+rollups", "*=20s+rollups"}) {
    test_store::World world;
    StoreOptions options = test_store::office_options();
    test_store::Node whole(world, "c", options);
    options.retention_rules = must(parse_retention({rule})).rules;
    test_store::Node thinned(world, "a", options);
    for (const SpanPtr& span : chain.live) {
      whole.offer(span);
      thinned.offer(span);
      world.scheduler.run_for(1s);
    }
    for (const std::string key : {"a", "b", "c", "new"}) {
      for (const int64_t first : {0, 55}) {
        SCOPED_TRACE(fmt::format("{} from {} under {}", key, first, rule));
        const TrendScan trend{
            .edges_ns = {time_of(first), time_of(59)}, .horizon_ns = kStartNs, .hold_ns = kHourNs};
        const SnapshotPtr snapshot = thinned.store->snapshot();
        const Selection one{{snapshot->catalog().find({"", key, "v"}).value()}};
        const auto lines = lines_of(*snapshot, one, trend, sensors);
        if (lines.ok()) {
          EXPECT_EQ(*lines, must(lines_of(*whole.store->snapshot(), one, trend, sensors)));
        } else {
          EXPECT_THAT(message_of(lines.status()), testing::HasSubstr("only its rollups left"));
          EXPECT_TRUE(key == "a" || (key != "c" && first == 0));
        }
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, Rollups, testing::Range(1, 1 + rollup_seeds(18)));

}  // namespace
}  // namespace weir::test_query

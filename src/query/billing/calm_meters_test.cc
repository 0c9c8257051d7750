// Whenever a meter is shown to be calm, judging each of its readings finds nothing either.
#include "query/billing/calm_meters.h"

#include "query/billing/meter_weeks.h"
#include "query/scan/test_rollups.h"

namespace weir::test_query {
namespace {

constexpr uint64_t kFraction = 1'000'000;

class RolledUp {
 public:
  explicit RolledUp(const Chain& chain) {
    node_.options.rollup_seals = 1;
    node_.start();
    node_.offer(chain.sealed);
    world_.scheduler.run_for(5s);
  }
  SnapshotPtr snapshot() const { return node_.store->snapshot(); }

 private:
  test_store::World world_;
  test_store::Node node_{world_, "a"};
};

struct Billing {
  std::map<SeriesId, MeterHistory> calm(std::vector<SeriesId> meters) const {
    const Selection range = weeks_around(metering, std::move(meters));
    return must(read_calm_meters(scan, range, range.to_ns == metering.horizon_ns, {}));
  }

  Snapshot snapshot;
  Metering metering;
  SensorCatalog sensors;
  CollectedPages pages;
  PageBuilder out{pages};
  MeterScan scan{snapshot, metering, sensors, kFraction, {}, out};
};

// A register of random habits, whose troubles are often near to what a bill lets pass.
class RandomMeter {
 public:
  explicit RandomMeter(int seed) : chain_(seed) {
    const int64_t period_ns = pick({1, 1, 2, 7, 25, 60, 900, 900, 86'400}) * kSecondNs;
    const int64_t count = period_ns < 60 * kSecondNs ? 60'000 : pick({400, 6000});
    const int64_t jitter_ns = period_ns / 100 * pick({0, 0, 2, 30});
    const int64_t trouble_every = count / pick({1, 3, 10, 100}) * pick({1, 1, 100});
    const double usual = static_cast<double>(pick({7, 40, 100, 500, 100'000})) / 100;
    const double noise = static_cast<double>(pick({0, 1, 10})) / 1000;
    const int64_t refresh = pick({1, 1, 1, 5});
    const bool is_float = below(3) == 0;
    start_ns_ = end_ns_ = start_of_week(week_of(kStartNs)) - below(count * period_ns);
    if (below(2) == 0) start_ns_ = end_ns_ -= end_ns_ % Summary::kGrainNs;
    test_store::Tick tick{.closes_seal = true};
    double energy = 1000;
    double shown = energy;
    for (int64_t index = 0, trouble = 0, left = 0; index < count; ++index, --left) {
      if (left <= 0) trouble = 0;
      if (below(trouble_every) == 0) {
        trouble = pick({kRest, kRest, kFreeze, kFreeze, kSilence, kSilence, kBurst, kBurst, kLeap,
                        kLeap, kHidden, kZero});
        left = trouble == kLeap ? 1 : pick({1, 2, 3, 10, 40, 70, 300});
      }
      double rise = usual * (1 + noise * static_cast<double>(below(200) - 100));
      if (trouble == kBurst || trouble == kHidden) rise *= static_cast<double>(pick({2, 3, 5}));
      if (trouble == kLeap)
        rise *= static_cast<double>(below(8 * std::max<int64_t>(1, 60 * kSecondNs / period_ns)));
      if (trouble != kRest) energy += rise;
      if (trouble != kFreeze && index % refresh == 0) shown = energy;
      const double value = trouble == kZero ? 0 : std::floor(shown);
      if (trouble != kSilence && trouble != kHidden) {
        tick.writes.push_back(is_float ? real("m", end_ns_, value + 0.001)
                                       : whole("m", end_ns_, static_cast<int64_t>(value)));
      }
      end_ns_ += period_ns + below(jitter_ns + 1);
      if (below(count / 10) == 0 || index + 1 == count)
        chain_.add(std::exchange(tick, {.closes_seal = true}));
    }
    quarter_rise_ = usual * Summary::kGrainNs / static_cast<double>(period_ns);
    energy_ = energy;
  }

  const Chain& chain() const { return chain_; }

  Metering random_metering() {
    Metering metering{.horizon_ns = end_ns_ + pick({0, 100 * kWeekNs}),
                      .tolerance_ns = pick({0, 10, 60, 60, 60, 3600}) * kSecondNs,
                      .step_ns = Summary::kGrainNs};
    const int64_t grain_ns = pick({1, Summary::kGrainNs, Summary::kGrainNs});
    const int64_t from_ns = start_ns_ + (below(5) == 0 ? 0 : below(end_ns_ - start_ns_));
    const int64_t to_ns = from_ns + below(end_ns_ - from_ns) + grain_ns;
    metering.edges_ns = {from_ns - from_ns % grain_ns, to_ns - to_ns % grain_ns};
    metering.horizon_ns = std::max(metering.horizon_ns, to_ns + metering.tolerance_ns);
    const auto share = [&](double whole) {
      return 1 + static_cast<uint64_t>(whole * static_cast<double>(below(300)) / 100);
    };
    if (below(3) == 0) metering.energy_max = share(quarter_rise_) * pick({1, 1, 10});
    if (below(3) == 0) metering.modulus = share(energy_ / static_cast<double>(pick({1, 30, 300})));
    return metering;
  }

 private:
  enum Trouble : uint8_t { kRest = 1, kFreeze, kSilence, kBurst, kLeap, kHidden, kZero };

  int64_t below(int64_t end) { return static_cast<int64_t>(chain_.random() % end); }
  int64_t pick(std::initializer_list<int64_t> all) { return all.begin()[below(std::ssize(all))]; }

  Chain chain_;
  int64_t start_ns_ = 0;
  int64_t end_ns_ = 0;
  double quarter_rise_ = 0;
  double energy_ = 0;
};

void expect_nothing_found(const MeterHistory& calm, const MeterHistory& judged) {
  for (const Reading& edge : calm.readings) {
    const auto same = std::ranges::find(judged.readings, edge.time_ns, &Reading::time_ns);
    ASSERT_NE(same, judged.readings.end());
    EXPECT_TRUE(same->value == edge.value && !same->may_lag && (same->flags & kStray) == 0);
  }
  for (const Reading& reading : judged.readings) {
    if (reading.time_ns <= calm.readings.front().time_ns ||
        reading.time_ns > calm.readings.back().time_ns)
      continue;
    ASSERT_EQ(spell_flags(reading.flags), "ok");
  }
  EXPECT_EQ(calm.left_out, judged.left_out);
}

TEST(CalmMeters, HaveNothingThatJudgingWouldFind) {
  const int seeds = rollup_seeds(300);
  std::array<int, 2> proofs{};
  for (int seed = 1; seed <= seeds && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RandomMeter meter(seed);
    const RolledUp store(meter.chain());
    for (int bill = 0; bill < 20; ++bill) {
      const bool from_rollups = bill % 2 == 1;
      Billing billing{storage::with_rollups(*store.snapshot(), from_rollups),
                      meter.random_metering()};
      const auto calm = billing.calm({0});
      if (calm.empty()) continue;
      ++proofs[bill % 2];
      const auto compare = [&](const MeterHistory& judged) {
        expect_nothing_found(calm.at(0), judged);
        return ok();
      };
      ASSERT_EQ(judge_meters(billing.scan, {{0}}, Verdicts::of_all_readings, compare), ok());
    }
  }
  fmt::print("of {} bills each, {} were calm\n", 10 * seeds, fmt::join(proofs, " and "));
  EXPECT_GT(std::ranges::min(proofs), seeds / 2);
}

TEST(CalmMeters, OrdinaryOnesAreSoFromRollupsAndFromRawRows) {
  Chain chain(1);
  constexpr int64_t kSeconds = 30'000;
  const int64_t start_ns = start_of_week(week_of(kStartNs)) - 4 * kHourNs;
  test_store::Tick tick{.closes_seal = true};
  for (int64_t second = 0; second <= kSeconds; ++second) {
    const int64_t time_ns = start_ns + second * kSecondNs;
    const int64_t working_s = second - std::clamp<int64_t>(second - 13'000, 0, 600);
    tick.writes.push_back(real("steady", time_ns, 5 + 0.013 * static_cast<double>(second)));
    tick.writes.push_back(whole("coarse", time_ns, 5 + second * 2 / 5));
    tick.writes.push_back(whole("resting", time_ns, 5 + 9 * working_s));
    if (second / 500 != 24) tick.writes.push_back(whole("cut_off", time_ns, 5 + 9 * second));
    if (second % 900 == 0) tick.writes.push_back(whole("slow", time_ns, 5 + 9 * second));
    if (second % 3750 == 0) chain.add(std::exchange(tick, {.closes_seal = true}));
  }
  const RolledUp store(chain);
  Metering metering{.edges_ns = {start_ns + 3 * kHourNs, start_ns + 7 * kHourNs},
                    .horizon_ns = start_ns + kSeconds * kSecondNs,
                    .tolerance_ns = 60 * kSecondNs,
                    .step_ns = Summary::kGrainNs};
  for (const bool is_declared : {false, true}) {
    metering.energy_max = is_declared ? 12'000 : 0;
    metering.modulus = is_declared ? 1'000'000 : 0;
    for (const bool from_rollups : {false, true}) {
      Billing billing{storage::with_rollups(*store.snapshot(), from_rollups), metering};
      EXPECT_EQ(billing.calm({0, 1, 2, 3, 4}).size(), 5) << is_declared << from_rollups;
    }
    expect_same_with_rollups(*store.snapshot(), {{0, 1, 2, 3, 4}}, EnergyTotalScan{metering});
  }
}

}  // namespace
}  // namespace weir::test_query

// Whole sites are drafted in tests/test_sensors.py. These are the edges.
#include "query/sensors/sensor_draft.h"

#include <gmock/gmock.h>

#include <numeric>
#include <random>

namespace weir {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr int64_t kQuarterNs = Duration(15min).count();

// Read each quarter hour for 60 days. While it is frozen, it repeats its last reading.
Draft draft_of_meter(uint64_t seed, const std::function<double(int quarter)>& load,
                     const std::function<bool(int quarter)>& is_frozen) {
  std::mt19937 random(seed);
  std::vector<DraftSample> samples;
  double total = 1000;
  for (int quarter = 0; quarter < 60 * 96; ++quarter) {
    const bool repeats = quarter > 0 && is_frozen(quarter);
    samples.push_back({quarter * kQuarterNs, repeats ? samples.back().value : total});
    total += load(quarter) * static_cast<double>(20 + random() % 300);
  }
  Draft draft;
  draft_rests(samples, draft);
  return draft;
}

TEST(SensorDraft, ALostUpdateEachNightIsNoRestThoughEachHidesInTheLoad) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    // The load is low at night, so no catch-up stands out.
    const auto load = [](int quarter) { return quarter % 96 < 30 ? 1 : 5; };
    const Draft draft = draft_of_meter(seed, load, [](int quarter) { return quarter % 96 == 9; });
    EXPECT_EQ(draft.sensor.rests, std::nullopt) << seed;
    EXPECT_THAT(draft.notes, ElementsAre(HasSubstr("frozen")));
  }
}

TEST(SensorDraft, OneLongStandstillSetsNoHabit) {
  const auto load = [](int quarter) {
    return quarter % 96 >= 48 && quarter / 96 / 10 != 3 ? 1 : 0;
  };
  const Draft draft = draft_of_meter(1, load, [](int) { return false; });
  EXPECT_EQ(draft.sensor.rests, 20h);
  EXPECT_THAT(draft.notes, ElementsAre(HasSubstr("taken to rest"), HasSubstr("not its habit")));
}

TEST(SensorDraft, AMeasurementWithTwoSamplesOrOneCalmSilenceGetsNoHold) {
  std::vector<DraftSample> ramp;
  ramp.reserve(200);
  for (int step = 0; step < 200; ++step) {
    ramp.push_back({(step + (step >= 100 ? 1000 : 0)) * kQuarterNs, 100.5 + step});
  }
  for (const DraftSamples samples : {DraftSamples(ramp), DraftSamples(ramp).first(2)}) {
    Draft draft;
    draft_hold(samples, draft);
    EXPECT_EQ(draft.sensor.hold, std::nullopt);
    EXPECT_THAT(draft.notes, ElementsAre(HasSubstr("Give a hold")));
  }
}

std::optional<Duration> hold_of(const std::vector<int>& quarters,
                                const std::vector<double>& values) {
  std::vector<DraftSample> samples;
  samples.reserve(quarters.size());
  for (const int quarter : quarters) {
    samples.push_back({quarter * kQuarterNs, values[samples.size() % values.size()]});
  }
  Draft draft;
  draft_hold(samples, draft);
  return draft.sensor.hold;
}

TEST(SensorDraft, WhatKeepsAPaceIsPolledThoughItsValuesCouldBeStates) {
  std::vector<int> polls(500);
  std::iota(polls.begin(), polls.end(), 0);
  polls.erase(polls.begin() + 100, polls.begin() + 401);
  EXPECT_EQ(hold_of(polls, {31, 28, 35, 30, 12}), 45min);
  EXPECT_EQ(hold_of(polls, {0, 1}), std::nullopt);  // a watchdog, or a time switch at rest
  EXPECT_EQ(hold_of({0, 1, 2, 4, 5}, {20.5, 21.5, 19.1}), 1h);
  EXPECT_EQ(hold_of({0, 96, 192}, {0, 1}), Sensor::kForever);
  EXPECT_EQ(hold_of({0, 5, 90, 400, 410}, {12, 13}), Sensor::kForever);
}

TEST(SensorDraft, AnyTimesAndValuesGiveADraftThatCanBeDeclared) {
  std::mt19937_64 random(1);
  const std::array values{0.0, 1.0, 7.0, -1e308, 1e308, 5e-324, 65535.0, 1.8e19};
  for (int round = 0; round < 2000; ++round) {
    std::set<int64_t> times{INT64_MIN, INT64_MAX};
    while (times.size() < 2 + round % 40U) times.insert(int64_t(random()) >> random() % 64);
    std::vector<DraftSample> samples;
    samples.reserve(times.size());
    for (const int64_t time_ns : times) samples.push_back({time_ns, values[random() % 8]});
    if (round % 2 == 0) {
      for (size_t at = 1; at < samples.size(); ++at) {
        samples[at].value = std::max(samples[at].value, samples[at - 1].value);
      }
    }
    Draft draft;
    for (const auto step : {draft_hold, draft_rests, draft_energy_max, draft_modulus}) {
      step(samples, draft);
    }
    EXPECT_GT(draft.sensor.hold.value_or(1s), 0s);
    EXPECT_GT(draft.sensor.energy_max.value_or(1), 0);
  }
}

}  // namespace
}  // namespace weir

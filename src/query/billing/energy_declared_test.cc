// What `rests`, `fillers` and the other declarations settle, and what they cannot.
#include <gmock/gmock.h>

#include <random>

#include "query/billing/test_meter.h"

namespace weir::test_query {
namespace {

using testing::AllOf;
using testing::HasSubstr;

constexpr int kDay = 96;  // times are in quarter hours
constexpr Sensor::Millionths kOne = 1'000'000;

// Read every `step` quarter hours, from a day before quarter 0 to quarter `last`.
test_store::Tick readings(int last, const std::function<int64_t(int at)>& shown, int step = 1) {
  test_store::Tick tick;
  for (int at = -kDay; at <= last; at += step) {
    tick.writes.push_back(whole("m", at * kQuarterNs, shown(at)));
  }
  return tick;
}

int64_t steady(int at) { return 200'000 + at * 500; }
int64_t stops(int at) { return steady(std::min(at, 80)); }

TEST(EnergyDeclared, AnEdgeInAStandstillIsWithheldUnlessRestsCoversAllOfIt) {
  const Meter meter(readings(200, [](int at) { return stops(at) + std::max(at - 120, 0) * 500; }));
  EXPECT_THAT(meter.total(0, kDay).reason,
              AllOf(HasSubstr("at 240000 from 1970-01-01T20:00:00"),
                    HasSubstr("to 1970-01-02T06:00:00"), HasSubstr("declare rests")));
  EXPECT_THAT(meter.total(0, kDay, resting(9h)).reason, HasSubstr("raise its declared rests"));
  EXPECT_EQ(meter.total(0, kDay, resting(10h)).amount, 40'000);
  EXPECT_EQ(meter.total(0, 79).amount, 39'500);
  EXPECT_EQ(meter.total(0, 121).amount, 40'500);
}

TEST(EnergyDeclared, AStandstillIsMeasuredWholeHoweverFarItReachesBeyondThePeriod) {
  const Meter meter(readings(600 * kDay, stops, 16));
  for (const int day : {1, 300, 560}) {
    const auto total = [&](int days) {
      return meter.total(day * kDay, (day + 30) * kDay, resting(days * 24h));
    };
    EXPECT_EQ(total(598).flags, "stuck") << day;
    EXPECT_EQ(total(600).amount, 0) << day;
  }
}

TEST(EnergyDeclared, AStandstillThatNoReadingShowsAtTheEdgeNeedsRestsToo) {
  test_store::Tick tick = readings(80, steady);
  tick.writes.push_back(whole("m", 120 * kQuarterNs, steady(80)));
  EXPECT_THAT(Meter(tick).total(0, kDay).reason, HasSubstr("declare rests"));
  EXPECT_EQ(Meter(tick).total(0, kDay, resting(10h)).amount, 40'000);
}

// Frozen for 100 readings, and then made up for evenly in `steps`.
int64_t catches_up(int at, int steps) {
  if (at <= 100) return steady(std::min(at, 0));
  return steady(at) - 50'000 * std::max(100 + steps - at, 0) / steps;
}

TEST(EnergyDeclared, AnEdgeWaitsForTheEndOfALongCatchUp) {
  for (const int steps : {100, 350}) {
    const Meter meter(readings(900, [&](int at) { return catches_up(at, steps); }));
    EXPECT_EQ(meter.total(-9, 99 + steps).flags, "stuck");
    EXPECT_EQ(meter.total(-9, 100 + steps).amount, steady(100 + steps) - steady(-9));
  }
}

// Its readings are just those of a site that rested, and then took a fifth more.
TEST(EnergyDeclared, AnEdgeInAGentleCatchUpHasItsReadingAndTheNextPeriodHasTheRest) {
  const Meter meter(readings(900, [](int at) { return catches_up(at, 500); }));
  EXPECT_EQ(meter.total(-9, 200).amount, catches_up(200, 500) - steady(-9));
  EXPECT_EQ(meter.total(200, 700).amount, steady(700) - catches_up(200, 500));
}

TEST(EnergyDeclared, AWideToleranceExcusesNoFreeze) {
  const Meter meter(readings(200, [](int at) { return steady(at == kDay ? at - 1 : at); }));
  EXPECT_EQ(meter.total(0, kDay, {.tolerance_ns = 60 * kMinuteNs}).flags, "stuck");
}

TEST(EnergyDeclared, ARegisterThatIsRefreshedHourlyGivesNoQuarterHours) {
  const Meter meter(readings(600, [](int at) { return steady(at - (at + kDay) % 4); }));
  for (const Interval& one : meter.intervals(0, kDay)) EXPECT_EQ(one.line(), "? stuck");
}

TEST(EnergyDeclared, AMeterWithUnderThreeRisesNeedsEnergyMax) {
  const auto total = [](int64_t last, uint64_t energy_max) {
    return Meter({.writes = {whole("m", 0, 1000), whole("m", kDay * kQuarterNs, last)}})
        .total(0, kDay, {.energy_max = energy_max});
  };
  EXPECT_THAT(total(99'000'000, 0).reason, HasSubstr("energy_max"));
  EXPECT_EQ(total(99'000'000, 600).flags, "jump");
  EXPECT_EQ(total(49'000, 600).amount, 48'000);
}

TEST(EnergyDeclared, SolarMetersThatAreReadDailyAreAllBilledOnceTheyMayRest) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    std::mt19937_64 random(seed);
    std::vector<int64_t> kwh{86'000};
    while (kwh.size() < 252)
      kwh.push_back(kwh.back() + (random() % 6 == 0 ? 0 : 1 + random() % 40));
    const Meter meter(readings(250 * kDay, [&](int at) { return kwh[at / kDay + 1]; }, kDay));
    for (int day = 30; day < 210; day += 30) {
      const auto taken = static_cast<double>(kwh[day + 31] - kwh[day + 1]);
      EXPECT_EQ(meter.total(day * kDay, (day + 30) * kDay).amount.value_or(taken), taken);
      EXPECT_EQ(meter.total(day * kDay, (day + 30) * kDay, resting(168h)).amount, taken);
    }
  }
}

TEST(EnergyDeclared, AFillerIsNoReading) {
  const auto tick =
      readings(300, [](int at) { return std::min<int64_t>(32'767, 32'000 + at * 5); });
  const Metering idles = resting(Sensor::kForever);
  const Meter meter(tick, {.fillers = {32'767}});
  EXPECT_EQ(meter.total(0, 200, idles).flags, "gap,filler");
  EXPECT_EQ(meter.total(0, 150, idles).amount, 750);

  test_store::Tick floats;
  for (int at = 0; at < 20; ++at) {
    floats.writes.push_back(real("m", at * kQuarterNs, at / 4 == 2 ? 9999.99F : 100 + at));
  }
  const Total total = Meter(floats).total(0, 19, {.fillers = {{-1, 9999.99}}});
  EXPECT_EQ(total.amount, 19);
  EXPECT_EQ(total.flags, "filler");
}

TEST(EnergyDeclared, TheCatalogsAmountsAreUnscaledAndForAQuarterHour) {
  test_store::Tick tick;
  for (int at = 0; at < 200; ++at) {
    tick.writes.push_back(real("m", at * kQuarterNs, (65'000 + at * 15) % 65'536 / 10.0));
  }
  const auto meter = [&](Sensor::Millionths energy_max) {
    return Meter(tick, {.modulus = 65'536 * kOne / 10, .energy_max = energy_max});
  };
  EXPECT_EQ(meter(kOne * 3 / 2).total(0, kDay).amount, 144);
  EXPECT_EQ(meter(kOne * 3 / 2).total(0, kDay, {.scale = 10}).amount, 1440);
  EXPECT_EQ(meter(kOne * 3 / 2).intervals(35, 36, {.scale = 10}).at(0).line(), "15 rollover");
  EXPECT_EQ(meter(kOne).total(0, 9).flags, "jump");
  EXPECT_EQ(meter(kOne).total(0, 9, {.energy_max = 2}).amount, 13.5);
}

TEST(EnergyDeclared, AnArgumentOutranksTheCatalogsRests) {
  const Meter meter(readings(120, stops), {.rests = 12h});
  EXPECT_EQ(meter.total(0, kDay).amount, 40'000);
  EXPECT_EQ(meter.total(0, kDay, resting(0h)).flags, "stuck");
}

TEST(EnergyDeclared, AnEdgeWhoseQualityDoesNotSayGoodIsWithheldUntilThatIsDeclared) {
  test_store::Tick tick = readings(200, steady);
  for (const auto& [at, code] : {std::pair(-kDay, 192), {kDay, 64}, {kDay + 1, 192}}) {
    tick.writes.push_back(whole("m Quality", at * kQuarterNs, code));
  }
  const Meter meter(tick);
  EXPECT_THAT(meter.total(0, kDay).reason, HasSubstr("declare quality and good"));
  EXPECT_EQ(meter.intervals(0, 1).at(0).line(), "? unknown_quality");
  const Metering declared{.quality = QualityFilter{"Quality", "192"}};
  EXPECT_EQ(meter.total(0, kDay, declared).flags, "gap,bad_quality");
  EXPECT_EQ(meter.total(0, kDay + 1, declared).amount, 48'500);
  const Meter listed(tick, {.quality = declared.quality});
  EXPECT_EQ(listed.total(0, kDay).flags, "gap,bad_quality");
  EXPECT_EQ(listed.total(0, kDay + 1).amount, 48'500);
  EXPECT_EQ(listed.total(0, kDay, {.quality = QualityFilter{"Quality", "*"}}).amount, 48'000);
}

// A collector that has frozen may repeat its last quality too.
TEST(EnergyDeclared, AGoodQualityDoesNotVouchForAStandstill) {
  test_store::Tick tick = readings(120, stops);
  tick.writes.push_back(whole("m q", -kDay * kQuarterNs, 0));
  EXPECT_EQ(Meter(tick).total(0, kDay, {.quality = QualityFilter{"q", "0"}}).flags, "stuck");
}

// Each of these reads just like a sound meter at a site with another load.
TEST(EnergyDeclared, ATotalIsTheDifferenceOfTwoReadingsThatPassTheDeclaredChecks) {
  const std::vector<std::function<int64_t(int)>> faults{
      [](int at) { return steady(at) - (at == kDay ? 300 : 0); },  // a wrong reading
      [](int at) { return steady(at) + (at > 50 ? 900 : 0); },     // an exchange
      [](int at) { return steady(at == kDay || at == kDay + 1 ? kDay - 1 : at); }};  // a freeze
  for (const auto& shown : faults) {
    const Meter meter(readings(200, shown));
    EXPECT_EQ(meter.total(0, kDay, resting(1h, {.energy_max = 1500})).amount,
              shown(kDay) - shown(0));
    EXPECT_EQ(meter.total(0, kDay + 2, {.energy_max = 600}).flags, "jump");
  }
}

}  // namespace
}  // namespace weir::test_query

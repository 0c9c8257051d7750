#include <gmock/gmock.h>

#include "query/billing/energy_limit.h"
#include "query/billing/test_meter.h"

namespace weir::test_query {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::vector<std::string> lines_of(const std::vector<Interval>& intervals) {
  std::vector<std::string> lines;
  std::ranges::transform(intervals, std::back_inserter(lines), &Interval::line);
  return lines;
}

// The first three quarter hours, of readings given as minute and value.
template <class Value = int64_t>
std::vector<std::string> bill(const std::vector<std::pair<double, Value>>& readings,
                              const Metering& metering = {}) {
  test_store::Tick tick;
  for (const auto& [minute, value] : readings) {
    const Cell cell = Cell::of(value);
    tick.writes.push_back({"m", std::llround(minute * kMinuteNs), cell.type, cell.bits});
  }
  return lines_of(Meter(tick).intervals(0, 3, metering));
}

// Read every quarter hour from a day before quarter 0 to quarter `last`.
Meter meter_of(int last, const std::function<int64_t(int quarter)>& register_at) {
  test_store::Tick tick;
  for (int quarter = -96; quarter <= last; ++quarter) {
    tick.writes.push_back(whole("m", quarter * kQuarterNs, register_at(quarter)));
  }
  return Meter(tick);
}

TEST(Energy, TheReadingNearestToAnEdgeCloses) {
  EXPECT_THAT(
      bill({{0.5, 100}, {14.2, 110}, {15.1, 111}, {15.5, 113}, {29.9, 120}, {30.2, 121}, {45, 150}},
           {.energy_max = 50}),
      ElementsAre("11 ok", "9 ok", "30 ok"));
}

TEST(Energy, WithoutAReadingAtAnEdgeBothSidesAreFlagged) {
  EXPECT_THAT(bill({{0, 100}, {10, 110}, {20, 120}, {30, 130}, {45, 150}}),
              ElementsAre("10 gap", "20 gap", "20 ok"));
}

TEST(Energy, ARolloverNeedsItsModulus) {
  const std::vector<std::pair<double, int64_t>> readings{{0, 980}, {15, 995}, {30, 2}, {45, 20}};
  EXPECT_THAT(bill(readings, {.energy_max = 50}), ElementsAre("15 ok", "? reset", "18 ok"));
  EXPECT_THAT(bill(readings, {.modulus = 1000}), ElementsAre("15 ok", "7 rollover", "18 ok"));
  EXPECT_THAT(bill({{0, 500}, {15, 520}, {30, 5}, {45, 20}}, {.modulus = 1000, .energy_max = 50}),
              ElementsAre("20 ok", "? reset", "15 ok"));
}

TEST(Energy, AZeroAtARolloverMayBeStraySoOnlyTheSumIsSure) {
  EXPECT_THAT(bill({{0, 980}, {15, 995}, {30, 0}, {45, 20}}, {.modulus = 1000, .energy_max = 50}),
              ElementsAre("15 ok", "? missing,stray_zero", "25 gap,rollover"));
}

TEST(Energy, AStrayZeroIsIgnoredAndAResetIsNot) {
  EXPECT_THAT(bill({{0, 100}, {5, 0}, {6, 0}, {7, 0}, {15, 110}, {20, 0}, {30, 4}, {45, 9}}),
              ElementsAre("10 stray_zero", "? reset", "5 ok"));
}

TEST(Energy, AStrayZeroLongBeforeThePeriodDoesNotBillTheWholeRegister) {
  EXPECT_THAT(
      bill({{-9000, 95000}, {-3000, 0}, {15, 95100}, {30, 95150}, {45, 95200}}, {.energy_max = 50}),
      ElementsAre("100 gap", "50 ok", "50 ok"));
}

TEST(Energy, AZeroThatNothingFollowsIsNotGuessedAt) {
  EXPECT_THAT(bill({{0, 100}, {15, 110}, {30, 0}}), ElementsAre("10 ok", "? reset", "? missing"));
}

TEST(Energy, ALeapIsSuspectOrPastALimitUnknown) {
  const std::vector<std::pair<double, int64_t>> readings{
      {0, 1}, {15, 11}, {30, 90011}, {45, 90020}};
  EXPECT_THAT(bill(readings), ElementsAre("10 ok", "? suspect", "9 ok"));
  EXPECT_THAT(bill(readings, {.energy_max = 50}), ElementsAre("10 ok", "? jump", "9 ok"));
}

TEST(Energy, FloatsCountIfScalingMakesThemWholeOrLeavesUnderAThousandth) {
  const std::vector<std::pair<double, double>> readings{
      {0, 1234567.1}, {15, 1234567.4}, {20, 1234567.45}, {30, 1234567.6}, {45, 1234568}};
  EXPECT_THAT(bill(readings, {.scale = 10}), ElementsAre("3 ok", "2 unreadable", "4 ok"));
  EXPECT_THAT(bill(readings, {.scale = 1000}), ElementsAre("300 ok", "200 ok", "400 ok"));
  const std::vector<std::pair<double, double>> narrow{
      {0, 1234.1F}, {15, 1234.4F}, {30, 1234.6F}, {45, 1235.1F}};
  EXPECT_THAT(bill(narrow, {.scale = 10}), ElementsAre("3 ok", "2 ok", "5 ok"));
  EXPECT_THAT(bill(narrow, {.scale = 1000}), ElementsAre("300 ok", "200 ok", "500 ok"));
}

TEST(Energy, AnExchangeBeforeThePeriodIsSeenInTheIntervalThatItSpoils) {
  const Meter meter(
      {.writes = {whole("m", -60 * kMinuteNs, 500), whole("m serial", -60 * kMinuteNs, 1),
                  whole("m serial", -20 * kMinuteNs, 2), whole("m", 15 * kMinuteNs, 7000)}});
  EXPECT_THAT(lines_of(meter.intervals(0, 1, {.serial_field = "serial"})),
              ElementsAre("? gap,exchange"));
}

TEST(Energy, AnIdleMetersGlitchOnAnEdgeBillsNothing) {
  const Meter meter = meter_of(200, [](int quarter) { return quarter == 0 ? 1421 : 15'000'000; });
  EXPECT_THAT(lines_of(meter.intervals(-1, 2, resting(168h))),
              ElementsAre("? missing,glitch", "0 gap", "0 ok"));
  EXPECT_EQ(meter.total(0, 96, resting(168h)).amount, 0);
  EXPECT_EQ(meter.total(-96, 0, resting(168h)).amount, 0);
}

TEST(Energy, AWildLastReadingIsNotBilled) {
  const Meter meter = meter_of(96, [](int at) { return at == 96 ? 4294967295 : 99000 + at * 500; });
  EXPECT_THAT(meter.total(0, 96).reason, HasSubstr("to 4294967295 at 1970-01-02T00:00:00"));
  EXPECT_EQ(meter.total(0, 95).amount, 95 * 500);
  const Meter twice({.writes = {whole("m", 0, 7000), whole("m", 96 * kQuarterNs, 4294967295)}});
  EXPECT_EQ(twice.total(0, 96).flags, "suspect");
}

TEST(Energy, AnExchangeToAHigherRegisterNeedsNoSerialNumber) {
  const Meter meter = meter_of(8, [](int at) { return 200'000 + at * 1000 + (at > 1) * 60'193; });
  EXPECT_THAT(lines_of(meter.intervals(0, 3)), ElementsAre("1000 ok", "? suspect", "1000 ok"));
  EXPECT_EQ(meter.total(0, 3).flags, "suspect");
  EXPECT_EQ(meter.total(0, 3, {.energy_max = 70'000}).amount, 63'193);
}

TEST(Energy, ASmallFallCastsDoubtOnBothItsSides) {
  const Meter meter = meter_of(9, [](int at) { return 200'000 + at * 500 + (at == 2) * 700; });
  EXPECT_THAT(lines_of(meter.intervals(0, 5)),
              ElementsAre("500 ok", "? suspect", "? reset", "? suspect", "500 ok"));
}

TEST(Energy, AFrozenValueThatCatchesUpDoesNotCloseAPeriod) {
  const Meter meter = meter_of(99, [](int at) { return 200'000 + (at / 20 == 1 ? 20 : at) * 500; });
  EXPECT_EQ(meter.total(0, 30).flags, "stuck");
  // The value may have frozen early in the step to its first reading.
  EXPECT_EQ(meter.total(0, 20).flags, "stuck");
  EXPECT_EQ(meter.total(0, 19).amount, 9500);
  EXPECT_EQ(meter.total(0, 30, resting(24h)).flags, "stuck");
}

TEST(Energy, ATemporaryMeterIsNoGlitch) {
  const Meter meter = meter_of(99, [](int at) {
    return at / 20 == 1 ? at * 500 : 200'000 + (at < 20 ? at : at - 20) * 500;
  });
  EXPECT_EQ(meter.total(0, 96).flags, "reset,suspect");
}

TEST(Energy, ASilenceThatBeganBeforeThePeriodRaisesTheLimitToo) {
  EXPECT_THAT(bill({{-150, 0}, {15, 440}, {30, 480}, {45, 520}}, {.energy_max = 50}),
              ElementsAre("440 gap", "40 ok", "40 ok"));
}

TEST(Energy, EveryZeroAfterAResetIsAReading) {
  test_store::Tick tick{.writes = {whole("m", 0, 900)}};
  for (int minute = 1; minute <= 30; ++minute) {
    tick.writes.push_back(whole("m", minute * kMinuteNs, 0));
  }
  for (const Interval& interval : Meter(tick).intervals(0, 2)) EXPECT_EQ(interval.readings, 15);
}

TEST(Energy, AResetThatRestsAtZeroIsNoRollover) {
  const auto resets = [](int at) {
    return at < 10 ? 900'000 + at * 2000 : std::max(at - 200, 0) * 2000;
  };
  EXPECT_EQ(meter_of(400, resets).total(0, 300, {.modulus = 1'000'000}).amount, std::nullopt);
  const auto turns = [](int at) {
    return at >= 10 && at < 70 ? 0 : (900'000 + at * 2000) % 1'000'000;
  };
  EXPECT_EQ(meter_of(400, turns).total(0, 300, {.modulus = 1'000'000}).amount, 600'000);
}

// Read every quarter hour, but not between quarters 10 and `resumed`.
test_store::Tick turning(int resumed, int64_t modulus) {
  test_store::Tick tick;
  for (int at = -96; at <= 900; ++at) {
    if (at > 10 && at < resumed) continue;
    tick.writes.push_back(whole("m", at * kQuarterNs, (300'000 + at * 2000) % modulus));
  }
  return tick;
}

TEST(Energy, ASilenceThatHadTimeForAWholeTurnProvesNothing) {
  const Metering metering{.modulus = 1'000'000};
  EXPECT_EQ(Meter(turning(200, 1'000'000)).total(0, 800, metering).amount, 1'600'000);
  EXPECT_THAT(Meter(turning(540, 1'000'000)).total(0, 800, metering).reason,
              HasSubstr("whole turn"));
  // The register reads the same on both sides of this one.
  const Meter exactly(turning(510, 1'000'000));
  EXPECT_EQ(exactly.total(0, 100, metering).flags, "gap");
  EXPECT_EQ(exactly.intervals(509, 510, metering).at(0).line(), "? gap,turn");
}

TEST(Energy, ATotalKeepsToTheLimitInEachQuarterHour) {
  test_store::Tick tick;
  for (int minute = 0; minute <= 600; ++minute) {
    const int extra = std::clamp(minute - 300, 0, 15);
    tick.writes.push_back(whole("m", minute * kMinuteNs, 7000 + minute * 100 + extra));
  }
  EXPECT_EQ(Meter(tick).total(0, 40, {.energy_max = 1515}).amount, 60'015);
  EXPECT_EQ(Meter(tick).total(0, 40, {.energy_max = 1514}).flags, "jump");
  EXPECT_EQ(Meter(tick).total(0, 20, {.energy_max = 1500}).amount, 30'000);
}

TEST(Energy, AWideToleranceDoesNotTightenATotalsLimit) {
  for (const int late_minutes : {20, -20}) {
    test_store::Tick tick;
    for (int hour = -24; hour <= 48; ++hour) {
      tick.writes.push_back(
          whole("m", (hour * 60 + late_minutes) * kMinuteNs, 90'000 + hour * 1000));
    }
    const auto total = [&](uint64_t energy_max) {
      return Meter(tick).total(0, 96, {.tolerance_ns = 30 * kMinuteNs, .energy_max = energy_max});
    };
    EXPECT_EQ(total(250).amount, 24'000) << late_minutes;
    EXPECT_EQ(total(249).flags, "jump") << late_minutes;
  }
}

TEST(Energy, ALongMonthIsOneStep) {
  constexpr int64_t kDayNs = 96 * kQuarterNs;
  const std::vector<int64_t> edges_ns{0, 31 * kDayNs, 59 * kDayNs, 90 * kDayNs};
  const EnergyLimit limit(10, 30 * kDayNs, kMinuteNs, edges_ns);
  EXPECT_EQ(limit.between(0, 31 * kDayNs), 10);
  EXPECT_EQ(limit.between(59 * kDayNs - kMinuteNs, 90 * kDayNs + kMinuteNs), 10);
  EXPECT_EQ(limit.between(0, 32 * kDayNs), 20);
  EXPECT_EQ(limit.between(-30 * kDayNs, 90 * kDayNs), 40);
}

// Read every minute, with a serial number each midnight that is 2 from day 5 on.
Meter exchanged_at(int exchange_minute, int64_t offset) {
  test_store::Tick tick;
  for (int minute = 0; minute < 9 * 1440; ++minute) {
    const int64_t value = 900'000 + minute * 10 + (minute > exchange_minute ? offset : 0);
    tick.writes.push_back(whole("m", minute * kMinuteNs, value));
    if (minute % 1440 == 0) {
      tick.writes.push_back(whole("m serial", minute * kMinuteNs, minute < 5 * 1440 ? 1 : 2));
    }
  }
  return Meter(tick);
}

TEST(Energy, AnExchangeIsWhereTheRegisterBreaksOrElseAnywhereSinceTheLastOldNumber) {
  const Metering metering{.serial_field = "serial"};
  const Meter hidden = exchanged_at(4 * 1440 + 60, 0);
  EXPECT_EQ(hidden.total(96, 4 * 96, metering).flags, "ok");
  EXPECT_EQ(hidden.total(96, 4 * 96 + 1, metering).flags, "exchange");
  EXPECT_EQ(hidden.total(5 * 96, 7 * 96, metering).flags, "ok");
  const Meter early = exchanged_at(4 * 1440 + 60, -500'000);
  EXPECT_EQ(early.total(96, 4 * 96 + 4, metering).flags, "ok");
  EXPECT_EQ(early.total(96, 4 * 96 + 5, metering).flags, "exchange");
  EXPECT_EQ(early.total(5 * 96 - 1, 7 * 96, metering).flags, "ok");
  EXPECT_EQ(exchanged_at(5 * 1440 - 60, -500'000).total(96, 4 * 96 + 1, metering).flags, "ok");
}

TEST(Energy, AStandInThatIsNeverReadIsAnExchange) {
  for (const bool reads_zero : {false, true}) {
    test_store::Tick tick;
    for (int at = 0; at <= 300; ++at) {
      const bool away = at > 100 && at < 200;
      const int64_t value = away ? 0 : 900'000 + 500 * (at < 200 ? at : at - 99);
      if (!away || reads_zero) tick.writes.push_back(whole("m", at * kQuarterNs, value));
      tick.writes.push_back(whole("m serial", at * kQuarterNs, away ? 2 : 1));
    }
    EXPECT_THAT(Meter(tick).total(0, 300, {.serial_field = "serial"}).reason, HasSubstr("serial"));
  }
}

TEST(Energy, AFirstSerialNumberThatEndsASilenceMayBeANewMeters) {
  test_store::Tick tick = turning(200, INT64_MAX);
  tick.writes.push_back(whole("m serial", 200 * kQuarterNs, 2));
  EXPECT_EQ(Meter(tick).total(0, 800, {.serial_field = "serial"}).flags, "exchange");
  tick.writes.back().time_ns = 300 * kQuarterNs;
  EXPECT_EQ(Meter(tick).total(0, 800, {.serial_field = "serial"}).amount, 1'600'000);
}

TEST(Energy, AFastMetersNearestReadingClosesBesideAGlitch) {
  constexpr int kEdgeS = 4 * 900;
  // The glitch's first and last second and its value, and the nearest good second.
  for (const auto& [first, last, wild, nearest] : std::vector<std::array<int, 4>>{
           {-300, 1, 0, 2}, {-300, 1, 1421, 2}, {-2, 50, 99'000'000, -3}}) {
    test_store::Tick tick;
    for (int second = -kEdgeS; second <= kEdgeS; ++second) {
      const int64_t value = second >= first && second <= last ? wild : 9'000'000 + second * 1000;
      tick.writes.push_back(whole("m", (kEdgeS + second) * test_store::kSecondNs, value));
    }
    EXPECT_EQ(Meter(tick).total(0, 4).amount, (kEdgeS + nearest) * 1000) << wild;
    EXPECT_EQ(Meter(tick).total(4, 8).amount, (kEdgeS - nearest) * 1000) << wild;
  }
}

TEST(Energy, TwoBadReadingsThatFitEachOtherDoNotEndAHistory) {
  const auto garbage = [](int at) { return at < 95 ? 900'000 + at * 500 : (at - 95) * 1421; };
  EXPECT_EQ(meter_of(96, garbage).intervals(95, 96).at(0).line(), "? suspect");
  EXPECT_EQ(meter_of(99, garbage).intervals(95, 96).at(0).line(), "1421 ok");
}

TEST(Energy, AStandstillThatEndsInASilenceMayHaveCaughtUpInIt) {
  test_store::Tick tick;
  for (int at = -96; at <= 600; ++at) {
    const int shown = at > 80 && at <= 120 ? 80 : at;
    if (at <= 120 || at >= 300)
      tick.writes.push_back(whole("m", at * kQuarterNs, 200'000 + shown * 500));
  }
  EXPECT_EQ(Meter(tick).total(0, 96).flags, "stuck");
  EXPECT_EQ(Meter(tick).total(0, 79).amount, 39'500);
}

// Read every 10 seconds, from a day before quarter 0 until five days after.
Meter fast_meter_of(const std::function<int64_t(int poll)>& register_at) {
  test_store::Tick tick;
  for (int poll = -8640; poll <= 5 * 8640; ++poll) {
    tick.writes.push_back(whole("m", poll * kMinuteNs / 6, register_at(poll)));
  }
  return Meter(tick);
}

TEST(Energy, GlitchesDoNotCrowdOutTheEndOfAFastMetersFreeze) {
  for (const int64_t wild : {0, 65535}) {
    const Meter meter = fast_meter_of([&](int poll) {
      if (poll < -360 || poll > 9000) return int64_t{900'000} + poll * 10;
      return poll % 2 != 0 ? wild : 900'000 - 3600;
    });
    EXPECT_THAT(meter.total(-48, 0).flags, HasSubstr("stuck")) << wild;
  }
}

TEST(Energy, AMeterThatHasBeenBrokenForThreeWeeksIsNotBilled) {
  const auto breaks = [](int at) { return 200'000 + std::min(at, 80) * 500; };
  const double billed = meter_of(2200, breaks).total(0, 96).amount.value_or(96 * 500);
  EXPECT_EQ(billed, 96 * 500);
}

TEST(Energy, ARegisterThatSaturatesAt32767IsNotBilled) {
  const auto saturates = [](int at) { return 32'767 - std::max(80 - at, 0) * 5; };
  const double billed = meter_of(2200, saturates).total(0, 96).amount.value_or(96 * 5);
  EXPECT_EQ(billed, 96 * 5);
}

TEST(Energy, WhetherALoadIsSuspectDoesNotDependOnThePeriod) {
  for (const int again : {1500, 19'000}) {
    const Meter meter = meter_of(20'000, [&](int at) {
      return 200'000 + at * 100 + (at > 0 ? 5000 : 0) + std::clamp(at - again, 0, 9) * 5000;
    });
    const std::string line = again == 1500 ? "5100 ok" : "? suspect";
    EXPECT_EQ(meter.intervals(0, 1).at(0).line(), line);
    EXPECT_EQ(meter.intervals(0, 20'000).at(0).line(), line);
  }
}

// With silences, zeros, resets, roll-overs, leaps, fractions, and a serial number sent on its own.
test_store::Tick troubled_meter(Chain& chain) {
  const auto one_in = [&](uint64_t count) { return chain.random() % count == 0; };
  test_store::Tick tick{.writes = {whole("m", 0, 1)}};
  int64_t value = 1;
  int64_t serial = 0;
  for (int64_t time_ns = 0; time_ns < 900 * kMinuteNs;) {
    time_ns += (1 + chain.random() % (one_in(12) ? 400 : 20)) * kMinuteNs / 4;
    value = (value + chain.random() % (one_in(9) ? 400 : 20)) % 1000;
    if (one_in(25)) value = 0;
    if (one_in(4)) {
      tick.writes.push_back(whole("m serial", time_ns, serial += one_in(4) ? 1 : 0));
    } else {
      tick.writes.push_back(one_in(9) ? real("m", time_ns, 0.5)
                                      : whole("m", time_ns, one_in(5) ? 0 : value));
    }
  }
  return tick;
}

TEST(Energy, AnIntervalIsTheSameInEveryPeriodThatHoldsIt) {
  const Metering metering{.modulus = 1000, .energy_max = 150, .serial_field = "serial"};
  for (uint64_t seed = 0; seed < 100; ++seed) {
    Chain chain(seed);
    const Meter meter(troubled_meter(chain));
    const std::vector<Interval> all = meter.intervals(0, 60, metering);
    for (int quarter = 0; quarter < 60; ++quarter) {
      const Interval one = meter.intervals(quarter, quarter + 1, metering).at(0);
      ASSERT_EQ(one.line(), all[quarter].line()) << seed << " " << quarter;
      ASSERT_EQ(one.readings, all[quarter].readings) << seed << " " << quarter;
    }
  }
}

// With silences and stray zeros. A value that repeats may have been frozen, so only if none does
// must every rise be given.
void expect_periods_to_add_up(uint64_t rise_min) {
  for (uint64_t seed = 0; seed < 30; ++seed) {
    Chain chain(seed);
    test_store::Tick tick{.writes = {whole("m", 0, 100000)}};
    int64_t value = 100000;
    for (int64_t time_ns = 0; time_ns < 2700 * kMinuteNs;) {
      const uint64_t draw = chain.random();
      time_ns += 1 + draw % (chain.random() % 9 == 0 ? 200 * kMinuteNs : 8 * kMinuteNs);
      const uint64_t rise = std::max(chain.random() % 50, rise_min);
      value += rise;
      const bool is_stray = chain.random() % 10 == 0;
      tick.writes.push_back(whole("m", time_ns, is_stray ? 0 : value));
    }
    value += rise_min;
    tick.writes.push_back(whole("m", 3000 * kMinuteNs, value));
    const Meter meter(tick);
    const auto sum = [&](int first, int last) {
      int64_t energy = 0;
      for (const Interval& one : meter.intervals(first, last)) {
        const bool is_stuck = one.flags.ends_with("stuck");
        EXPECT_TRUE(!is_stuck || rise_min == 0);
        energy += is_stuck ? one.end - one.start : one.energy.value_or(0);
      }
      return energy;
    };
    ASSERT_EQ(sum(0, 200), value - 100000) << seed;
    for (int cut = 1; cut < 200; ++cut) {
      ASSERT_EQ(sum(0, cut) + sum(cut, 200), value - 100000) << seed << " " << cut;
    }
  }
}

TEST(Energy, PeriodsAddUpWhereverTheyAreCut) { expect_periods_to_add_up(1); }
TEST(Energy, AnIntervalThatIsStuckStillCountsOnce) { expect_periods_to_add_up(0); }

}  // namespace
}  // namespace weir::test_query

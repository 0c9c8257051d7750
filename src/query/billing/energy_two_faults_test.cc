// Standstills whose start or end something else hides.
#include <random>

#include "query/billing/test_meter.h"

namespace weir::test_query {
namespace {

constexpr int kDay = 96;  // times are in quarter hours
constexpr int kEdge = 14 * kDay;

int64_t count(int at) { return 5'000'000 + at * 500 + at * 37 % 60; }

Meter meter_of(const std::function<int64_t(int at)>& shown) {
  test_store::Tick tick;
  for (int at = 0; at <= 2 * kEdge; ++at) {
    tick.writes.push_back(whole("m", at * kQuarterNs, shown(at)));
  }
  return Meter(tick);
}

TEST(EnergyTwoFaults, ACatchUpThatIsSpreadOverSeveralPollsIsSeen) {
  for (int steps = 2; steps <= 8; ++steps) {
    const Meter meter = meter_of([&](int at) {
      if (at <= kEdge) return count(std::min(at, kEdge - 5));
      return count(at) - 2500 * std::max(kEdge + steps - at, 0) / steps;
    });
    EXPECT_EQ(meter.total(kDay, kEdge).flags, "stuck") << steps;
    EXPECT_EQ(meter.total(kDay, kEdge + steps - 1).flags, "stuck") << steps;
    EXPECT_EQ(meter.total(kDay, kEdge + 8).amount, count(kEdge + 8) - count(kDay)) << steps;
  }
}

TEST(EnergyTwoFaults, SoIsAnExactOneOverManyPolls) {
  for (const int steps : {9, 12, 20}) {
    const Meter meter = meter_of([&](int at) {
      if (at <= kEdge) return count(std::min(at, kEdge - 8));
      return count(at) - 4000 * std::max(kEdge + steps - at, 0) / steps;
    });
    EXPECT_EQ(meter.total(kDay, kEdge).flags, "stuck") << steps;
    EXPECT_EQ(meter.total(kDay, kEdge + steps - 1).flags, "stuck") << steps;
  }
}

TEST(EnergyTwoFaults, AHeaterThatIsHeldBackEachNightAndThenReheatsIsBilled) {
  const auto shown = [](int at) {
    const int past = (at + 6) % kDay;
    return int64_t{5'000'000} + 500 * (past <= 8 ? at - past : at - std::max(16 - past, 0));
  };
  EXPECT_EQ(meter_of(shown).total(kDay, kEdge, resting(2h)).amount, shown(kEdge) - shown(kDay));
}

TEST(EnergyTwoFaults, ANightlyCatchUpThatNoHeaterCouldMakeIsAFreeze) {
  for (const int polls : {2, 3}) {
    test_store::Tick tick;
    for (int minute = 0; minute < 14 * 1440; ++minute) {
      const int past = (minute + 60) % 1440;
      const int behind = past <= 120 ? past : 120 * std::max(120 + polls - past, 0) / polls;
      tick.writes.push_back(whole("m", minute * kMinuteNs, 5'000'000 + 33 * (minute - behind)));
    }
    EXPECT_EQ(Meter(tick).total(7 * kDay - 48, 7 * kDay).flags, "stuck") << polls;
  }
}

TEST(EnergyTwoFaults, RandomRestsDoNotExcuseANightlyFreeze) {
  int wrong = 0;
  for (uint64_t seed = 0; seed < 8; ++seed) {
    std::mt19937_64 random(seed);
    std::vector<int64_t> counts{5'000'000};
    for (bool runs = true; counts.size() <= 2 * kEdge; runs = !runs) {
      const int64_t load = runs ? 180 + random() % 820 : 0;
      for (uint64_t left = runs ? 13 + random() % 47 : 4 + random() % 23; left > 0; --left) {
        counts.push_back(counts.back() + load * (97 + random() % 7) / 100);
      }
    }
    const Meter meter =
        meter_of([&](int at) { return counts[at > 0 && at % kDay == 0 ? at - 1 : at]; });
    for (int edge = 4 * kDay; edge < 24 * kDay; edge += kDay) {
      const double taken = static_cast<double>(counts[edge] - counts[edge - 40]);
      wrong += meter.total(edge - 40, edge).amount.value_or(taken) != taken ? 1 : 0;
    }
  }
  EXPECT_EQ(wrong, 0);
}

// A house takes little, but now and then far more than a freeze holds back.
std::vector<int64_t> house(uint64_t seed, const std::function<bool(int at)>& rests) {
  std::mt19937_64 random(seed);
  std::vector<int64_t> counts{5'000'000};
  for (int at = 1; at <= 2 * kEdge; ++at) {
    const bool bursts = at % kDay > 24 && at % kDay < 80 && random() % 4 == 0;
    const int64_t load = 28 + random() % 25 + (bursts ? 100 + random() % 500 : 0);
    counts.push_back(counts.back() + (rests(at) ? 0 : load));
  }
  return counts;
}

TEST(EnergyTwoFaults, ADailyRestDoesNotExcuseANightlyFreeze) {
  const auto counts = house(1, [](int at) { return at % kDay / 4 == 6 || at % kDay / 4 == 14; });
  const Meter meter = meter_of([&](int at) {
    return counts[at > 0 && (at + 3) % kDay < 4 ? at - (at + 3) % kDay - 1 : at];
  });
  int billed_in_rests = 0;
  for (int edge = 4 * kDay; edge < 24 * kDay; edge += kDay) {
    EXPECT_EQ(meter.total(edge - 48, edge).flags, "stuck") << edge;
    const auto taken = static_cast<double>(counts[edge + 25] - counts[edge - 48]);
    billed_in_rests += meter.total(edge - 48, edge + 25, resting(1h)).amount == taken ? 1 : 0;
  }
  EXPECT_EQ(billed_in_rests, 20);
}

// The load is uneven by 30%. It freezes for two hours around midnight, once in so many `days`.
// It is read from the start of `first_day`.
int wrong_days(uint64_t seed, int poll_minutes, int days, int catch_up_polls, bool rests_at_noon,
               int first_day = 0) {
  std::mt19937_64 random(seed);
  const int hour = 60 / poll_minutes;
  const int day = 24 * hour;
  std::vector<int64_t> counts{5'000'000};
  for (int at = 0; at < 28 * day; ++at) {
    const bool rests = rests_at_noon && at % day / hour == 12;
    counts.push_back(counts.back() + (rests ? 0 : poll_minutes * (70 + random() % 61)));
  }
  std::vector<int64_t> shown = counts;
  for (int edge = day; edge < 28 * day; edge += days * day) {
    const int64_t held_back = counts[edge + hour] - counts[edge - hour];
    std::fill_n(shown.begin() + edge - hour, 2 * hour, counts[edge - hour]);
    for (int poll = 0; poll < catch_up_polls; ++poll) {
      shown[edge + hour + poll] -= held_back * (catch_up_polls - poll) / catch_up_polls;
    }
  }
  test_store::Tick tick;
  for (int at = first_day * day; at < std::ssize(shown); ++at) {
    tick.writes.push_back(whole("m", kMinuteNs * at * poll_minutes, shown[at]));
  }
  const Meter meter(tick);
  int wrong = 0;
  for (int date = 2 * first_day; date < 27; ++date) {
    const auto taken = static_cast<double>(counts[(date + 1) * day] - counts[date * day]);
    wrong += meter.total(date * kDay, (date + 1) * kDay).amount.value_or(taken) != taken ? 1 : 0;
  }
  return wrong;
}

TEST(EnergyTwoFaults, ADailyRestDoesNotExcuseAFreezeOnEveryOtherNight) {
  for (const int poll : {1, 5, 15}) EXPECT_EQ(wrong_days(1, poll, 2, 1, true), 0) << poll;
}

TEST(EnergyTwoFaults, AnUnevenLoadDoesNotHideANightlyCatchUpOfAFewPolls) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    EXPECT_EQ(wrong_days(seed, 1, 1, 2 + seed % 3, false), 0) << seed;
  }
}

TEST(EnergyTwoFaults, AFreezeOnEveryOtherNightThatCatchesUpInTwoPollsIsNoRest) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    EXPECT_EQ(wrong_days(seed, 5, 2, 2, true), 0) << seed;
    EXPECT_EQ(wrong_days(seed, 5, 2, 2, true, 1), 0) << seed;  // first read amid a freeze
  }
}

// Two quarter hours after two hours are as slow as a heater's catch-up.
TEST(EnergyTwoFaults, AFreezeByTheClockThatCatchesUpLikeAHeaterIsNoRest) {
  const int wrong = wrong_days(0, 15, 2, 2, true);
  EXPECT_EQ(wrong, 0);
}

TEST(EnergyTwoFaults, AFewPowerCutsDoNotExcuseAFreeze) {
  for (const int cuts : {1, 3}) {
    const auto counts = house(cuts, [&](int at) { return at < cuts * 200 && at % 200 / 8 == 12; });
    const Meter meter =
        meter_of([&](int at) { return counts[at > kEdge - 8 && at <= kEdge ? kEdge - 8 : at]; });
    EXPECT_EQ(meter.total(kEdge - kDay, kEdge).flags, "stuck") << cuts;
    EXPECT_EQ(meter.total(100, 3 * kDay + 8, resting(2h)).amount,
              counts[3 * kDay + 8] - counts[100])
        << cuts;
  }
}

TEST(EnergyTwoFaults, APowerCutWithASmallReboundIsBilled) {
  const auto shown = [](int at) {
    if (at <= kEdge) return count(std::min(at, kEdge - 5));
    return count(at - 5) + 200 * std::min(at - kEdge, 4);
  };
  EXPECT_EQ(meter_of(shown).total(kDay, kEdge, resting(2h)).amount, shown(kEdge) - count(kDay));
}

TEST(EnergyTwoFaults, AGlitchDoesNotHideWhenAValueFroze) {
  const Meter meter = meter_of([](int at) {
    if (at == kEdge - 1) return int64_t{90'000'000};
    return at >= kEdge && at < kEdge + 10 ? count(kEdge - 1) + 450 : count(at);
  });
  EXPECT_EQ(meter.total(kDay, kEdge).amount, std::nullopt);
}

TEST(EnergyTwoFaults, ZerosBeforeAResetOpenNoBill) {
  constexpr int kCounts = kEdge + 120;
  const Meter meter = meter_of([](int at) {
    return at < kEdge ? count(at) : std::max<int64_t>(count(at) - count(kCounts), 0);
  });
  EXPECT_EQ(meter.total(kEdge, kEdge + 7 * kDay).flags, "stuck");
  EXPECT_EQ(meter.total(kEdge + 8, kEdge + 7 * kDay).flags, "stuck");
  EXPECT_EQ(meter.total(kCounts + 1, kEdge + 7 * kDay).flags, "ok");
}

TEST(EnergyTwoFaults, ARegisterThatStaysFullBeforeItRollsOverIsNotAtRest) {
  constexpr int64_t kModulus = 10'000'000;
  const Meter meter = meter_of([](int at) {
    if (at >= kEdge && at < kEdge + 4) return kModulus - 1;
    return (count(at) - count(kEdge + 3) + kModulus) % kModulus;
  });
  EXPECT_EQ(meter.total(kDay, kEdge).amount, std::nullopt);
  EXPECT_EQ(meter.total(kEdge, kEdge + kDay, {.modulus = kModulus}).amount, std::nullopt);
}

TEST(EnergyTwoFaults, ARegisterThatStaysFullIsNeverBilledAsIdle) {
  for (const int64_t filler : {4'294'967'295L, 9'999'999L, -1L, -9999L, 0L}) {
    for (const int64_t offset : {0L, filler - count(kEdge)}) {  // the second runs up to it
      if (offset != 0 && filler <= 0) continue;
      test_store::Tick tick;
      for (int at = 0; at <= 500 * kDay; at += 4) {
        tick.writes.push_back(
            whole("m", at * kQuarterNs, at < kEdge ? count(at) + offset : filler));
      }
      const Meter meter(tick);
      EXPECT_EQ(meter.total(kDay, 10 * kDay).amount, count(10 * kDay) - count(kDay)) << filler;
      EXPECT_EQ(meter.total(kDay, 60 * kDay).amount, std::nullopt) << filler << " " << offset;
      for (const int day : {16, 30, 60, 120, 460}) {
        EXPECT_EQ(meter.total(day * kDay, (day + 30) * kDay).amount, std::nullopt)
            << filler << " " << offset << " " << day;
      }
    }
  }
}

TEST(EnergyTwoFaults, NorIsOneThatWasScaledOrRoundedToAFloat) {
  for (const double filler : {4'294'967.295, 429'496'729.5, 4'294'967'296.0}) {
    test_store::Tick tick;
    for (int at = 0; at <= 130 * kDay; at += 4) {
      const double kwh = static_cast<double>(count(at)) / 1000;
      tick.writes.push_back(real("m", at * kQuarterNs, at < kEdge ? kwh : filler));
    }
    EXPECT_EQ(Meter(tick).total(90 * kDay, 120 * kDay).flags, "stuck") << filler;
  }
}

TEST(EnergyTwoFaults, NorIsOneThatWasFullUntilItsMeterFirstAnswered) {
  test_store::Tick tick;
  for (int at = 0; at <= 130 * kDay; at += 4) {
    tick.writes.push_back(whole("m", at * kQuarterNs, at < 100 * kDay ? UINT32_MAX : count(at)));
  }
  const Meter meter(tick);
  EXPECT_EQ(meter.total(kDay, 30 * kDay).flags, "stuck");
  EXPECT_EQ(meter.total(101 * kDay, 129 * kDay).amount, count(129 * kDay) - count(101 * kDay));
}

// Read each hour for 200 days. From the 50th, it shows `filler` under the serial number `then`.
Meter failing_meter(int64_t filler, int then) {
  test_store::Tick tick;
  for (int at = 0; at <= 200 * kDay; at += 4) {
    tick.writes.push_back(whole("m", at * kQuarterNs, at < 50 * kDay ? count(at) : filler));
    tick.writes.push_back(whole("m serial", at * kQuarterNs, at < 50 * kDay ? 1 : then));
  }
  return Meter(tick);
}

TEST(EnergyTwoFaults, NorIsAnyValueThatCameByAFallOrAGreatLeap) {
  for (const int64_t filler : {9999L, 32'767L, 1L, 1'000'000'000L, 4'294'967'294L}) {
    const Meter meter = failing_meter(filler, 1);
    EXPECT_EQ(meter.total(kDay, 40 * kDay).amount, count(40 * kDay) - count(kDay)) << filler;
    for (const int day : {60, 90, 160}) {
      EXPECT_EQ(meter.total(day * kDay, (day + 30) * kDay).flags, "stuck") << filler << " " << day;
    }
  }
}

TEST(EnergyTwoFaults, NorIsAFullRegisterUnderANewSerialNumber) {
  const Metering metering{.serial_field = "serial"};
  for (const int day : {60, 90, 160}) {
    const auto total = [&](int64_t value) {
      return failing_meter(value, 2).total(day * kDay, (day + 30) * kDay, metering);
    };
    EXPECT_EQ(total(UINT32_MAX).flags, "stuck") << day;
    EXPECT_EQ(total(-9999).flags, "stuck") << day;
    // A new meter in an empty house.
    EXPECT_EQ(failing_meter(12, 2)
                  .total(day * kDay, (day + 30) * kDay, resting(365 * 24h, metering))
                  .amount,
              0)
        << day;
  }
}

TEST(EnergyTwoFaults, NorIsAFullOneThatWasHardlyEverSeenAtWork) {
  for (const int rises : {0, 5}) {
    const Meter meter =
        meter_of([&](int at) { return int64_t{999'999} - 500 * std::max(rises - at, 0); });
    EXPECT_EQ(meter.total(kDay, kEdge).flags, "stuck") << rises;
  }
}

// Its readings are just those of a new meter in an empty house.
TEST(EnergyTwoFaults, NorIsAnyOtherFillerUnderANewSerialNumber) {
  const Total total =
      failing_meter(9999, 2).total(90 * kDay, 120 * kDay, {.serial_field = "serial"});
  EXPECT_EQ(total.amount, std::nullopt);
}

// Its readings are just those of a site that takes all its energy in one hour of the week.
TEST(EnergyTwoFaults, ARegisterThatIsRefreshedOnlyWeeklyIsNotBilled) {
  test_store::Tick tick;
  for (int at = 0; at <= 250 * kDay; at += 4) {
    const int refreshed = at < 50 * kDay ? at : at - at % (7 * kDay);
    tick.writes.push_back(
        whole("m", at * kQuarterNs, count(std::max(refreshed, std::min(at, 50 * kDay)))));
  }
  const auto taken = static_cast<double>(count(152 * kDay) - count(121 * kDay));
  const double billed = Meter(tick).total(121 * kDay, 152 * kDay).amount.value_or(taken);
  EXPECT_EQ(billed, taken);
}

}  // namespace
}  // namespace weir::test_query

// Registers that pause: at rest between bursts, in a power cut, or frozen.
#include <gmock/gmock.h>

#include "query/billing/test_meter.h"

namespace weir::test_query {
namespace {

constexpr int kDay = 96;  // times are in quarter hours
constexpr int kStop = 14 * kDay;

// The value stands from `from` to `to`, and is then not read until `resumed`.
struct Freeze {
  int from = 0;
  int to = 0;
  int resumed = 0;
};

// `load` is what it takes in the quarter hour that ends at a time, which is never negative.
class Site {
 public:
  explicit Site(const std::function<int(int at)>& load) {
    for (int at = 1; at <= kStop + 14 * kDay; ++at) counts_.push_back(counts_.back() + load(at));
  }

  Meter meter(const std::vector<Freeze>& freezes = {}, int64_t modulus = INT64_MAX) const {
    test_store::Tick tick;
    for (int at = 0; at < std::ssize(counts_); ++at) {
      int shown = at;
      bool is_read = true;
      for (const Freeze& freeze : freezes) {
        if (at > freeze.from && at <= freeze.to) shown = freeze.from;
        if (at > freeze.to && at < freeze.resumed) is_read = false;
      }
      if (is_read) tick.writes.push_back(whole("m", at * kQuarterNs, counts_[shown] % modulus));
    }
    return Meter(tick);
  }

  double taken(int from, int to) const { return static_cast<double>(counts_[to] - counts_[from]); }

 private:
  std::vector<int64_t> counts_{5'000'000};
};

int steady(int at) { return 450 + at * 37 % 100; }
int office(int at) { return at % kDay > 28 && at % kDay < 68 ? 2 * steady(at) : 80; }
int weekdays(int at) { return at / kDay % 7 == 3 || at / kDay % 7 == 4 ? 0 : steady(at); }
int workshop(int at) {
  if (at % kDay == 24) return 1500;
  return at % kDay > 24 && at % kDay < 64 ? steady(at) / 2 : 0;
}

TEST(EnergyPauses, BurstsByTheClockAreBilled) {
  for (const int tail : {50, 100, 150}) {
    const Site heater([&](int at) {
      if (at % 16 == 5) return 750;
      return at % 16 == 6 || at % 160 == 7 ? tail : 0;
    });
    EXPECT_EQ(heater.meter().total(kDay, kStop, resting(4h, {.energy_max = 750})).amount,
              heater.taken(kDay, kStop))
        << tail;
  }
  const Site site(workshop);
  EXPECT_EQ(site.meter().total(kDay, kStop, resting(14h, {.energy_max = 1500})).amount,
            site.taken(kDay, kStop));
}

TEST(EnergyPauses, AStandstillAndASilenceWithinThePeriodChangeNoTotal) {
  constexpr int kCut = 7 * kDay + 8;
  const Site site([](int at) { return at > kCut && at < kCut + 12 ? 0 : steady(at); });
  const Meter meter = site.meter({{kCut, kCut + 8, kCut + 12}});
  EXPECT_EQ(meter.total(kDay, kStop).amount, site.taken(kDay, kStop));
  EXPECT_EQ(meter.total(kDay, kCut + 4).flags, "stuck");
  EXPECT_EQ(meter.total(kCut + 4, kStop).flags, "stuck");
  EXPECT_EQ(meter.intervals(kCut + 3, kCut + 4).at(0).line(), "? stuck");
}

TEST(EnergyPauses, AFreezeAndASilenceTogetherMayHideATurn) {
  const Meter meter = Site(steady).meter({{5 * kDay, 9 * kDay, 10 * kDay}}, 200'000);
  EXPECT_EQ(meter.total(kDay, kStop, {.modulus = 200'000}).amount, std::nullopt);
}

TEST(EnergyPauses, ASmallRegisterDoesNotTurnUnseenBehindAFrozenValue) {
  const Site site(steady);
  for (int length = 32; length < 80; ++length) {
    const Meter meter = site.meter({{7 * kDay, 7 * kDay + length}}, 16384);
    EXPECT_EQ(meter.total(kDay, kStop, {.modulus = 16384}).amount, std::nullopt) << length;
  }
}

TEST(EnergyPauses, ALargeRegisterIsBilledThroughAShutdownWithTimeForATurn) {
  const Site site([](int at) { return at / kDay >= 3 && at / kDay < 12 ? 0 : steady(at); });
  EXPECT_EQ(site.meter({}, 400'000).total(kDay, kStop, resting(240h, {.modulus = 400'000})).amount,
            site.taken(kDay, kStop));
  EXPECT_THAT(site.meter({}, 400'000).total(kDay, kStop, {.modulus = 400'000}).reason,
              testing::HasSubstr("rests"));
}

TEST(EnergyPauses, OtherPausesDoNotVouchForAFreezeThatCaughtUpInASilence) {
  const auto around = [](int at) { return Freeze{at - 24, at + 8, at + 88}; };
  EXPECT_EQ(Site(steady).meter({around(7 * kDay), around(kStop)}).total(kDay, kStop).flags,
            "stuck");
  EXPECT_EQ(Site(weekdays).meter({around(kStop)}).total(kDay, kStop).flags, "stuck");
}

TEST(EnergyPauses, ARestThatEndsInASilenceIsBilled) {
  const Site site(weekdays);
  const Meter meter = site.meter({{12 * kDay - 1, 12 * kDay - 1, 13 * kDay}});
  EXPECT_EQ(meter.total(kDay, 11 * kDay, resting(48h)).amount, site.taken(kDay, 11 * kDay));
}

TEST(EnergyPauses, AFreezeAtNightIsSeenThoughItsCatchUpIsNoPeak) {
  EXPECT_EQ(Site(office).meter({{kStop - 24, kStop + 16}}).total(kDay, kStop).flags, "stuck");
  EXPECT_EQ(Site(office).meter({{kStop - 4, kStop + 4}}).total(kDay, kStop).flags, "stuck");
}

TEST(EnergyPauses, AHolidayThatEndsWithABurstIsBilled) {
  const Site site([](int at) { return at / kDay >= 12 && at / kDay < 16 ? 0 : workshop(at); });
  EXPECT_EQ(site.meter().total(kDay, kStop, resting(120h, {.energy_max = 1500})).amount,
            site.taken(kDay, kStop));
}

// Read every quarter hour. Its serial number changes at `exchanged`, and is not read with a zero.
Meter exchanged_meter(int exchanged, const std::function<int64_t(int at)>& register_at) {
  test_store::Tick tick;
  for (int at = 0; at <= kStop + 14 * kDay; ++at) {
    tick.writes.push_back(whole("m", at * kQuarterNs, register_at(at)));
    if (register_at(at) == 0) continue;
    tick.writes.push_back(whole("m serial", at * kQuarterNs, at < exchanged ? 1 : 2));
  }
  return Meter(tick);
}

TEST(EnergyPauses, ZerosBetweenTwoMetersAreNoReadingsOfTheNewOne) {
  const Meter meter = exchanged_meter(kStop + 8, [](int at) {
    if (at <= kStop - 4) return 5'000'000 + at * 5000;
    return at < kStop + 8 ? 0 : 12'000 + (at - kStop - 8) * 5000;
  });
  const Metering metering{.serial_field = "serial"};
  EXPECT_EQ(meter.total(kStop, kStop + kDay, resting(24h, metering)).flags, "exchange");
  EXPECT_EQ(meter.total(kStop + 8, kStop + 18, metering).amount, 50'000);
  EXPECT_EQ(meter.total(kStop - 14, kStop - 4, metering).amount, 50'000);
}

TEST(EnergyPauses, ADeadMeterStaysStuckOnceItIsExchangedOrReadsZero) {
  constexpr int kDies = kStop - 5 * kDay;
  constexpr int kEnds = kStop + 2 * kDay;
  for (const int load : {500, 0}) {
    const Meter meter = exchanged_meter(kEnds, [&](int at) {
      return at < kEnds ? 5'000'000 + std::min(at, kDies) * 500 : (at - kEnds + 1) * load;
    });
    const Metering metering{.serial_field = "serial"};
    EXPECT_EQ(meter.total(kDay, kStop, metering).flags, "stuck") << load;
    EXPECT_EQ(meter.total(kDies - 11, kDies - 1, metering).amount, 5000) << load;
  }
}

TEST(EnergyPauses, AFreezeIsSeenThoughTheMeterRestsForLonger) {
  const Site site(weekdays);
  EXPECT_EQ(site.meter({{kStop - 4, kStop + 2, kStop + 2 * kDay}}).total(kDay, kStop).flags,
            "stuck");
  EXPECT_EQ(site.meter({{kStop - 1, kStop}}).total(kDay, kStop).flags, "stuck");
  // It has not ended yet.
  EXPECT_EQ(site.meter({{kStop - 4, kStop + 2, INT32_MAX}}).total(kDay, kStop).flags, "stuck");
  EXPECT_EQ(
      site.meter({{11 * kDay, 11 * kDay, INT32_MAX}}).total(kDay, 11 * kDay, resting(48h)).amount,
      site.taken(kDay, 11 * kDay));
}

TEST(EnergyPauses, FrequentFreezesAreNoBursts) {
  const Site site(steady);
  for (const int every : {11, 13, kDay}) {
    std::vector<Freeze> freezes;
    for (int at = kStop % every - 2 + every; at < 2 * kStop; at += every)
      freezes.push_back({at, at + 5});
    const Meter meter = site.meter(freezes);
    const int from = freezes[2].from;
    EXPECT_EQ(meter.total(from, kStop).flags, "suspect,stuck") << every;
    EXPECT_EQ(meter.total(from - 1, kStop, {.energy_max = 3300}).flags, "stuck") << every;
  }
}

TEST(EnergyPauses, ATurnIsNotLostBehindAFreezeThatIsShorterThanAWeekend) {
  const Site site(weekdays);
  EXPECT_EQ(site.meter({}, 16384).total(kDay, kStop, resting(48h, {.modulus = 16384})).amount,
            site.taken(kDay, kStop));
  for (int length = 32; length < 80; ++length) {
    const Meter meter = site.meter({{7 * kDay, 7 * kDay + length}}, 16384);
    EXPECT_EQ(meter.total(kDay, kStop, {.modulus = 16384}).amount, std::nullopt) << length;
  }
}

TEST(EnergyPauses, ABoilerIsBilledWhateverItsMorningBurst) {
  for (int burst = 500; burst < 12'000; burst += 400) {
    const Site site([&](int at) {
      if (at % kDay == 16) return burst;
      return at % kDay > 16 && at % kDay < 64 ? steady(at) / 5 : 0;
    });
    EXPECT_EQ(site.meter().total(kDay, kStop, resting(13h, {.energy_max = 12'000})).amount,
              site.taken(kDay, kStop))
        << burst;
  }
}

TEST(EnergyPauses, ACollectorThatIsFrozenHalfOfTheTimeIsNotBilled) {
  std::vector<Freeze> freezes;
  for (int at = kStop % 110 + 80; at < 2 * kStop; at += 110) freezes.push_back({at, at + 60});
  EXPECT_EQ(Site(steady).meter(freezes).total(freezes[0].from, kStop).flags, "suspect,stuck");
}

TEST(EnergyPauses, OneEarlierPowerCutDoesNotExcuseAFreezeThatHasNotEnded) {
  const Site site([](int at) { return at > 500 && at < 520 ? 0 : steady(at); });
  EXPECT_EQ(site.meter({{kStop - 12, kStop + 4, INT32_MAX}}).total(kDay, kStop).flags, "stuck");
}

TEST(EnergyPauses, AnIdleSeasonThatEndsWithATrialRunIsBilled) {
  const Site site([](int at) { return at < 3 * kDay || at == 26 * kDay + 40 ? office(at) : 0; });
  EXPECT_EQ(site.meter().total(kDay, kStop, resting(30 * 24h)).amount, site.taken(kDay, kStop));
}

TEST(EnergyPauses, AFreezeOverTheQuietHoursOfAMeterThatNeverRestsIsSeen) {
  const Site site(
      [](int at) { return at % kDay > 88 || at % kDay < 24 ? at % 7 + 10 : 5 * steady(at); });
  const Freeze night{kStop - 8, kStop + 23};
  EXPECT_EQ(site.meter({night}).total(kDay, kStop).flags, "stuck");
  // Other freezes do not show that it rests.
  const auto at_noon = [](int day) { return Freeze{day * kDay + 48, day * kDay + 60}; };
  const Meter meter = site.meter({at_noon(2), at_noon(6), at_noon(11), at_noon(17), night});
  EXPECT_EQ(meter.total(kDay, kStop).flags, "suspect,stuck");
}

TEST(EnergyPauses, AValueThatFrozeJustBeforeItWasReadAtTheEdgeIsNotBilled) {
  const Site site([](int at) {
    if (at == kStop) return 200;
    if (at == kStop + 9) return 9 * 500 + 300;
    return at > kStop && at < kStop + 9 ? 0 : 500;
  });
  EXPECT_EQ(site.meter().total(kDay, kStop).flags, "stuck");
  EXPECT_EQ(site.meter().total(kDay, kStop - 1).flags, "ok");
}

TEST(EnergyPauses, ALoadThatComesOnceAMonthIsBilled) {
  test_store::Tick tick;
  for (int at = 0; at <= 200 * kDay; at += 4) {
    tick.writes.push_back(
        whole("m", at * kQuarterNs, 5'000'000 + at + (at + 9 * kDay) / (30 * kDay) * 9000));
  }
  EXPECT_EQ(Meter(tick).total(170 * kDay, 200 * kDay).amount, 30 * kDay + 9000);
}

TEST(EnergyPauses, NoDeclarationVouchesForAStandstillThatEndsWithALeapOrAFall) {
  constexpr int kDies = 10 * kDay;
  constexpr int kEnds = 150 * kDay;
  const auto flags = [&](int64_t leap, int month) {
    test_store::Tick tick;
    for (int at = 0; at < kEnds + 5 * kDay; at += 4) {
      const int64_t value =
          at < kEnds ? std::min(at, kDies) * 500 : (at - kEnds + kDies + 4) * 500 + leap;
      tick.writes.push_back(whole("m", at * kQuarterNs, 5'000'000 + value));
    }
    return Meter(tick).total(month * 30 * kDay, (month + 1) * 30 * kDay, resting(365 * 24h)).flags;
  };
  for (const int month : {0, 2}) {
    EXPECT_EQ(flags(0, month), "ok");
    EXPECT_THAT(flags((kEnds - kDies) * 500, month), testing::HasSubstr("stuck"));
    EXPECT_THAT(flags(-5'400'000, month), testing::HasSubstr("stuck"));
  }
}

// Its readings are just those of a pump that ran once, after the edge.
TEST(EnergyPauses, AFreezeThatEndsLikeTheMetersOwnRestsIsNotBilled) {
  const Site site([](int at) { return at % 10 == kStop % 10 ? 2000 : 0; });
  const double taken = site.taken(kDay, kStop);
  const double billed = site.meter({{kStop - 1, kStop}}).total(kDay, kStop).amount.value_or(taken);
  EXPECT_EQ(billed, taken);
}

// Its readings are just those of the same house after a power cut.
TEST(EnergyPauses, AFreezeWithAGentleCatchUpIsNotBilled) {
  const auto house = [](int at) { return 300 + at * 37 % 11 * 60; };
  const int held_back = house(kStop - 1) + house(kStop) + house(kStop + 1);
  const Site shown([&](int at) {
    if (std::abs(at - kStop) <= 1) return 0;
    return house(at) + (at > kStop && at <= kStop + 61 ? held_back / 60 : 0);
  });
  const double taken = Site(house).taken(kDay, kStop);
  const double billed = shown.meter().total(kDay, kStop).amount.value_or(taken);
  EXPECT_EQ(billed, taken);
}

// Its readings are just those of the same pump without its one long run.
TEST(EnergyPauses, AFreezeOfAWholeTurnThatEndsLikeARestIsNotBilled) {
  constexpr int kFrom = 7 * kDay;
  const Site site([](int at) {
    const bool runs = at % 30 < 2 || (at > kFrom + 22 && at <= kFrom + 42);
    return runs ? 500 : 0;
  });
  const double taken = site.taken(kDay, kStop);
  const Meter meter = site.meter({{kFrom + 22, kFrom + 42}}, 10'000);
  const double billed = meter.total(kDay, kStop, {.modulus = 10'000}).amount.value_or(taken);
  EXPECT_EQ(billed, taken);
}

}  // namespace
}  // namespace weir::test_query

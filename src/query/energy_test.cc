#include <gmock/gmock.h>

#include "query/test_replica.h"

namespace weir::test_query {
namespace {

using testing::ElementsAre;

constexpr int64_t kMinuteNs = 60'000'000'000;

// Each interval as "ENERGY FLAGS".
struct Intervals final : PageSink {
  Status send(const Page& page) override {
    for (size_t row = 0; row < page.size(); ++row) {
      const CellColumn& energy = page.cells[EnergyScan::energy];
      const bool known = energy.type[row] != kNullType;
      total += known ? energy.bits[row] : 0;
      readings.push_back(page.cells[EnergyScan::readings].bits[row]);
      lines.push_back((known ? std::to_string(energy.bits[row]) : "?") + " " +
                      page.texts[page.cells[EnergyScan::flags].bits[row]]);
    }
    return ok();
  }
  Status pulse() override { return ok(); }

  std::vector<std::string> lines;
  std::vector<uint64_t> readings;
  uint64_t total = 0;
};

Intervals bill(const Snapshot& snapshot, int first_quarter, int last_quarter, EnergyScan scan) {
  scan.horizon_ns = 100'000 * kMinuteNs;
  scan.tolerance_ns = kMinuteNs;
  for (int quarter = first_quarter; quarter <= last_quarter; ++quarter) {
    scan.edges_ns.push_back(quarter * 15 * kMinuteNs);
  }
  Intervals intervals;
  EXPECT_EQ(run_scan(snapshot, {.series = {0}}, scan, intervals), ok());
  return intervals;
}

// The first three quarter hours, of readings given as minute and value.
template <class Value = int64_t>
std::vector<std::string> bill(const std::vector<std::pair<double, Value>>& readings,
                              const EnergyScan& scan = {}) {
  test_store::Tick tick;
  for (const auto& [minute, value] : readings) {
    const Cell cell = Cell::of(value);
    tick.writes.push_back({"m", std::llround(minute * kMinuteNs), cell.type, cell.bits});
  }
  Chain chain(1);
  chain.add(tick);
  return bill(*Holding(chain).snapshot(), 0, 3, scan).lines;
}

TEST(Energy, TheReadingNearestToAnEdgeCloses) {
  EXPECT_THAT(
      bill(
          {{0.5, 100}, {14.2, 110}, {15.1, 111}, {15.5, 113}, {29.9, 120}, {30.2, 121}, {45, 150}}),
      ElementsAre("11 ok", "9 ok", "30 ok"));
}

TEST(Energy, WithoutAReadingAtAnEdgeBothSidesAreFlagged) {
  EXPECT_THAT(bill({{0, 100}, {10, 110}, {20, 120}, {30, 130}, {45, 150}}),
              ElementsAre("10 gap", "20 gap", "20 ok"));
}

TEST(Energy, ARolloverNeedsItsModulus) {
  const std::vector<std::pair<double, int64_t>> readings{{0, 980}, {15, 995}, {30, 2}, {45, 20}};
  EXPECT_THAT(bill(readings), ElementsAre("15 ok", "? reset", "18 ok"));
  EXPECT_THAT(bill(readings, {.modulus = 1000}), ElementsAre("15 ok", "7 rollover", "18 ok"));
  EXPECT_THAT(bill({{0, 500}, {15, 520}, {30, 5}, {45, 20}}, {.modulus = 1000}),
              ElementsAre("20 ok", "? reset", "15 ok"));
}

TEST(Energy, AZeroAtARolloverMayBeStraySoOnlyTheSumIsSure) {
  EXPECT_THAT(bill({{0, 980}, {15, 995}, {30, 0}, {45, 20}}, {.modulus = 1000}),
              ElementsAre("15 ok", "? missing,stray_zero", "25 gap,rollover"));
}

TEST(Energy, AStrayZeroIsIgnoredAndAResetIsNot) {
  EXPECT_THAT(bill({{0, 100}, {5, 0}, {6, 0}, {7, 0}, {15, 110}, {20, 0}, {30, 4}, {45, 9}}),
              ElementsAre("10 stray_zero", "? reset", "5 ok"));
}

TEST(Energy, AStrayZeroLongBeforeThePeriodDoesNotBillTheWholeRegister) {
  EXPECT_THAT(bill({{-9000, 5000}, {-3000, 0}, {15, 5100}, {30, 5150}, {45, 5200}}),
              ElementsAre("100 gap", "50 ok", "50 ok"));
}

TEST(Energy, AZeroThatNothingFollowsIsNotGuessedAt) {
  EXPECT_THAT(bill({{0, 100}, {15, 110}, {30, 0}}), ElementsAre("10 ok", "? reset", "? missing"));
}

TEST(Energy, ALeapIsSuspectOrPastALimitUnknown) {
  const std::vector<std::pair<double, int64_t>> readings{
      {0, 1}, {15, 11}, {30, 90011}, {45, 90020}};
  EXPECT_THAT(bill(readings), ElementsAre("10 ok", "90000 suspect", "9 ok"));
  EXPECT_THAT(bill(readings, {.energy_max = 50}), ElementsAre("10 ok", "? jump", "9 ok"));
}

TEST(Energy, FloatsCountOnlyIfScalingMakesThemWhole) {
  const std::vector<std::pair<double, double>> readings{
      {0, 1234567.001}, {15, 1234567.004}, {20, 1234567.0045}, {30, 1234567.1}, {45, 1234568}};
  EXPECT_THAT(bill(readings, {.scale = 1000}), ElementsAre("3 ok", "96 unreadable", "900 ok"));
}

TEST(Energy, AnExchangeBeforeThePeriodIsSeenInTheIntervalThatItSpoils) {
  Chain chain(1);
  chain.add({.writes = {whole("m", -60 * kMinuteNs, 500), whole("m serial", -60 * kMinuteNs, 1),
                        whole("m serial", -20 * kMinuteNs, 2), whole("m", 15 * kMinuteNs, 7000)}});
  EXPECT_THAT(bill(*Holding(chain).snapshot(), 0, 1, {.serial_field = "serial"}).lines,
              ElementsAre("? gap,exchange"));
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
  Chain chain(1);
  chain.add(tick);
  EXPECT_THAT(bill(*Holding(chain).snapshot(), 0, 2, {}).readings, ElementsAre(15, 15));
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
  const EnergyScan scan{.modulus = 1000, .energy_max = 150, .serial_field = "serial"};
  for (uint64_t seed = 0; seed < 100; ++seed) {
    Chain chain(seed);
    chain.add(troubled_meter(chain));
    const Holding holding(chain);
    const Intervals all = bill(*holding.snapshot(), 0, 60, scan);
    for (int quarter = 0; quarter < 60; ++quarter) {
      const Intervals one = bill(*holding.snapshot(), quarter, quarter + 1, scan);
      ASSERT_EQ(one.lines[0], all.lines[quarter]) << seed << " " << quarter;
      ASSERT_EQ(one.readings[0], all.readings[quarter]) << seed << " " << quarter;
    }
  }
}

TEST(Energy, PeriodsAddUpWhereverTheyAreCut) {
  for (uint64_t seed = 0; seed < 30; ++seed) {
    Chain chain(seed);
    test_store::Tick tick{.writes = {whole("m", 0, 1000)}};
    int64_t value = 1000;
    for (int64_t time_ns = 0; time_ns < 2700 * kMinuteNs;) {
      time_ns += 1 + chain.random() % (chain.random() % 9 == 0 ? 200 * kMinuteNs : 8 * kMinuteNs);
      value += chain.random() % 50;
      tick.writes.push_back(whole("m", time_ns, chain.random() % 10 == 0 ? 0 : value));
    }
    tick.writes.push_back(whole("m", 3000 * kMinuteNs, value));
    chain.add(tick);
    const Holding holding(chain);
    ASSERT_EQ(bill(*holding.snapshot(), 0, 200, {}).total, value - 1000) << seed;
    for (int cut = 1; cut < 200; ++cut) {
      ASSERT_EQ(bill(*holding.snapshot(), 0, cut, {}).total +
                    bill(*holding.snapshot(), cut, 200, {}).total,
                value - 1000)
          << seed << " " << cut;
    }
  }
}

}  // namespace
}  // namespace weir::test_query

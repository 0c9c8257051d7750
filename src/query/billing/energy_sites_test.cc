// The population of test_sites.h, against what each site really took.
#include <gtest/gtest-spi.h>

#include "query/billing/test_sites.h"

namespace weir::test_query::sites {
namespace {

constexpr int kLoads = kLoadNames.size();

Metering declared(const Site& site) {
  Metering metering = site.metering();
  metering.rests_ns = site.longest_rest_ns();
  metering.energy_max = site.energy_max();
  return metering;
}

Total bill(const Site& site, const Metering& metering) {
  return Meter(site.samples()).total(kStart / 15, kStop / 15, metering);
}

struct Tally {
  int right = 0;
  int wrong = 0;
  int withheld = 0;

  void add(const Total& total, const Site& site) {
    ++(!total.amount ? withheld : *total.amount == site.taken() ? right : wrong);
  }
  std::string line() const {
    return fmt::format("{} right, {} wrong, {} withheld", right, wrong, withheld);
  }
};

class EnergyCensus : public testing::TestWithParam<Register> {};

TEST_P(EnergyCensus, UndeclaredBillsAreNeverWrongAndDeclaredSoundOnesAreGiven) {
  const Register& kind = GetParam();
  for (size_t event = 0; event < kEventNames.size(); ++event) {
    SCOPED_TRACE(kEventNames[event]);
    Tally plain;
    Tally vouched;
    for (int number = 0; number < (kind.poll > 1 ? 4 : 1) * kLoads; ++number) {
      const auto load = static_cast<Load>(number % kLoads);
      const Site site(number / kLoads, kind, load, static_cast<Event>(event));
      const Meter meter(site.samples());
      const Total total = meter.total(kStart / 15, kStop / 15, site.metering());
      plain.add(total, site);
      vouched.add(meter.total(kStart / 15, kStop / 15, declared(site)), site);
      if (event == 0 && load <= Load::office && kind.digit == 1 && kind.refresh == 1) {
        EXPECT_EQ(total.amount, site.taken()) << total.reason;
      }
    }
    fmt::print("{} {}: {}; declared: {}\n", kind.name, kEventNames[event], plain.line(),
               vouched.line());
    const bool is_sound = static_cast<Event>(event) <= Event::power_cut;
    // A freeze that is shorter than a poll repeats no reading.
    EXPECT_EQ(is_sound || kind.poll <= 15 ? plain.wrong : 0, 0);
    if (!is_sound) continue;
    EXPECT_EQ(vouched.wrong, 0);
    // A small register may turn in a silence.
    EXPECT_EQ(event == 0 || !kind.is_small ? vouched.withheld : 0, 0);
  }
}

INSTANTIATE_TEST_SUITE_P(Kinds, EnergyCensus, testing::ValuesIn(kRegisters),
                         [](const auto& kind) { return std::string(kind.param.name); });

TEST(EnergySites, KnownBugAFreezeBetweenRarePollsGivesAWrongTotal) {
  const Register& kind = *std::ranges::max_element(kRegisters, {}, &Register::poll);
  Tally plain;
  for (size_t event = 0; event < kEventNames.size(); ++event) {
    for (int load = 0; load < kLoads; ++load) {
      const Site site(0, kind, static_cast<Load>(load), static_cast<Event>(event));
      plain.add(Meter(site.samples()).total(kStart / 15, kStop / 15, site.metering()), site);
    }
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(plain.wrong, 0), "plain.wrong");
}

// So a sound site that took just the differences of those readings stores the same, and never rests
// at an edge.
TEST(EnergySites, NoSuchTotalRestsOnARepeatedReading) {
  const Register& kind = *std::ranges::max_element(kRegisters, {}, &Register::poll);
  for (uint64_t seed = 0; seed < 12; ++seed) {
    for (size_t event = 0; event < kEventNames.size(); ++event) {
      for (int load = 0; load < kLoads; ++load) {
        const Site site(seed, kind, static_cast<Load>(load), static_cast<Event>(event));
        if (bill(site, site.metering()).amount.value_or(site.taken()) == site.taken()) continue;
        const auto readings = site.samples().writes;
        for (const int edge : {kStart, kStop}) {
          const auto at =
              std::ranges::find(readings, edge * kMinuteNs, &test_store::Write::time_ns);
          ASSERT_NE(at, readings.end());
          EXPECT_TRUE(at[-1].bits < at->bits && (at + 1 == readings.end() || at->bits < at[1].bits))
              << seed << ' ' << kEventNames[event] << ' ' << kLoadNames[load];
        }
      }
    }
  }
}

TEST(EnergySites, ABoilerWhosePollsComeBeforeARefreshIsBilled) {
  for (uint64_t seed = 0; seed < 4; ++seed) {
    const Site site(seed, {.name = "early", .poll = 10, .refresh = 15}, Load::boiler, Event::none);
    EXPECT_EQ(bill(site, declared(site)).amount, site.taken()) << seed;
  }
}

TEST(EnergySites, ARegisterThatIsSentOnChangeAndEachHourIsBilled) {
  for (uint64_t seed = 0; seed < 16; ++seed) {
    const Site site(seed, {"on_change", 5, 100}, Load::heater, Event::none);
    test_store::Tick tick;
    for (const Write& write : site.samples().writes) {
      const bool is_due = write.time_ns / kMinuteNs % kHour == 0;
      if (is_due || write.bits != tick.writes.back().bits) tick.writes.push_back(write);
    }
    EXPECT_EQ(Meter(tick).total(kStart / 15, kStop / 15, declared(site)).amount, site.taken())
        << seed;
  }
}

TEST(EnergySites, APumpThatIsReadEachHourIsBilled) {
  int withheld = 0;
  for (uint64_t seed = 0; seed < 20; ++seed) {
    std::mt19937_64 random(seed);
    test_store::Tick tick;
    for (int64_t at = 0, count = 5'000'000, starts = 0, stops = 0; at < 60 * 96; ++at) {
      if (at > stops) {
        starts = at + 3 + random() % 12;
        stops = starts + random() % 4;
      }
      if (at >= starts) count += at == starts || at == stops ? random() % 2700 : 2700;
      if (at % 4 == 0) tick.writes.push_back(whole("m", at * kQuarterNs, count));
    }
    const std::vector<Interval> all = Meter(tick).intervals(28 * 96, 35 * 96, resting(4h));
    withheld += std::ranges::count_if(
        all, [](const Interval& one) { return one.flags.ends_with("stuck"); });
  }
  EXPECT_EQ(withheld, 0);
}

// Adds glitches, rare high loads, and silences of up to two weeks.
test_store::Tick troubled(const Site& site, std::mt19937_64& random) {
  test_store::Tick tick;
  uint64_t extra = 0;
  int64_t silent_until_ns = 0;
  for (Write write : site.samples().writes) {
    if (random() % 1500 == 0) extra += 20'000;
    if (random() % 3000 == 0) silent_until_ns = write.time_ns + random() % (14 * kDay * kMinuteNs);
    write.bits = random() % 200 == 0 ? random() % 3 * 65535 : write.bits + extra;
    if (write.time_ns >= silent_until_ns) tick.writes.push_back(write);
  }
  return tick;
}

TEST(EnergySites, AnIntervalIsTheSameInEveryPeriodAndTotalsAddUp) {
  constexpr int kEnd = kStop / 15;
  for (uint64_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const Site site(seed, kRegisters[seed % 2 * 3], static_cast<Load>(seed % kLoads),
                    static_cast<Event>(seed % kEventNames.size()));
    const Meter meter(troubled(site, random));
    const Metering metering = seed % 3 == 0 ? Metering{} : resting(seed % 3 * 30h);
    const std::vector<Interval> all = meter.intervals(0, kEnd, metering);
    for (int at = 1; at < kEnd; ++at) {
      if (all[at].flags == all[at - 1].flags || random() % 8 != 0) continue;
      const Interval one = meter.intervals(at, at + 1, metering).at(0);
      ASSERT_EQ(one.line(), all[at].line()) << at;
      ASSERT_EQ(one.readings, all[at].readings) << at;
    }
    for (int cuts = 0; cuts < 10; ++cuts) {
      const int from = random() % (kEnd / 2);
      const int cut = from + 1 + random() % (kEnd / 4);
      const int to = cut + 1 + random() % (kEnd / 4);
      const std::optional<double> first = meter.total(from, cut, metering).amount;
      const std::optional<double> second = meter.total(cut, to, metering).amount;
      if (!first || !second) continue;
      ASSERT_EQ(meter.total(from, to, metering).amount, *first + *second)
          << from << " " << cut << " " << to;
    }
  }
}

}  // namespace
}  // namespace weir::test_query::sites

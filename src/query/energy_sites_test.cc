// The population of test_sites.h, against what each site really took.
#include "query/test_sites.h"

namespace weir::test_query::sites {
namespace {

constexpr int kLoads = kLoadNames.size();

Total bill(const Site& site) {
  return Meter(site.samples()).total(kStart / 15, kStop / 15, site.metering());
}

TEST(EnergySites, SoundOnesAreBilled) {
  int all = 0;
  int billed = 0;
  for (uint64_t seed = 0; seed < 4; ++seed) {
    for (const Register& kind : kRegisters) {
      for (int load = 0; load < kLoads && (kind.poll > 1 || seed == 0); ++load, ++all) {
        const Site site(seed, kind, static_cast<Load>(load), Event::none);
        const Total total = bill(site);
        EXPECT_EQ(total.amount.value_or(site.taken()), site.taken());
        billed += total.amount ? 1 : 0;
      }
    }
  }
  EXPECT_GE(billed, all * 0.97);
}

TEST(EnergySites, PollsThatComeBeforeARefreshSayNothingOnABoilersNights) {
  for (uint64_t seed = 0; seed < 4; ++seed) {
    const Site site(seed, {.name = "early", .poll = 10, .refresh = 15}, Load::boiler, Event::none);
    EXPECT_EQ(bill(site).amount, site.taken()) << seed;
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
    EXPECT_EQ(Meter(tick).total(kStart / 15, kStop / 15).amount, site.taken()) << seed;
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
    const std::vector<Interval> all = Meter(tick).intervals(28 * 96, 35 * 96);
    withheld += std::ranges::count_if(
        all, [](const Interval& one) { return one.flags.ends_with("stuck"); });
  }
  EXPECT_LE(withheld, 20 * 7 * 24 * 0.04);
}

// A freeze that repeats no reading by the edge leaves no trace there.
TEST(EnergySites, AFreezeAtASiteThatNeverRestsIsNotBilled) {
  for (const Event event :
       {Event::freeze, Event::freeze_and_silence, Event::frequent_freezes, Event::nightly_freezes,
        Event::freeze_for_weeks, Event::dead_for_weeks}) {
    for (uint64_t seed = 0; seed < 4; ++seed) {
      for (const Load load : {Load::steady, Load::office}) {
        const Site site(seed, {"fast", 1}, load, event);
        EXPECT_EQ(bill(site).amount.value_or(site.taken()), site.taken())
            << kEventNames[static_cast<int>(event)] << " " << seed;
      }
    }
  }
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
    const std::vector<Interval> all = meter.intervals(0, kEnd);
    for (int at = 1; at < kEnd; ++at) {
      if (all[at].flags == all[at - 1].flags || random() % 8 != 0) continue;
      const Interval one = meter.intervals(at, at + 1).at(0);
      ASSERT_EQ(one.line(), all[at].line()) << at;
      ASSERT_EQ(one.readings, all[at].readings) << at;
    }
    for (int cuts = 0; cuts < 10; ++cuts) {
      const int from = random() % (kEnd / 2);
      const int cut = from + 1 + random() % (kEnd / 4);
      const int to = cut + 1 + random() % (kEnd / 4);
      const std::optional<double> first = meter.total(from, cut).amount;
      const std::optional<double> second = meter.total(cut, to).amount;
      if (!first || !second) continue;
      ASSERT_EQ(meter.total(from, to).amount, *first + *second) << from << " " << cut << " " << to;
    }
  }
}

}  // namespace
}  // namespace weir::test_query::sites

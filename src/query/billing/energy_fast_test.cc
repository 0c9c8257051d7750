// Meters that are read every few seconds, whose readings are thinned before they are judged.
#include <random>

#include "query/billing/test_meter.h"

namespace weir::test_query {
namespace {

using test_store::kSecondNs;

constexpr int kDay = 96;  // quarter hours
constexpr int kDayS = 86400;
constexpr int kPollS = 5;

// `shown` is called for each poll in turn.
Meter fast_meter(int days, const std::function<int64_t(int second)>& shown) {
  test_store::Tick tick;
  for (int second = 3; second < days * kDayS; second += kPollS) {
    tick.writes.push_back(whole("m", second * kSecondNs, shown(second)));
  }
  return Meter(tick);
}

// Of day 6, at whose end a week ends too. The value stands between these seconds from then.
Total bill_with_freeze(int from_s, int to_s, int modulus = 0, int last_s = kDayS) {
  constexpr int kEdgeS = 7 * kDayS;
  test_store::Tick tick;
  std::mt19937_64 random(from_s * 1000 + to_s);
  int64_t count = 5'000'000;
  for (int64_t second = 6 * kDayS - 3597, shown = 0; second < kEdgeS + last_s; second += kPollS) {
    count += 900 + random() % 200;
    if (second <= kEdgeS + from_s || second >= kEdgeS + to_s) shown = count;
    tick.writes.push_back(whole("m", second * kSecondNs, modulus != 0 ? shown % modulus : shown));
  }
  return Meter(tick).total(6 * kDay, 7 * kDay, {.modulus = static_cast<uint64_t>(modulus)});
}

TEST(EnergyFast, AFreezeAcrossAnEdgeIsSeenHoweverShort) {
  for (const int from_s : {-7, -12, -32, -52, -77, -107, -142, -232}) {
    for (const int to_s : {1, 8, 30, 70, 7200}) {
      EXPECT_EQ(bill_with_freeze(from_s, to_s).flags, "stuck") << from_s << " " << to_s;
    }
  }
}

TEST(EnergyFast, AFreezeThatHasNotEndedIsSeen) {
  EXPECT_EQ(bill_with_freeze(-22, 7200, 0, 60).flags, "stuck");
}

TEST(EnergyFast, AFreezeThatEndsInASilenceIsSeen) {
  std::mt19937_64 random(1);
  test_store::Tick tick;
  for (int64_t second = 3, count = 5'000'000, shown = 0; second < 3 * kDayS; second += kPollS) {
    const int64_t past_s = second - 2 * kDayS;
    count += 500 + random() % 1000;
    if (past_s < -30 || past_s > 1800) shown = count;
    if (past_s < 20 || past_s > 1800) tick.writes.push_back(whole("m", second * kSecondNs, shown));
  }
  EXPECT_EQ(Meter(tick).total(kDay, 2 * kDay).flags, "stuck");
}

TEST(EnergyFast, EarlierFreezesDoNotExcuseOneThatHasNotEnded) {
  test_store::Tick tick;
  for (int second = 3; second < 2 * kDayS + 30; second += kPollS) {
    const int frozen_s = (second + 52) % (kDayS / 4);
    const int shown_s = frozen_s < 90 ? second - frozen_s : second;
    tick.writes.push_back(whole("m", second * kSecondNs, 5'000'000 + 2 * shown_s));
  }
  EXPECT_EQ(Meter(tick).total(kDay + 1, 2 * kDay).flags, "stuck");
}

TEST(EnergyFast, NeitherLongFreezesNorThoseThatEndInASilenceExcuseAnother) {
  for (const auto& [frozen_s, down_s] : {std::pair(600, 0), {120, 1800}}) {
    test_store::Tick tick;
    for (int second = 3; second < 2 * kDayS + 10; second += kPollS) {
      const bool is_last = second > kDayS;
      const int past_s = is_last ? second - (2 * kDayS - 92) : (second + 10'002) % 25'000;
      if (!is_last && past_s > frozen_s && past_s < frozen_s + down_s) continue;
      const int shown_s = past_s > 0 && past_s <= frozen_s ? second - past_s : second;
      tick.writes.push_back(whole("m", second * kSecondNs, 5'000'000 + 2 * shown_s));
    }
    EXPECT_EQ(Meter(tick).total(kDay + 1, 2 * kDay).flags, "stuck") << frozen_s;
  }
}

TEST(EnergyFast, AFewFreezesEarlyInAWeekAreNoHabit) {
  constexpr int kEdgeS = 7 * kDayS + 5 * 3600;
  test_store::Tick tick;
  for (int second = 5 * kDayS; second < kEdgeS + 70; second += kPollS) {
    const int frozen_s = (second + 45) % 3600;
    const int shown_s = second > 7 * kDayS + 3700 && frozen_s <= 50 ? second - frozen_s : second;
    tick.writes.push_back(whole("m", second * kSecondNs, 5'000'000 + 2 * shown_s));
  }
  EXPECT_EQ(Meter(tick).total(6 * kDay, kEdgeS / 900).flags, "stuck");
}

TEST(EnergyFast, ACatchUpThatIsSpreadOverSeveralPollsIsSeen) {
  for (const int spread_s : {10, 20, 30}) {
    for (const int ends_s : {7, -8}) {  // from the edge
      const auto shown = [&](int second) {
        const int past_s = second - 2 * kDayS - ends_s - 1;
        const int lag_s = past_s <= 0 ? past_s + 25 : 25 - 25 * past_s / spread_s;
        return 5'000'000 + 20 * (second - std::max(lag_s, 0));
      };
      const int edge = 2 * kDay;
      EXPECT_EQ(fast_meter(3, shown).total(kDay, edge).flags, "stuck") << spread_s << " " << ends_s;
    }
  }
}

TEST(EnergyFast, AFreezeBesideAnEdgeChangesNoBill) {
  EXPECT_EQ(bill_with_freeze(-62, -3).flags, "ok");
  EXPECT_EQ(bill_with_freeze(8, 60).flags, "ok");
}

TEST(EnergyFast, ACollectorThatOftenFreezesForOverAMinuteHasNoExcuse) {
  const auto shown = [](int second) {
    const int frozen_s = (second + 72) % 900;
    return 5'000'000 + 2 * (frozen_s < 80 ? second - frozen_s : second);
  };
  EXPECT_EQ(fast_meter(3, shown).total(kDay, 2 * kDay).flags, "stuck");
}

TEST(EnergyFast, NorHasItIfPollsAreMissedOrTheRegisterIsCoarse) {
  for (const bool is_coarse : {false, true}) {
    std::mt19937_64 random(1);
    test_store::Tick tick;
    for (int second = 0; second < 3 * kDayS; second += 10) {
      const int frozen_s = (second + 100) % 7200;
      if (!is_coarse && frozen_s > 120 && second % 900 != 0 && random() % 4 == 0) continue;
      const int shown_s = frozen_s <= 100 ? second - frozen_s : second;
      tick.writes.push_back(
          whole("m", second * kSecondNs, 5'000'000 + (is_coarse ? shown_s / 14 : shown_s)));
    }
    const std::vector<Interval> all = Meter(tick).intervals(kDay, 2 * kDay);
    for (int at = 0; at < kDay; at += 8)
      EXPECT_EQ(all[at].flags, "stuck") << is_coarse << " " << at;
  }
}

TEST(EnergyFast, SoundOnesThatRepeatValuesAreBilled) {
  std::mt19937_64 random(1);
  int64_t count = 5'000'000;
  int left = 0;  // polls until it is switched
  bool is_on = false;
  const auto runs = [&](int on, int off) {
    if (left-- == 0) left = static_cast<int>(random() % ((is_on = !is_on) ? on : off));
    return is_on;
  };
  const std::map<std::string, std::function<int64_t(int)>> kinds{
      {"is refreshed each minute", [](int second) { return 5'000'000 + second / 60 * 100; }},
      {"is refreshed about as it is polled",
       [&](int second) { return 5'000'000 + (second / kPollS - (random() % 5 == 0)) * 100; }},
      {"has a coarse digit", [&](int) { return (count += 150 + random() % 700) / 1000; }},
      {"counts few pulses", [&](int) { return count += std::poisson_distribution(1.5)(random); }},
      {"rests", [&](int) { return count += runs(30, 20) ? 1000 : 0; }},
      {"welds", [&](int) { return count += runs(6, 10) ? 200 + random() % 1000 : 0; }},
      {"starts with a burst", [&](int second) {
         const int phase = second / kPollS % 43;
         return count += phase < 10 ? 0 : phase == 10 ? 600 : 100;
       }}};
  for (const auto& [name, shown] : kinds) {
    // Only these repeat every value alike, or end each repeat with their least rise.
    const bool is_plain = name == "is refreshed each minute" || name == "has a coarse digit";
    const std::vector<Interval> all =
        fast_meter(4, shown).intervals(kDay, 3 * kDay, is_plain ? Metering{} : resting(2min));
    EXPECT_GE(std::ranges::count(all, true, &Interval::exact), 2 * kDay * 0.97) << name;
  }
}

TEST(EnergyFast, ALiftWhoseTripsAreShorterThanAPollIsBilled) {
  std::mt19937_64 random(1);
  test_store::Tick tick;
  int64_t count = 5'000'000;
  for (int64_t second = 0, until = 0, load = 0; second < 14 * kDayS; ++second) {
    if (second > until) {
      load = load == 0 ? 1 + random() % 8 : 0;
      until = second + (load != 0 ? 5 + random() % 25 : random() % (10 << random() % 7));
    }
    count += load;
    if (second % 30 == 0) tick.writes.push_back(whole("m", second * kSecondNs, count));
  }
  const std::vector<Interval> all = Meter(tick).intervals(kDay, 13 * kDay, resting(11min));
  EXPECT_GE(std::ranges::count(all, true, &Interval::exact), 12 * kDay * 0.98);
}

// The zero itself is taken for stray, and the poll before it was missed.
TEST(EnergyFast, TheReadingsAfterARollOverToZeroAreGood) {
  constexpr int kModulus = 1'000'000;
  test_store::Tick tick;
  for (int second = 0; second < 3 * kDayS; second += kPollS) {
    if (second == 2 * kDayS - kPollS) continue;
    tick.writes.push_back(
        whole("m", second * kSecondNs, (kModulus + 2 * (second - 2 * kDayS)) % kModulus));
  }
  const Meter meter(tick);
  EXPECT_EQ(meter.total(kDay, 2 * kDay, {.modulus = kModulus}).amount, 2 * kDayS + 10);
  const std::vector<Interval> two =
      meter.intervals(2 * kDay - 1, 2 * kDay + 1, {.modulus = kModulus});
  EXPECT_EQ(two[0].line(), "1810 rollover,stray_zero");
  EXPECT_EQ(two[1].line(), "1790 ok");
}

}  // namespace
}  // namespace weir::test_query

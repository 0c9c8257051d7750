// Standstills whose start or end something else hides.
#include <random>

#include "query/test_meter.h"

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
  }
}

TEST(EnergyTwoFaults, AHeaterThatIsHeldBackEachNightAndThenReheatsIsBilled) {
  const auto shown = [](int at) {
    const int past = (at + 6) % kDay;
    return int64_t{5'000'000} + 500 * (past <= 8 ? at - past : at - std::max(16 - past, 0));
  };
  EXPECT_EQ(meter_of(shown).total(kDay, kEdge).amount, shown(kEdge) - shown(kDay));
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
  // Those of a freeze in a run's first or last steps, which reads like a later start.
  EXPECT_LE(wrong, 8 * 20 / 8);
}

TEST(EnergyTwoFaults, APowerCutWithASmallReboundIsBilled) {
  const auto shown = [](int at) {
    if (at <= kEdge) return count(std::min(at, kEdge - 5));
    return count(at - 5) + 200 * std::min(at - kEdge, 4);
  };
  EXPECT_EQ(meter_of(shown).total(kDay, kEdge).amount, shown(kEdge) - count(kDay));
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

}  // namespace
}  // namespace weir::test_query

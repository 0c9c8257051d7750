#include "span/encode.h"

#include <set>

#include "span/decimal.h"
#include "span/test_spans.h"
#include "span/ticks.h"

namespace weir::test_spans {
namespace {

constexpr size_t kCount = 20'000;

template <class Make>
Rows one_series(ValueType type, const Make& bits_at) {
  Rows rows;
  for (size_t i = 0; i < kCount; ++i) {
    append_row(rows, 0, kStartNs + static_cast<int64_t>(i) * 20'000'000, type, bits_at(i),
               boundary(1).position);
  }
  return rows;
}

// Also checks the round trip.
double bytes_per_row(const Rows& rows, uint64_t ticks = 1) {
  SpanContents sealed = contents(0, ticks, 1);
  sealed.header.kind = SpanKind::sealed;
  const SpanPtr span = must(encode_span(sealed, rows));
  EXPECT_EQ(verify(*span), ok());
  EXPECT_TRUE(same_rows(must(read_all_rows(span)), stably_sorted(rows)));
  return static_cast<double>(span->size_bytes()) / static_cast<double>(rows.size());
}

TEST(Encode, EachKindOfValueCostsLittleMoreThanItsNoise) {
  std::mt19937_64 random(1);
  const auto floats = [](auto value_at) {
    return bytes_per_row(
        one_series(ValueType::float64, [&](size_t i) { return bits_of(value_at(i)); }));
  };
  const auto one_of_256 = [&] { return static_cast<double>(random() % 256); };
  EXPECT_LT(floats([](size_t) { return 0.1; }), 0.04);
  EXPECT_LT(floats([&](size_t) { return (23'000 + one_of_256()) / 100; }), 1.15);
  EXPECT_LT(floats([&](size_t) { return static_cast<float>((23'000 + one_of_256()) / 100); }),
            1.15);
  EXPECT_LT(floats([&](size_t) { return (23'000 + one_of_256()) * 0.01; }), 1.3);
  EXPECT_LT(floats([&](size_t) { return 256 + one_of_256() * 0x1p-15; }), 1.15);
  EXPECT_LT(floats([&](size_t i) { return i % 500 == 0 ? NAN : (9000 + one_of_256()) / 10; }),
            1.25);
  EXPECT_LT(floats([&](size_t) { return std::bit_cast<double>(random()); }), 8.15);
  EXPECT_LT(
      bytes_per_row(one_series(ValueType::unsigned_integer,
                               [&](size_t i) { return (1ULL << 63) + i * 9000 + random() % 256; })),
      1.15);
}

TEST(Encode, ValuesThatNoDecimalFitsAreCheapWhenTheyRecur) {
  std::mt19937_64 random(1);
  const std::array<double, 3> misfits = {NAN, 3.4e38, 1.1e-19};
  const Rows rows = one_series(ValueType::float64, [&](size_t i) {
    return bits_of(i % 300 < 100 ? misfits[i / 300 % 3]
                                 : static_cast<double>(9000 + random() % 256) / 10);
  });
  EXPECT_LT(bytes_per_row(rows), 1);
}

TEST(Encode, ACounterThatBeginsAtRestIsStillSeenToRun) {
  uint64_t seconds = 0;
  const Rows rows = one_series(ValueType::integer, [&](size_t i) {
    return seconds += i % 1024 < 600 ? 0 : 60 - static_cast<uint64_t>(i % 1024 == 600);
  });
  EXPECT_LT(bytes_per_row(rows), 0.04);
}

TEST(Encode, DigitsThatALoggerNeverKeepsCostNothing) {
  std::mt19937_64 random(1);
  const Rows rows = one_series(ValueType::float64, [&](size_t i) {
    const auto four_digits =
        static_cast<double>((1000 + random() % 256) * codec::kTens[i / 500 % 5]);
    return bits_of((i / 3000 % 2 == 0 ? four_digits : -four_digits) / 1000);
  });
  EXPECT_LT(bytes_per_row(rows), 1.2);
}

TEST(Encode, NoiseThatComesAndGoesCostsOnlyWhileItLasts) {
  std::mt19937_64 random(1);
  uint64_t level = 0;
  const Rows rows = one_series(ValueType::integer, [&](size_t i) {
    const uint64_t range = uint64_t{16} << i / 128 % 16;
    return level += random() % range - range / 2;
  });
  EXPECT_LT(bytes_per_row(rows), (11.5 + 0.7) / 8);
}

TEST(Encode, AFilteredMeasurementCostsLittleMoreThanItsNoise) {
  std::mt19937_64 random(1);
  int64_t level = 0;
  int64_t step = 0;
  int64_t step_before = 0;
  const Rows rows = one_series(ValueType::integer, [&](size_t) {
    const int64_t expected = (3 * step - step_before) / 4;
    step_before = std::exchange(step, expected + static_cast<int64_t>(random() % 256) - 128);
    return level += step;
  });
  EXPECT_LT(bytes_per_row(rows), 1.06);
}

TEST(Encode, RepeatedStringsCostAlmostNothing) {
  Rows rows = one_series(ValueType::string, [](size_t i) { return i % 1000 == 0 ? 1 : 0; });
  rows.texts = {"OK (0x0)", std::string(300, 'x')};
  EXPECT_LT(bytes_per_row(rows), 0.04);
}

TEST(Encode, PositionsThatFollowTimeCostAlmostNothing) {
  Rows rows = one_series(ValueType::boolean, [](size_t) { return 0; });
  for (size_t i = 0; i < kCount; ++i) rows.position[i] = boundary(1 + i / 500).position;
  EXPECT_LT(bytes_per_row(rows, kCount / 500), 0.07);
}

TEST(Encode, WalkingTheTicksFindsWhatLookingThemUpDoes) {
  std::mt19937_64 random(4);
  for (int round = 0; round < 200; ++round) {
    std::vector<codec::Tick> ticks(1 + random() % 40);
    int64_t frontier_ns = 0;
    for (codec::Tick& tick : ticks)
      tick.frontier_ns = frontier_ns += static_cast<int64_t>(random() % 3 * 50);
    const codec::TickTable table(ticks);
    std::vector<int64_t> times_ns(1 + random() % 200);
    for (int64_t& time_ns : times_ns) time_ns = static_cast<int64_t>(random() % 2500) - 100;
    std::ranges::sort(times_ns);
    const uint64_t lag_ns = round % 10 == 0 ? (1ULL << 63) - 1000 : random() % 600 - 300;
    table.for_each_tick(times_ns, lag_ns, [&](size_t i, uint64_t tick) {
      EXPECT_EQ(tick, table.tick_at(static_cast<int64_t>(times_ns[i] + lag_ns)));
    });
  }
}

TEST(Encode, LateRowsFindTheirPlaceAndRewritesKeepTheirOrder) {
  std::mt19937_64 random(3);
  for (const size_t batch : {1, 5, 40}) {
    for (const uint64_t lateness : {2, 30, 300, 50'000}) {
      Rows rows;
      int64_t delay = 0;
      for (size_t i = 0; i < 50'000; ++i) {
        if (i % batch == 0) delay = static_cast<int64_t>(random() % lateness);
        append_row(rows, random() % 2, kStartNs + static_cast<int64_t>(i / 2) - delay,
                   ValueType::integer, i, boundary(1 + i / 25'000).position);
      }
      const SpanPtr span = must(encode_span(contents(0, 2, 2), rows));
      EXPECT_EQ(verify(*span), ok());
      EXPECT_TRUE(same_rows(must(read_all_rows(span)), stably_sorted(rows)));
    }
  }
}

TEST(Encode, EveryDoubleKeepsItsBitsInAnyCompany) {
  std::mt19937_64 random(2);
  const std::array<uint64_t, 8> odd = {bits_of(-0.0),      1,
                                       0x7ff0000000000001, 0xfff8000020000000,
                                       0x7ff4000000000000, bits_of(INFINITY),
                                       bits_of(1e-40F),    bits_of(0x1p53)};
  for (const double usual : {0.0, 0.1, double{0.1F}, 1e22, 1e-22}) {
    for (const size_t run : {1, 2, 9, 300}) {
      Rows rows;
      for (size_t i = 0; i < 900; ++i) {
        const uint64_t bits = random() % 7 == 0 ? odd[random() % odd.size()] : bits_of(usual);
        append_row(rows, i / run, static_cast<int64_t>(i), ValueType::float64, bits, Position{3});
      }
      const std::vector live = {must(encode_span(contents(0, 1, 900), rows))};
      EXPECT_TRUE(same_rows(must(read_all_rows(must(merge_spans(live, {})))), rows));
    }
  }
}

TEST(Encode, ADoubleKeepsItsBitsBesideAFloat32OfTheSameDigits) {
  for (const double scale : {1e2, 1e5, 1e6}) {
    Rows rows;
    const auto add = [&](double value) {
      append_row(rows, rows.size(), kStartNs, ValueType::float64, bits_of(value), Position{3});
    };
    for (int digits = 90'000; digits < 100'000; ++digits) {
      add(static_cast<float>(digits / scale));
      add((digits + 1) / scale);
    }
    const SpanPtr live = must(encode_span(contents(0, 1, rows.size()), rows));
    EXPECT_EQ(verify(*live), ok()) << scale;
    EXPECT_TRUE(same_rows(must(read_all_rows(live)), rows)) << scale;
  }
}

// The codec predicts from neighbours, so these are alike in their digits and differ in their form.
TEST(Encode, NumbersOfNearlyTheSameDigitsKeepTheirBits) {
  std::mt19937_64 random(5);
  for (int round = 0; round < 300; ++round) {
    const double scale = std::pow(10.0, static_cast<double>(random() % 12));
    const uint64_t least = random() >> (10 + random() % 50);
    const uint64_t spread = 1 + (random() >> (52 + random() % 12));
    const size_t run = 1 + (random() >> (55 + random() % 9));
    const double sign = random() % 4 == 0 ? -1 : 1;
    const uint64_t forms = 1 + random() % 5;
    Rows rows;
    for (size_t i = 0; i < 1000; ++i) {
      const double value = sign * static_cast<double>(least + random() % spread) / scale;
      const uint64_t narrow = bits_of(static_cast<float>(value));
      const std::array all_bits = {narrow, bits_of(value), narrow >> 39 << 39, bits_of(value) + 1,
                                   bits_of(std::round(value))};
      append_row(rows, i / run, static_cast<int64_t>(i), ValueType::float64,
                 all_bits[random() % forms], Position{3});
    }
    const std::vector live = {must(encode_span(contents(0, 1, 1000), rows))};
    ASSERT_TRUE(same_rows(must(read_all_rows(live[0])), rows)) << round;
    ASSERT_TRUE(same_rows(must(read_all_rows(must(merge_spans(live, {})))), rows)) << round;
  }
}

TEST(Encode, TheLongestStringsSpreadOverBlocks) {
  Rows rows;
  for (int i = 0; i < 6; ++i) {
    append_text_row(rows, 0, i, std::string(kTextBytesMax, static_cast<char>('a' + i)),
                    Position{3});
  }
  EXPECT_LT(bytes_per_row(rows), 1000);
}

TEST(Encode, SortsSeriesThatLieFarApart) {
  SpanContents sparse = contents(1, 2, 0);
  sparse.header.series_before = sparse.header.series_after = ~0U;
  std::mt19937 random(3);
  Rows rows;
  for (int i = 0; i < 3000; ++i) {
    append_row(rows, random() % 500 * 8'000'000, random() % 4, ValueType::integer, i, Position{6});
  }
  EXPECT_TRUE(same_rows(must(read_all_rows(must(encode_span(sparse, rows)))), stably_sorted(rows)));
}

TEST(Encode, TheRowChecksumSeesEveryColumnAndTheOrderOfRewrites) {
  Rows rows;
  append_row(rows, 0, 5, ValueType::integer, 1, Position{3});
  append_row(rows, 0, 5, ValueType::integer, 2, Position{3});
  append_text_row(rows, 1, 5, "a", Position{3});
  std::set<uint64_t> checksums;
  const std::vector<std::function<void(Rows&)>> changes = {
      [](Rows&) {},
      [](Rows& to) { std::swap(to.bits[0], to.bits[1]); },
      [](Rows& to) { to.series[2] = 2; },
      [](Rows& to) { to.time_ns[2] = 6; },
      [](Rows& to) { to.type[0] = ValueType::boolean; },
      [](Rows& to) { to.texts[0] = "b"; },
      [](Rows& to) { to.position[2] = Position{6}; }};
  for (const auto& change : changes) {
    Rows changed = rows;
    change(changed);
    checksums.insert(must(encode_span(contents(0, 2, 3), changed))->header().row_checksum);
  }
  EXPECT_EQ(checksums.size(), changes.size());
}

TEST(Encode, RefusesContentsThatContradictTheRows) {
  const std::vector<std::function<void(SpanContents&, Rows&)>> faults = {
      [](SpanContents&, Rows& rows) { rows.position[0] = Position{4}; },
      [](SpanContents&, Rows& rows) { rows.series[0] = 2; },
      [](SpanContents&, Rows& rows) { rows.bits[0] = 2; },
      [](SpanContents&, Rows& rows) { rows.type[0] = ValueType::string; },
      [](SpanContents&, Rows& rows) { rows.time_ns.clear(); },
      [](SpanContents& span, Rows&) { span.names.pop_back(); },
      [](SpanContents& span, Rows&) { span.notes.epochs.push_back({Position{7}, 1}); },
      [](SpanContents& span, Rows&) { span.inner_boundaries[0] = boundary(2); }};
  for (const auto& fault : faults) {
    SpanContents span = contents(0, 2, 2);
    Rows rows;
    append_row(rows, 1, 0, ValueType::boolean, 1, Position{3});
    ASSERT_TRUE(encode_span(span, rows).ok());
    fault(span, rows);
    EXPECT_TRUE(absl::IsInvalidArgument(encode_span(span, rows).status()))
        << &fault - faults.data();
  }
}

}  // namespace
}  // namespace weir::test_spans

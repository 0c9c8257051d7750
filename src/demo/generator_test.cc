#include "demo/generator.h"

#include <gtest/gtest.h>

#include <bit>
#include <cmath>
#include <map>
#include <set>

namespace weir {
namespace {

constexpr int64_t kSecond = 1'000'000'000;
constexpr int64_t kStart = 1'800'000'000 * kSecond + 12345;

using FinalValues = std::map<std::pair<SeriesId, int64_t>, uint64_t>;

void keep_last(const Rows& rows, FinalValues& values) {
  for (size_t i = 0; i < rows.size(); ++i) values[{rows.series[i], rows.time_ns[i]}] = rows.bits[i];
}

TEST(Generator, KeepsTheRateAndTheSeriesCount) {
  for (const bool incompressible : {false, true}) {
    const Generator generator({.incompressible = incompressible, .start_ns = kStart});
    Rows rows;
    generator.rows(kStart, kStart + 10 * kSecond, rows);
    EXPECT_NEAR(rows.size(), 1'500'000, 15'000);
    EXPECT_EQ(std::set(rows.series.begin(), rows.series.end()).size(), 40'000);
    EXPECT_EQ(std::set(generator.series().begin(), generator.series().end()).size(), 40'000);
  }
}

TEST(Generator, CutsAndCollectorsChangeNothing) {
  const Generator generator({.rate = 3000, .start_ns = kStart});
  const int64_t step = 37'000'001;
  Rows whole;
  generator.rows(kStart, kStart + 800 * step, whole);
  Rows pieces;
  for (int64_t from = kStart; from < kStart + 800 * step; from += step) {
    for (uint32_t i = 0; i < 3; ++i) generator.rows(from, from + step, pieces, nullptr, {i, 3});
  }
  FinalValues expected;
  FinalValues actual;
  keep_last(whole, expected);
  keep_last(pieces, actual);
  EXPECT_EQ(pieces.size(), whole.size());
  EXPECT_TRUE(actual == expected);
}

TEST(Generator, OnlyCorrectionsRepeatATimeAndSomeSamplesAreHoursLate) {
  const Generator generator({.rate = 2000, .series = 100, .start_ns = kStart});
  Rows rows;
  Rows replaced;
  generator.rows(kStart, kStart + 200 * kSecond, rows, &replaced);
  FinalValues values;
  keep_last(rows, values);
  ASSERT_GT(replaced.size(), 0);
  EXPECT_EQ(values.size(), rows.size() - replaced.size());
  EXPECT_NE(values.at({replaced.series[0], replaced.time_ns[0]}), replaced.bits[0]);
  EXPECT_LT(std::ranges::min(rows.time_ns), kStart - 7200 * kSecond);
}

TEST(Generator, RandomDoublesAreOrdinaryNumbers) {
  Rows rows;
  Generator({.rate = 5000, .incompressible = true}).rows(0, 4 * kSecond, rows);
  for (const uint64_t bits : rows.bits) ASSERT_TRUE(std::isnormal(std::bit_cast<double>(bits)));
}

TEST(Generator, PutsADevicesFieldsOnOneLine) {
  const std::string text = Generator({.rate = 500}).lines(kSecond, kSecond + 20'000'000);
  const std::string line = text.substr(0, text.find('\n'));
  EXPECT_TRUE(line.starts_with("phasor,bay=b00,device=d00000 v_a=")) << line;
  EXPECT_EQ(std::ranges::count(line, '='), 2 + 8);
  EXPECT_TRUE(line.ends_with(" 1000000000")) << line;
}

}  // namespace
}  // namespace weir

#include "query/remote/packing.h"

#include <gtest/gtest.h>

#include <random>

namespace weir {
namespace {

template <class T>
std::string packed(const std::vector<T>& column, const std::vector<SeriesId>& series) {
  std::string bytes;
  ByteWriter out(bytes);
  pack_column(column, plan_chunks(series), out);
  return bytes;
}

TEST(Packing, AnyColumnComesBackExactly) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 2000; ++round) {
    const uint64_t run_rows = uint64_t{1} << random() % 11;
    const uint64_t noise_mask = ~uint64_t{0} >> random() % 64 << random() % 64;
    const uint64_t drift = random() % 2 == 0 ? 0 : random();
    std::vector<SeriesId> series{0};
    std::vector<uint64_t> column{random()};
    for (size_t rows = random() % 900; rows > 0; --rows) {
      series.push_back(series.back() + (random() % run_rows == 0 ? 1 : 0));
      column.push_back(column.back() + drift + (round % 9 == 0 ? 0 : random() & noise_mask));
    }
    const std::string bytes = packed(column, series) + packed(series, series);
    ByteReader in(bytes);
    std::vector<uint64_t> column_copy;
    std::vector<SeriesId> series_copy;
    unpack_column(in, column.size(), column_copy);
    unpack_column(in, column.size(), series_copy);
    ASSERT_TRUE(in.finished());
    ASSERT_EQ(column_copy, column);
    ASSERT_EQ(series_copy, series);
  }
}

TEST(Packing, EvenTimesTakeNextToNothingThoughEachSeriesStartsOver) {
  std::vector<SeriesId> series;
  std::vector<int64_t> times_ns;
  for (int64_t row = 0; row < 9000; ++row) {
    series.push_back(row / 260);
    times_ns.push_back(1'800'000'000'000'000'000 + row % 260 * 20'000'000);
  }
  EXPECT_LT(packed(times_ns, series).size(), times_ns.size() / 6);
}

TEST(Packing, TakesNoMemoryForRowsThatTheBytesCannotHold) {
  ByteReader in("four");
  std::vector<uint64_t> column;
  unpack_column(in, size_t{1} << 24, column);
  EXPECT_FALSE(in.ok());
  EXPECT_EQ(column.capacity(), 0);
}

TEST(Packing, RefusesAChunkThatIsTooLongOrTooWide) {
  for (const std::string& bytes : {std::string("\2\0\0\0", 4), std::string("\1\0\0\1\100x", 6),
                                   std::string("\1\0\0\11\0xxxxxxxxx", 14)}) {
    ByteReader in(bytes);
    std::vector<uint64_t> column;
    unpack_column(in, 2, column);
    EXPECT_FALSE(in.ok());
  }
}

}  // namespace
}  // namespace weir

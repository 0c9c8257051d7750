#include "span/quarters.h"

#include <gtest/gtest.h>

#include "span/rows.h"

namespace weir::codec {
namespace {

// The sizes of the blocks of one series that is read every `period_s`, from 00:10 to 01:05.
std::vector<size_t> block_sizes(int64_t period_s, bool noisy) {
  Rows rows;
  for (int64_t time_s = 600; time_s < 3900; time_s += period_s) {
    append_row(rows, 7, time_s * 1'000'000'000, ValueType::integer,
               noisy ? time_s * time_s % 97 : time_s, Position{});
  }
  std::vector<size_t> sizes;
  for (size_t begin = 0; begin < rows.size(); begin += sizes.back()) {
    sizes.push_back(end_at_quarter(rows, begin, rows.size()) - begin);
  }
  return sizes;
}

TEST(Quarters, ADenseNoisySeriesIsCutAtEachQuarterHour) {
  EXPECT_EQ(block_sizes(1, true), (std::vector<size_t>{300, 900, 900, 900, 300}));
}

TEST(Quarters, ASparseOrSteadySeriesStaysWhole) {
  EXPECT_EQ(block_sizes(2, true), std::vector<size_t>{1650});
  EXPECT_EQ(block_sizes(1, false), std::vector<size_t>{3300});
}

}  // namespace
}  // namespace weir::codec

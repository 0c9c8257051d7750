#include "store/rollup/polling_period.h"

#include <gtest/gtest.h>

#include <random>

namespace weir {
namespace {

TEST(PollingPeriod, NotingAnEvenRunAtOnceEqualsNotingEachSample) {
  std::mt19937_64 chance(1);
  PollingPeriod by_runs;
  PollingPeriod by_samples;
  int64_t time_ns = 0;
  int even_runs = 0;
  for (int run = 0; run < 3000; ++run) {
    const uint64_t spread_ns = chance() % 4 == 0 ? 400 : 50;
    std::vector<int64_t> times_ns(1 + chance() % 100);
    bool all_last = true;
    for (int64_t& each_ns : times_ns) {
      const auto gap_ns = static_cast<int64_t>(100 + chance() % spread_ns);
      all_last &= by_samples.holds_for(gap_ns);
      by_samples.note(each_ns = time_ns += gap_ns);
    }
    if (by_runs.note_if_even(times_ns)) {
      ASSERT_TRUE(all_last);
      ++even_runs;
    } else {
      for (const int64_t each_ns : times_ns) by_runs.note(each_ns);
    }
    ASSERT_EQ(by_runs.hold_ns(), by_samples.hold_ns());
    ASSERT_FALSE(by_runs.holds_for(by_samples.hold_ns() + 1));
  }
  EXPECT_GT(even_runs, 500);
}

}  // namespace
}  // namespace weir

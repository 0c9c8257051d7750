#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>

#include "office/lag/loss.h"

namespace weir::office {
namespace {

TEST(ShuffledFiles, AreNoLoss) {
  LossMeter meter;
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test must repeat
  meter.heard(1, 1, 100, 0s);
  for (uint64_t scan = 0; scan < 20; ++scan) {
    std::vector<uint64_t> counters(70);
    std::iota(counters.begin(), counters.end(), 2 + scan * 70);
    std::ranges::shuffle(counters, random);
    for (const uint64_t counter : counters) meter.heard(1, counter, 100, scan * 5s);
  }
  EXPECT_EQ(meter.files_lost(), 0);
  EXPECT_EQ(meter.recent_loss(), 0);
}

}  // namespace
}  // namespace weir::office

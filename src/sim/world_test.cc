#include "sim/world.h"

#include <gtest/gtest.h>

namespace weir::sim {
namespace {

constexpr uint64_t kSeedsPerTest = 50;

// In batches, so that they can run side by side. `weir_sim --seed N --trace` replays a failure.
class Worlds : public ::testing::TestWithParam<uint64_t> {};

TEST_P(Worlds, KeepEveryPromiseAndConverge) {
  Marks marks;
  for (uint64_t seed = GetParam(); seed < GetParam() + kSeedsPerTest; ++seed) {
    const Outcome outcome = simulate(seed);
    EXPECT_EQ(outcome.violation, "") << "seed " << seed;
    for (const auto& [name, count] : outcome.marks) marks[name] += count;
  }
  for (const char* name : {"request saved", "request of unknown outcome", "request retried",
                           "request expired in a socket", "deletion saved", "office read, live",
                           "office read, repairing", "deposed sender", "recovery from a lost disk",
                           "crash in mid-file", "replay", "office read after a fork"}) {
    EXPECT_GT(marks[name], 0) << name;
  }
}

INSTANTIATE_TEST_SUITE_P(FromSeed, Worlds,
                         ::testing::Range<uint64_t>(0, 4 * kSeedsPerTest, kSeedsPerTest));

TEST(Replay, ASeedTakesTheSameCourseEveryTime) {
  for (uint64_t seed = 1000; seed < 1010; ++seed) {
    EXPECT_EQ(simulate(seed).digest, simulate(seed).digest) << "seed " << seed;
  }
  EXPECT_NE(simulate(1).digest, simulate(2).digest);
}

}  // namespace
}  // namespace weir::sim

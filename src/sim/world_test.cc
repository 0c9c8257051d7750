#include "sim/world.h"

#include <gtest/gtest.h>

#include <set>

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
  for (const char* name :
       {"request saved", "request of unknown outcome", "request retried",
        "request expired in a socket", "deletion saved", "office read, live",
        "office read, repairing", "deposed sender", "recovery from a lost disk",
        "crash in mid-file", "replay", "office read after a fork", "tick closed with a write",
        "entries sent after their commit", "several spans in one offer", "span copied from a peer",
        "bulk messages overtake each other"}) {
    EXPECT_GT(marks[name], 0) << name;
  }
}

INSTANTIATE_TEST_SUITE_P(FromSeed, Worlds,
                         ::testing::Range<uint64_t>(0, 4 * kSeedsPerTest, kSeedsPerTest));

// These are too rare for every batch to have them.
TEST(CatchUps, EachRarePathIsTaken) {
  std::set<std::string> unseen{"XORed packet solved late",
                               "start with unsolved packets",
                               "start with a partial span",
                               "diode failed over",
                               "gateway killed",
                               "gateway emptied",
                               "gateway reverted",
                               "gateway full",
                               "gateway cut off",
                               "span forged by a gateway",
                               "two gateways",
                               "storm during a catch-up",
                               "kept file rotten",
                               "kept file missing",
                               "shards gave no sound span",
                               "plant's file in place of live spans",
                               "file with its full size first",
                               "office read after expiry",
                               "office restarted within a turn",
                               "packets handed over",
                               "start with deferred uploads",
                               "peers held back for a diode",
                               "plain repeat in a full window",
                               "wrong span refused",
                               "office with witnesses",
                               "slow or hung disk",
                               "large packets lost"};
  for (uint64_t seed = 2000; seed < 2500 && !unseen.empty(); ++seed) {
    const Outcome outcome = simulate(seed);
    EXPECT_EQ(outcome.violation, "") << "seed " << seed;
    for (const auto& [name, count] : outcome.marks) unseen.erase(name);
  }
  EXPECT_EQ(unseen, std::set<std::string>{});
}

TEST(ColdWorlds, NodesCrashAtEachStepOfAnEviction) {
  std::set<std::string> unseen{"crash at a cold search", "crash at a cold upload",
                               "crash at a cold reading back", "cold read refused",
                               "cold deletion"};
  for (uint64_t seed = 3; seed < 2500 && !unseen.empty(); seed += 5) {
    const Outcome outcome = simulate(seed);
    EXPECT_EQ(outcome.violation, "") << "seed " << seed;
    for (const auto& [name, count] : outcome.marks) unseen.erase(name);
  }
  EXPECT_EQ(unseen, std::set<std::string>{});
}

// The seed once showed a run of lost files that took nearly all of one span's shards.
TEST(CatchUps, OneWholeTurnLeavesNoGap) { EXPECT_EQ(simulate(14005949).violation, ""); }

// KnownBug: about one world of forks in 300 still ends in one of these ways.
bool is_known(const Outcome& outcome) {
  const auto says = [&](const char* text) {
    return outcome.violation.find(text) != std::string::npos;
  };
  return outcome.marks.contains("plant resumed with its memory") && says("cannot resolve the fork");
}

class WorldsOfForks : public ::testing::TestWithParam<uint64_t> {};

TEST_P(WorldsOfForks, KeepEveryPromiseAndEverySpan) {
  Marks marks;
  for (uint64_t seed = GetParam(); seed < GetParam() + kSeedsPerTest; ++seed) {
    const Outcome outcome = simulate(seed, Theme::forks);
    EXPECT_TRUE(outcome.violation.empty() || is_known(outcome))
        << "--forks, seed " << seed << ": " << outcome.violation;
    for (const auto& [name, count] : outcome.marks) marks[name] += count;
  }
  for (const char* name : {"plant resumed with its memory", "snapshot with a request under way",
                           "office restored", "import", "office read with a conflict"}) {
    EXPECT_GT(marks[name], 0) << name;
  }
}

INSTANTIATE_TEST_SUITE_P(FromSeed, WorldsOfForks,
                         ::testing::Range<uint64_t>(0, 2 * kSeedsPerTest, kSeedsPerTest));

// The first seed once had a rotten file pooled. The others had one evicted just before the fork.
TEST(Forks, AFullOfficeKeepsTheLastCopyOfEachTick) {
  for (const uint64_t seed : {6421, 201447, 750037})
    EXPECT_EQ(simulate(seed, Theme::forks).violation, "") << "seed " << seed;
}

// The ruling once waited for a pooled tick that found no room until the next gap was given up.
TEST(Forks, ARulingWaitsForNoSpanBeyondAGap) {
  EXPECT_EQ(simulate(201279, Theme::forks).violation, "");
}

// The seed once showed a replica take the time of a peer that stood on the other history.
TEST(Forks, AGateTakesNoTimeFromTheOtherHistory) {
  EXPECT_EQ(simulate(5385, Theme::forks).violation.find("complete through"), std::string::npos);
}

TEST(Replay, ASeedTakesTheSameCourseEveryTime) {
  for (uint64_t seed = 1000; seed < 1010; ++seed) {
    EXPECT_EQ(simulate(seed).digest, simulate(seed).digest) << "seed " << seed;
  }
  for (uint64_t seed = 1000; seed < 1003; ++seed) {
    EXPECT_EQ(simulate(seed, Theme::forks).digest, simulate(seed, Theme::forks).digest);
  }
  EXPECT_NE(simulate(1).digest, simulate(2).digest);
}

}  // namespace
}  // namespace weir::sim

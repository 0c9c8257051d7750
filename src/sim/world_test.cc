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
                               "plain repeat of the window's oldest span",
                               "struggling office restarted within a turn",
                               "no room for packets",
                               "leader with a hung outbox",
                               "hung reads or writes",
                               "wrong span refused",
                               "office of six",
                               "slow or hung disk",
                               "large packets lost"};
  for (uint64_t seed = 2000; seed < 2500 && !unseen.empty(); ++seed) {
    const Outcome outcome = simulate(seed);
    EXPECT_EQ(outcome.violation, "") << "seed " << seed;
    for (const auto& [name, count] : outcome.marks) unseen.erase(name);
  }
  EXPECT_EQ(unseen, std::set<std::string>{});
}

class WorldsOfForks : public ::testing::TestWithParam<uint64_t> {};

TEST_P(WorldsOfForks, KeepEveryPromiseAndEverySpan) {
  Marks marks;
  for (uint64_t seed = GetParam(); seed < GetParam() + kSeedsPerTest; ++seed) {
    const Outcome outcome = simulate(seed, {.theme = Theme::forks});
    EXPECT_EQ(outcome.violation, "") << "--forks, seed " << seed;
    for (const auto& [name, count] : outcome.marks) marks[name] += count;
  }
  for (const char* name : {"plant resumed with its memory", "snapshot with a request under way",
                           "office restored", "import", "office read with a conflict"}) {
    EXPECT_GT(marks[name], 0) << name;
  }
}

INSTANTIATE_TEST_SUITE_P(FromSeed, WorldsOfForks,
                         ::testing::Range<uint64_t>(0, 2 * kSeedsPerTest, kSeedsPerTest));

class Stories : public ::testing::TestWithParam<size_t> {};

TEST_P(Stories, AreStagedAndKeepEveryPromise) {
  constexpr uint64_t kSeedsMin = 10;
  constexpr uint64_t kSeedsMax = 300;
  const Story& story = stories()[GetParam()];
  std::set<std::string> unseen(story.shows.begin(), story.shows.end());
  for (uint64_t seed = 0; seed < (unseen.empty() ? kSeedsMin : kSeedsMax); ++seed) {
    const Outcome outcome = simulate(seed, story);
    EXPECT_EQ(outcome.violation, "") << "--story " << story.name << ", seed " << seed;
    for (const auto& [name, count] : outcome.marks) unseen.erase(name);
  }
  EXPECT_EQ(unseen, std::set<std::string>{});
}

INSTANTIATE_TEST_SUITE_P(Each, Stories, ::testing::Range<size_t>(0, stories().size()),
                         [](const auto& test) { return stories()[test.param].name; });

TEST(Replay, ASeedTakesTheSameCourseEveryTime) {
  for (uint64_t seed = 1000; seed < 1010; ++seed) {
    EXPECT_EQ(simulate(seed).digest, simulate(seed).digest) << "seed " << seed;
  }
  for (uint64_t seed = 1000; seed < 1003; ++seed) {
    const Story forks{.theme = Theme::forks};
    EXPECT_EQ(simulate(seed, forks).digest, simulate(seed, forks).digest);
  }
  EXPECT_NE(simulate(1).digest, simulate(2).digest);
}

}  // namespace
}  // namespace weir::sim

#include "link/send/overlay.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "base/tagged.h"
#include "link/test_outage.h"

namespace weir::test_link {
namespace {

// Of a chain of Norrvik's, over several phases.
Duration slowest(const Outage& outage, uint64_t phases = 4) {
  Duration slowest{};
  for (uint64_t seed = 1; seed <= phases; ++seed) {
    slowest = std::max(slowest, OutageRun(outage, seed).heal().catch_up.value_or(Duration::max()));
  }
  return slowest;
}

TEST(Sweep, SendsEachShardOnceWhereverItIsInterrupted) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 100; ++trial) {
    StripeList stripes(1000);
    for (uint64_t span = 1; span <= 1 + random() % 40; ++span) {
      stripes.add(Position{span}, 1 + random() % 4, 1 + random() % 32, 1 + random() % 5);
    }
    Sweep sweep({stripes.begin(), stripes.end(), 37, static_cast<uint32_t>(1 + random() % 50)});
    std::set<ShardName> sent;
    while (const std::optional<ShardName> shard = sweep.next(stripes)) {
      ASSERT_TRUE(sent.insert(*shard).second);
      if (random() % 100 == 0) sweep = Sweep(sweep.cursor());
    }
    ASSERT_EQ(sent.size(), stripes.shards_from(stripes.begin()));
  }
}

// That is a tenth of the catch-up time. The last round is so short that it can lose nearly all of a
// stripe in that.
TEST(Nest, OneTurnGivesEverythingThoughAnEighthOfItIsLostInOneRun) {
  const Nest::Shape shape{.depth = 2, .rows = 12, .reach = 100, .growth = 0.1};
  for (uint64_t spans = 9; spans <= 18; ++spans) {
    Nest nest({});
    NameSolver knows_nothing;
    for (uint64_t span = 1; span <= spans; ++span) {
      nest.stripes().add(Position{span}, 1, 4, 8);
      knows_nothing.add_span(1, 4, 8, false);
    }
    std::vector<std::vector<ShardName>> turn;
    for (uint32_t round = 0; round < kOuterRounds; ++round) {
      nest.begin_round(shape);
      for (auto terms = nest.next(shape); !terms.empty(); terms = nest.next(shape)) {
        turn.push_back(terms);
      }
    }
    for (size_t lost_from = 0; lost_from < turn.size(); ++lost_from) {
      NameSolver solver = knows_nothing;
      for (size_t later = turn.size() / 8; later < turn.size(); ++later) {
        solver.take(turn[(lost_from + later) % turn.size()]);
      }
      ASSERT_EQ(solver.whole_spans(), spans) << "lost from packet " << lost_from;
    }
  }
}

TEST(Overlay, EachOutageHealsInProportionToItsLength) {
  for (const auto& [length, target] : std::map<Duration, Duration>{
           {7min, 30s}, {15min, 45s}, {25min, 70s}, {1h, 125s}, {100min, 200s}, {8h, 500s}}) {
    EXPECT_LE(slowest({length}), target) << format_duration(length);
    const Healing healing = OutageRun({length}, 5).heal();
    EXPECT_LE(healing.catch_up, healing.promised) << format_duration(length);
    EXPECT_LE(healing.promised, target * 5 / 4) << format_duration(length);
  }
}

TEST(Overlay, FiveTimesTheLossCostsLittle) {
  EXPECT_LE(slowest({.length = 8h, .loss = 0.01}), 500s * 5 / 4);
}

TEST(Overlay, ANewLeaderGoesOnInMidPass) {
  EXPECT_LE(slowest({.length = 8h, .failover_every = 100s}), 510s);
  EXPECT_LE(slowest({.length = 25min, .failover_every = 20s}), 70s);
}

TEST(Overlay, AStormDuringACatchUpKeepsTheBudget) {
  const auto storm = [](Duration time) { return time > -1min && time < 9min ? 10 : 1; };
  EXPECT_LE(slowest({.length = 8h, .traffic = storm}), 10min);
}

TEST(Overlay, ALinkThatFailsOnceATurnDoesNotStarveAnyShard) {
  const Duration turn = Plan(Budget()).turn;
  for (const int thousandths : {980, 990, 1000, 1010, 1020}) {
    const Duration period = turn * thousandths / 1000;
    const auto down = [=](Duration time) { return (time + 100 * period) % period < period / 4; };
    // The drift goes there and back in 32 turns.
    EXPECT_LE(slowest({.length = 4h, .down = down}, 1), 32 * turn) << thousandths;
    const auto briefly = [=](Duration time) {
      return (time + 100 * period) % period < period / 10;
    };
    EXPECT_LE(slowest({.length = 4h, .down = briefly}, 1), 16 * turn) << thousandths;
  }
}

TEST(Overlay, NoRhythmHaltsAChainAfterTheLongestOutage) {
  const Duration turn = Plan(Budget()).turn;
  for (const Duration period : {turn * 98 / 100, turn, turn * 102 / 100, turn / 2}) {
    const auto down = [=](Duration time) { return (time + 100 * period) % period < period / 4; };
    EXPECT_LE(slowest({.length = 8h, .down = down}, 1), 8h) << format_duration(period);
  }
}

TEST(Overlay, NoRhythmHaltsAChainOnALinkThatIsFull) {
  const Budget full{.link_mbit = 100};
  for (const Duration period : {31s, 127s, 307s, 611s}) {
    const auto down = [=](Duration time) { return (time + 1000 * period) % period < period / 4; };
    EXPECT_LE(slowest({.length = 8h, .budget = full, .down = down}, 2), 12h)
        << format_duration(period);
  }
}

TEST(LastChance, SendsEachShardThreeTimesWhoeverLeads) {
  std::map<ShardName, uint32_t> sent;
  std::optional<LastChance> leader;
  for (Duration left = 31min; left > 0s; left -= 1s) {
    if (!leader || left % 7min == 0s) {
      leader.emplace().add(Position{9}, 3, 32, left, 30min);
      leader->set_copies(kLastChanceCopies);
    }
    leader->earn(1s);
    while (const std::optional<ShardName> shard = leader->next()) ++sent[*shard];
  }
  EXPECT_EQ(sent.size(), 3 * 32);
  for (const auto& [shard, copies] : sent) EXPECT_EQ(copies, kLastChanceCopies);
}

// As after a full disk made the plant drop spans, or a restart with another budget.
TEST(Overlay, ACursorOfOtherSpansStillGivesSoundPacketsAndEveryShard) {
  const Plan plan((Budget()));
  const SealedPace pace{100, 1e9, 5, 200, 0.02};
  const auto fill = [&](Overlay& overlay, uint64_t first, uint64_t size_bytes) {
    for (uint64_t seal = first; seal <= 120; ++seal) {
      overlay.add({Position{seal}, seal, {}, size_bytes});
    }
    overlay.set_pace(pace, 1h);
  };
  for (const int packets_before : {10, 3000, 9000}) {
    Overlay before(plan, {.joined = Position{120}});
    fill(before, 1, 20 << 20);
    for (int packet = 0; packet < packets_before; ++packet) before.next();
    const std::string note = tagged::encode(before.cursor());

    Overlay after(plan, tagged::decode<Overlay::Cursor>(note).value());
    fill(after, 31, 30 << 20);
    std::set<ShardName> sent;
    const auto shards = static_cast<size_t>(after.demand(1h).shards);
    for (size_t packet = 0; packet < 2 * shards; ++packet) {
      const std::vector<ShardName> terms = after.next();
      ASSERT_LE(terms.size(), kTermsMax);
      ASSERT_EQ(std::set(terms.begin(), terms.end()).size(), terms.size());
      sent.insert(terms.begin(), terms.end());
    }
    EXPECT_EQ(sent.size(), shards);
  }
}

}  // namespace
}  // namespace weir::test_link

// The order of the repeats keeps its limits from any start. Times are in turns.
#include <gtest/gtest.h>

#include <numeric>

#include "link/send/test_sweep_model.h"

namespace weir::test_link {
namespace {

constexpr uint64_t kStarts = 24;

template <class Measure>
std::vector<double> from_each_start(SweepTrial trial, Measure measure) {
  std::vector<double> values;
  for (uint64_t start = 0; start < kStarts; ++start) {
    trial.down_at = 1.0 * start / kStarts;
    values.push_back(std::invoke(measure, SweepModel(start, trial).run()));
  }
  return values;
}

double worst_time(const SweepTrial& trial) {
  return std::ranges::max(from_each_start(trial, &SweepOutcome::time));
}

TEST(Sweep, TheLongestOutageWastesNoPacket) {
  EXPECT_LT(worst_time({.loss = 0}), 1 + 2.5 / SweepModel::kLayers);
}

TEST(Sweep, MostOfTheLongestOutageIsStoredWhenItsLastPacketComes) {
  const std::vector<double> left =
      from_each_start({}, [](const SweepOutcome& outcome) { return outcome.unstored(2.5); });
  EXPECT_LT(std::reduce(left.begin(), left.end()) / kStarts, 0.155);
  EXPECT_LT(std::ranges::max(left), 0.25);
}

TEST(Sweep, APortThatIsHardlyFasterThanTheLinkHasTheLongestOutageSoonAfterIt) {
  const std::vector<double> times =
      from_each_start({}, [](const SweepOutcome& outcome) { return outcome.stored_at(1.2); });
  EXPECT_LT(std::reduce(times.begin(), times.end()) / kStarts, 1.195);
}

TEST(Sweep, ThePlanKnowsHowLongTheLongestOutageTakesThroughANarrowWay) {
  for (const double mix_share : {kMixShareMin, 0.3, 0.6, 0.9}) {
    const std::vector<SweepOutcome> outcomes = {SweepModel(1, {.mix_share = mix_share}).run(),
                                                SweepModel(2, {.mix_share = mix_share}).run()};
    for (const double rate : {0.1, 0.3, 0.6, 1.2, 5.0}) {
      for (const SweepOutcome& outcome : outcomes) {
        EXPECT_NEAR(carried_after(1 / rate, mix_share) / outcome.stored_at(rate), 1, 0.06)
            << mix_share << " " << rate;
      }
    }
  }
}

TEST(Sweep, AShortOutageTakesLittleMoreThanItsBound) {
  for (const double lost : {1.0 / 70, 1.0 / 8, 3.0 / 8, 1.0 / 2}) {
    EXPECT_LT(worst_time({.lost = lost, .loss = 0}), 1.3 * lost + 0.06) << lost;
  }
}

TEST(Sweep, ASecondOutageOfAQuarterOfATurnCostsAtMostAboutTwiceThat) {
  EXPECT_LT(worst_time({.loss = 0, .down_for = 0.25}), 1.51);
}

TEST(Sweep, EveryByteOfAnyWindowLeavesThoughEachPacketHasANewSender) {
  constexpr uint64_t kShard = 1024;
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 300; ++trial) {
    const uint64_t from = random() % 5000;
    const uint64_t shards = 1 + random() % 800;
    const SweepShape shape{
        {from * kShard, (from + shards) * kShard}, 4 * kShard, 4 * kShard << random() % 4};
    Sweep::Places places;
    for (Sweep::Place& place : places) {
      place = {random() % 9000 * kShard, static_cast<int64_t>(random())};
    }
    std::set<uint64_t> sent;
    for (uint64_t packet = 0; packet < 2 * shards + 1200; ++packet) {
      Sweep sweep(places);
      const ByteRange next = sweep.next(shape);
      ASSERT_TRUE(!next.empty() && shape.bytes.covers(next));
      sent.insert(next.from);
      sweep.sent_until(next.from + kShard);
      places = sweep.places();
    }
    ASSERT_EQ(sent.size(), shards) << trial;
  }
}

}  // namespace
}  // namespace weir::test_link

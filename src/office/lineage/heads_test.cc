// A plant was resumed with its memory while the link was down. The office has one head of the old
// history, and two of the resumed plant, with a gap between them and an election before the last.
#include "office/lineage/heads.h"

#include <gmock/gmock.h>

namespace weir::office {
namespace {

using testing::ElementsAre;

constexpr Position kApplied{40};
const Epoch kShared{Position{1}, 7};
const Epoch kElected{Position{201}, 8, {Position{200}, 200}};

class HeadsOfAResumedPlant : public testing::Test {
 protected:
  Head& hear(uint64_t position, std::vector<Epoch> epochs) {
    return heads.add(head_of(Descent{1, std::move(epochs), {Position{position}, position}}));
  }

  void expect_the_old_history_to_have_only_its_own() {
    EXPECT_EQ(heads.candidates(kApplied).at(0), &old);
    EXPECT_THAT(heads.along(old), ElementsAre(&old));
  }

  Heads heads;
  Head& old = hear(100, {kShared});
};

TEST_F(HeadsOfAResumedPlant, AreNotTheOldHistorysIfItPartedInWhatIsApplied) {
  hear(150, {kShared});
  Head& newest = hear(300, {kShared, kElected});
  newest.lacks = {old.tip()};
  newest.is_off = true;
  expect_the_old_history_to_have_only_its_own();
}

TEST_F(HeadsOfAResumedPlant, AreNotTheOldHistorysIfItPartedInAGap) {
  hear(150, {kShared});
  Head& newest = hear(300, {kShared, kElected});
  newest.lacks = {old.tip()};
  expect_the_old_history_to_have_only_its_own();
  EXPECT_THAT(heads.candidates(kApplied), ElementsAre(&old, &newest));
}

TEST_F(HeadsOfAResumedPlant, AreNotTheOldHistorysForHavingHadAnElection) {
  hear(250, {kShared, kElected});
  hear(300, {kShared, kElected}).lacks = {old.tip()};
  expect_the_old_history_to_have_only_its_own();
}

TEST_F(HeadsOfAResumedPlant, ARunFromBeforeAnElectionThatBothHadIsInNoDispute) {
  const Head& run = hear(150, {});
  const Head& first = hear(300, {kShared, kElected});
  hear(400, {kShared, kElected}).lacks = {first.tip()};
  EXPECT_THAT(heads.along(first), testing::Contains(&run));
}

}  // namespace
}  // namespace weir::office

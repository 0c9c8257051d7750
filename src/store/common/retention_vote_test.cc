#include "store/common/retention_vote.h"

#include <gmock/gmock.h>

namespace weir::storage {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

const RetentionSetting kMeant{.keep = 3650h};
const RetentionSetting kMistyped{.keep = 3650s};
const RetentionRecord kInForce{.version = 1, .setting = kMeant};

RetentionReport saying(const RetentionSetting& setting,
                       const std::optional<RetentionRecord>& in_force = kInForce) {
  return {setting, in_force, true};
}

std::vector<std::string> codes_of(const RetentionVote& vote) {
  std::vector<std::string> codes;
  for (const Alarm& alarm : vote.alarms("s01", "a", 0ns)) codes.push_back(alarm.code);
  return codes;
}

TEST(RetentionVote, ANodeAloneOrAgainstItsOnlyPeerExpiresNothing) {
  RetentionVote vote(kMistyped, kInForce);
  vote.count({saying(kMistyped)}, 3);
  EXPECT_THAT(codes_of(vote), IsEmpty());
  vote.count({saying(kMistyped), saying(kMeant)}, 3);
  EXPECT_EQ(vote.followed(), std::nullopt);
  EXPECT_FALSE(vote.confirm(kMistyped));
  EXPECT_THAT(codes_of(vote), ElementsAre("retention_differs"));
}

TEST(RetentionVote, TheOddOneFollowsTheOthersForAsLongAsItHearsThem) {
  RetentionVote vote(kMistyped, kInForce);
  vote.count({saying(kMistyped), saying(kMeant), saying(kMeant)}, 3);
  EXPECT_EQ(vote.followed(), kMeant);
  EXPECT_THAT(codes_of(vote), ElementsAre("retention_differs"));
  vote.count({saying(kMistyped)}, 3);
  EXPECT_EQ(vote.followed(), std::nullopt);
}

TEST(RetentionVote, AShorterSettingWaitsToBeConfirmedOnAnyOneReplica) {
  RetentionVote vote(kMistyped, kInForce);
  vote.count({saying(kMistyped), saying(kMistyped), saying(kMistyped)}, 3);
  EXPECT_EQ(vote.followed(), kMeant);
  EXPECT_EQ(vote.pending(), kMistyped);
  EXPECT_THAT(codes_of(vote), ElementsAre("retention_unconfirmed"));

  RetentionVote peer = vote;
  ASSERT_TRUE(peer.confirm(kMistyped));
  vote.count({saying(kMistyped), saying(kMistyped, peer.in_force())}, 3);
  EXPECT_EQ(vote.followed(), kMistyped);
  EXPECT_THAT(codes_of(vote), IsEmpty());
}

TEST(RetentionVote, ALongerSettingCountsAtOnceAndGoingBackMustBeConfirmedAgain) {
  const RetentionRecord brief{.version = 5, .setting = kMistyped};
  RetentionVote vote(kMeant, brief);
  vote.count({saying(kMeant, brief)}, 1);
  EXPECT_EQ(vote.followed(), kMeant);

  RetentionVote on_an_old_disk(kMistyped, brief);
  on_an_old_disk.count({saying(kMistyped, brief), saying(kMistyped, vote.in_force())}, 3);
  EXPECT_EQ(on_an_old_disk.followed(), kMeant);
}

TEST(RetentionVote, AnEmptyDiskTakesWhatIsInForceFromItsPeers) {
  RetentionVote vote(kMistyped, std::nullopt);
  vote.count({{.setting = kMistyped}, saying(kMistyped)}, 3);
  EXPECT_EQ(vote.followed(), kMeant);
}

TEST(RetentionVote, AChainWithoutRowsHasNothingToConfirm) {
  RetentionVote vote(kMistyped, kInForce);
  vote.count({{kMistyped, kInForce}, {kMistyped, kInForce}, {kMistyped, kInForce}}, 3);
  EXPECT_EQ(vote.followed(), kMistyped);
}

TEST(RetentionVote, TwoEmptyReplicasCannotShortenItForAThirdThatHasRows) {
  for (const std::optional<RetentionRecord>& record : {std::optional(kInForce), {}}) {
    RetentionVote vote(kMistyped, record);
    const RetentionReport empty{kMistyped, record};
    vote.count({empty, empty}, 3);
    EXPECT_NE(vote.followed(), kMistyped);
    vote.count({empty, empty, saying(kMistyped)}, 3);
    EXPECT_EQ(vote.followed(), kMeant);
    EXPECT_EQ(vote.pending(), kMistyped);
  }
}

TEST(RetentionVote, WhileAMixedChangeWaitsNothingExpires) {
  const RetentionSetting mixed{.keep = kMistyped.keep, .rules = {{"meter *", 0s}}};
  RetentionVote vote(mixed, kInForce);
  vote.count({saying(mixed)}, 1);
  EXPECT_EQ(vote.pending(), mixed);
  EXPECT_EQ(vote.followed(), std::nullopt);
}

TEST(RetentionVote, OfTwoRecordsWithOneVersionTheLongerCounts) {
  const RetentionRecord brief{kInForce.version, kMistyped};
  for (const RetentionRecord& own : {brief, kInForce}) {
    RetentionVote vote(kMistyped, own);
    vote.count({saying(kMistyped, brief), saying(kMistyped, kInForce)}, 3);
    EXPECT_EQ(vote.followed(), kMeant);
  }
}

}  // namespace
}  // namespace weir::storage

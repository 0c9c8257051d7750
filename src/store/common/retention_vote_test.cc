#include "store/common/retention_vote.h"

#include <gtest/gtest.h>

namespace weir::storage {
namespace {

const RetentionSetting kMeant{.keep = 3650h};
const RetentionSetting kMistyped{.keep = 3650s};

TEST(RetentionVote, ANodeAloneOrAgainstItsOnlyPeerExpiresNothing) {
  RetentionVote vote({.retention = kMistyped.keep});
  EXPECT_FALSE(vote.count({kMistyped}, 3));
  EXPECT_FALSE(vote.alarm("s01", "a"));
  EXPECT_FALSE(vote.count({kMistyped, kMeant}, 3));
  EXPECT_EQ(vote.agreed(), std::nullopt);
  EXPECT_TRUE(vote.alarm("s01", "a"));
}

TEST(RetentionVote, TheOddOneFollowsTheOthersEvenOnceTheyAreDown) {
  RetentionVote vote({.retention = kMistyped.keep});
  EXPECT_TRUE(vote.count({kMistyped, kMeant, kMeant}, 3));
  EXPECT_FALSE(vote.count({kMistyped}, 3));
  EXPECT_EQ(vote.agreed(), kMeant);
  EXPECT_TRUE(vote.alarm("s01", "a"));
}

TEST(RetentionVote, AnOnlyReplicaIsItsOwnMajority) {
  RetentionVote vote({.retention = kMeant.keep});
  EXPECT_TRUE(vote.count({kMeant}, 1));
  EXPECT_FALSE(vote.alarm("s01", "a"));
}

}  // namespace
}  // namespace weir::storage

#include "store/common/retention_vote.h"

#include <gmock/gmock.h>

namespace weir::storage {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

const RetentionSetting kMeant{.keep = 3650h};
const RetentionSetting kMistyped{.keep = 3650s};
const RetentionRecord kInForce{.version = 1, .setting = kMeant};

std::vector<HiddenRows> through(uint64_t position, const RetentionSetting& setting = kMeant) {
  return {{setting, setting.keep, {0, Position{position}}}};
}

// It finds rows due up to that position, by either setting.
RetentionReport saying(const RetentionSetting& setting, uint64_t due = 9) {
  RetentionReport report{.setting = setting, .has_rows = true, .due = through(due)};
  merge(report.due, through(due, setting));
  return report;
}

std::vector<std::string> codes_of(const RetentionVote& vote) {
  std::vector<std::string> codes;
  for (const Alarm& alarm : vote.alarms("s01", "a", 0ns)) codes.push_back(alarm.code);
  return codes;
}

TEST(RetentionVote, ANodeAloneOrAgainstItsOnlyPeerExpiresNothing) {
  const RetentionVote alone(kMistyped, kInForce, {saying(kMistyped)}, 3);
  EXPECT_THAT(codes_of(alone), IsEmpty());
  EXPECT_EQ(alone.next(kMistyped), kInForce);
  const RetentionVote vote(kMistyped, kInForce, {saying(kMistyped), saying(kMeant)}, 3);
  EXPECT_EQ(vote.next(kMistyped), kInForce);
  EXPECT_THAT(codes_of(vote), ElementsAre("retention_differs"));
}

TEST(RetentionVote, ANewSiteAsksForNoConfirmationWhileItsFirstRecordIsOnItsWay) {
  const RetentionReport empty{.setting = kMeant};
  EXPECT_THAT(codes_of({kMeant, std::nullopt, {empty, empty}, 3}), IsEmpty());
  EXPECT_THAT(codes_of({kMeant, std::nullopt, {empty, empty, empty}, 3}), IsEmpty());
  EXPECT_THAT(codes_of({kMeant, std::nullopt, {empty, empty, saying(kMeant)}, 3}),
              ElementsAre("retention_unconfirmed"));
}

TEST(RetentionVote, FloorsRiseAsFarAsAMajorityWithTheAgreedSettingHasCome) {
  const RetentionVote vote(kMistyped, kInForce,
                           {saying(kMistyped, 30), saying(kMeant, 20), saying(kMeant, 10)}, 3);
  EXPECT_EQ(vote.next().hidden, through(10));
  EXPECT_THAT(codes_of(vote), ElementsAre("retention_differs"));
}

TEST(RetentionVote, AShorterSettingWaitsToBeConfirmed) {
  const RetentionVote vote(kMistyped, kInForce, std::vector(3, saying(kMistyped)), 3);
  EXPECT_EQ(vote.next().setting, kMeant);
  EXPECT_EQ(vote.next().hidden, through(9));
  EXPECT_EQ(vote.pending(), kMistyped);
  EXPECT_THAT(codes_of(vote), ElementsAre("retention_unconfirmed"));

  const RetentionVote after(kMistyped, vote.next(kMistyped), std::vector(2, saying(kMistyped)), 3);
  EXPECT_EQ(after.followed(), kMistyped);
  EXPECT_TRUE(covers(after.in_force().hidden, through(9, kMistyped)));
  EXPECT_THAT(codes_of(after), IsEmpty());
}

TEST(RetentionVote, ALongerSettingCountsAtOnceAndGoingBackMustBeConfirmedAgain) {
  const RetentionRecord brief{.version = 5, .setting = kMistyped};
  const RetentionRecord longer = RetentionVote(kMeant, brief, {saying(kMeant)}, 1).next();
  EXPECT_EQ(longer.setting, kMeant);
  const RetentionReport on_an_old_disk{kMistyped, brief, true};
  EXPECT_EQ(RetentionVote(kMistyped, longer, {on_an_old_disk, saying(kMistyped)}, 3).next(),
            longer);
}

TEST(RetentionVote, AChainWithoutRowsHasNothingToConfirm) {
  const std::vector<RetentionReport> empty(3, {kMistyped});
  EXPECT_EQ(RetentionVote(kMistyped, kInForce, empty, 3).next().setting, kMistyped);
}

TEST(RetentionVote, TwoEmptyReplicasCannotShortenItForAThirdThatHasRows) {
  for (const std::optional<RetentionRecord>& record : {std::optional(kInForce), {}}) {
    const RetentionReport empty{kMistyped};
    EXPECT_NE(RetentionVote(kMistyped, record, {empty, empty}, 3).next().setting, kMistyped);
    const RetentionVote vote(kMistyped, record, {empty, empty, {kMistyped, kInForce, true}}, 3);
    EXPECT_EQ(vote.next().setting, kMeant);
    EXPECT_EQ(vote.pending(), kMistyped);
  }
}

TEST(RetentionVote, WhileAMixedChangeWaitsNothingExpires) {
  const RetentionSetting mixed{.keep = kMistyped.keep, .rules = {{"meter *", 0s}}};
  const RetentionVote vote(mixed, kInForce, {saying(mixed)}, 1);
  EXPECT_EQ(vote.pending(), mixed);
  EXPECT_EQ(vote.next(), kInForce);
}

TEST(RetentionVote, OfTwoInheritedRecordsWithOneVersionTheLongerCounts) {
  const RetentionReport brief{kMistyped, RetentionRecord{kInForce.version, kMistyped}, true};
  const RetentionReport meant{kMistyped, kInForce, true};
  EXPECT_EQ(RetentionVote(kMistyped, {}, {brief, meant}, 3).followed(), kMeant);
  EXPECT_EQ(RetentionVote(kMistyped, {}, {meant, brief}, 3).followed(), kMeant);
}

TEST(RetentionVote, TheLeaderTakesAProposalOnlyAfterItsOwnRecordAndFloorsOnlyNowAndThen) {
  RetentionReport report{
      .proposal = RetentionRecord{.version = 2, .setting = kMeant, .hidden = through(9)}};
  const auto is_taken = [&](Duration since_last) {
    return choose_proposal(kInForce, std::array{&std::as_const(report)}, since_last) != nullptr;
  };
  EXPECT_FALSE(is_taken(59min));
  EXPECT_TRUE(is_taken(1h));
  report.is_full = true;
  EXPECT_TRUE(is_taken(1s));
  report.proposal->setting = {};
  EXPECT_TRUE(is_taken(0s));
  report.proposal->version = 1;
  EXPECT_FALSE(is_taken(1h));
}

}  // namespace
}  // namespace weir::storage

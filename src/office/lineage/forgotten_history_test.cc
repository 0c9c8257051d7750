// How replicas that have forgotten a chain's history find it again, and keep what it holds.
#include <gtest/gtest-spi.h>

#include "office/cluster/requests.h"
#include "office/lineage/test_forgotten_history.h"

namespace weir::office {
namespace {

using testing::HasSubstr;

TEST_F(ForgottenHistory, ReplicasThatAreEmptiedDuringTheForkLearnItFromTheirPeer) {
  restore_the_plant();
  ASSERT_TRUE(world.reaches(ChainState::forked));
  empty("o2");
  empty("o3");
  expect_that_the_advice_loses_nothing();
}

TEST_F(ForgottenHistory, TheyDoSoTooIfTheyHearThePlantFirst) {
  restore_the_plant();
  ASSERT_TRUE(world.reaches(ChainState::forked));
  for (const NodeName node : {"o2", "o3"}) {
    world.network.isolate(node);
    world.restart_from(node, image_without_chains(node));
    world.run_for(1s);
    world.network.faults.cut.clear();
    world.run_for(5s);
  }
  expect_that_the_advice_loses_nothing();
}

TEST_F(ForgottenHistory, TheyDoSoTooIfTheyAreEmptiedBeforeTheForkIsFound) {
  restore_the_plant();
  world.crash("o1");
  for (const NodeName node : {"o2", "o3"}) world.restart_from(node, image_without_chains(node));
  world.run_for(3s);
  world.start("o1");
  refusal();
  ASSERT_EQ(rule("dismiss-fork"), ok());
  expect_that_the_advice_loses_nothing();
}

TEST_F(ForgottenHistory, TheyKeepWhatTheyCopiedBeforeAnyPlantWasHeard) {
  for (const NodeName node : {"o1", "o2"}) {
    empty(node);
    world.run_for(3s);
  }
  restore_the_plant();
  refusal();
  empty("o3");
  expect_that_the_advice_loses_nothing();
}

// Cut off, it finds the fork by itself, and knows no more than that the held spans are another's.
TEST_F(ForgottenHistory, AnEmptiedReplicaThatHasRefusedACloneAgreesWithPeersThatRemember) {
  empty("o1");
  world.run_for(3s);
  backup.resize(backup.size() / 8);
  const SharedBytes file = file_of_a_clone_at_a_held_end();
  world.network.isolate("o1");
  world.deliver(file, "o1");
  world.run_for(500ms);
  ASSERT_TRUE(world.office("o1").replica("s01")->report().own.has_unseen_epoch());
  world.network.faults.cut.clear();
  refusal();
  world.plant().stop();
  world.run_for(1s);
  EXPECT_EQ(rule("dismiss-fork"), ok());
}

TEST_F(ForgottenHistory, PeersKeepWhatTheyHoldIfAnEmptiedReplicaAppliesARivalsSpans) {
  empty("o1");
  world.run_for(3s);
  backup.resize(backup.size() / 8);
  world.link().loss = 1;
  world.start_plant("s01", backup);
  world.run_for(2s);
  world.link().loss = 0;
  world.link().divert = [&](const SharedBytes& file) { world.deliver(file, "o2"); };
  ASSERT_TRUE(world.reaches(ChainState::forked));
  world.plant().stop();
  // As if it had taken them just before it learnt of the fork.
  for (const SpanPtr& span : world.plant().history()) {
    world.office("o1").replica("s01")->store().offer(*span->bytes(), [](const auto&) {});
  }
  world.run_for(10s);
  const auto is_first_held = [&](const auto& file) {
    return file.first.find(fmt::format("/{:012}-", held_after.value)) != std::string::npos &&
           file.first.find("/store/") != std::string::npos && !file.first.ends_with(".tmp");
  };
  for (const NodeName& node : world.up()) {
    EXPECT_TRUE(std::ranges::any_of(world.machine(node).disk.image(), is_first_held)) << node;
  }
}

TEST_F(ForgottenHistory, ARestoredOfficeKnowsItByWhatItHolds) {
  restore_the_office();
  restore_the_plant();
  expect_that_the_advice_loses_nothing();
}

TEST_F(ForgottenHistory, ItDoesSoTooAfterAnEarlierRuling) {
  restore_the_plant();
  refusal();
  world.plant().stop();
  world.run_for(1s);
  ASSERT_EQ(rule("dismiss-fork"), ok());
  world.run_for(1s);
  restore_the_office();
  restore_the_plant();
  expect_that_the_advice_loses_nothing();
}

TEST_F(ForgottenHistory, ARestoredOfficeGoesOnWithAPlantThatHasOnlyHadAnElection) {
  backup = world.plant().history();
  restore_the_office();
  restore_the_plant();
  world.run_for(20s);
  ASSERT_EQ(world.chain().report.state, ChainState::halted);
  world.resend_what_alarms_ask_for();
  ASSERT_TRUE(world.catches_up());
  expect_shows_what_was_saved_after({});
}

// No epoch begins in what is held, so only a span shows that the plant has another history.
class ForgottenHistoryFromInsideTheGap : public ForgottenHistory {
 protected:
  ForgottenHistoryFromInsideTheGap() {
    backup.resize(backup.size() / 8);
    restore_the_office();
  }
};

TEST_F(ForgottenHistoryFromInsideTheGap, APlantThatHasPassedWhatIsHeld) {
  restore_the_plant();
  expect_that_the_advice_keeps_what_is_held();
}

TEST_F(ForgottenHistoryFromInsideTheGap, APlantThatFillsTheGapWithItsOwn) {
  world.start_plant("s01", backup);
  expect_that_the_advice_keeps_what_is_held();
}

TEST_F(ForgottenHistoryFromInsideTheGap, APlantThatIsAskedToResendIt) {
  restore_the_plant();
  go_unheard_for(100s);
  ASSERT_TRUE(world.reaches(ChainState::halted));
  world.resend_what_alarms_ask_for();
  expect_that_the_advice_keeps_what_is_held();
}

TEST_F(ForgottenHistoryFromInsideTheGap, TheRealPlantIsKnownByItsHashesAfterACloneIsDismissed) {
  const std::vector<SpanPtr> real = world.plant().history();
  restore_the_plant();
  refusal();
  world.plant().stop();
  world.run_for(1s);
  ASSERT_EQ(rule("dismiss-fork"), ok());
  world.run_for(1s);
  world.start_plant("s01", real);
  world.run_for(20s);
  expect_shows_what_was_saved_after({});
}

TEST_F(ForgottenHistoryFromInsideTheGap, ReplicasThatAreAllEmptiedKnowItByWhatTheyCopied) {
  for (const NodeName& node : world.up()) {
    empty(node);
    world.run_for(3s);
  }
  world.start_plant("s01", backup);
  expect_that_the_advice_keeps_what_is_held();
}

// A file that was kept as the fork came back is offered again and again.
TEST_F(ForgottenHistoryFromInsideTheGap, APlantThatWasDismissedIsHeardAgainAfterARestart) {
  world.start_plant("s01", backup);
  refusal();
  ASSERT_EQ(rule("dismiss-fork"), ok());
  world.run_for(5s);
  const SharedBytes waiting = world.link().sent.back();
  refusal();
  for (const NodeName& node : world.up()) world.restart(node);
  for (int second = 0; second < 15; ++second) {
    world.deliver(waiting);
    world.run_for(1s);
  }
  ASSERT_THAT(message_of(rule("new-lineage")), HasSubstr("old-gap"));
  expect_that_the_advice_keeps_what_is_held();
}

TEST_F(ForgottenHistoryFromInsideTheGap, KnownBugARestartTurnsAGuessIntoMemory) {
  restore_the_plant();
  go_unheard_for(100s);
  world.run_for(10s);
  for (const NodeName& node : world.up()) world.restart(node);
  ASSERT_TRUE(world.reaches(ChainState::halted));
  world.resend_what_alarms_ask_for();
  const std::string said = refusal();
  ASSERT_THAT(said, HasSubstr("only copy"));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(said, HasSubstr("old-gap")), "old-gap");
}

TEST_F(ForgottenHistoryFromInsideTheGap, KnownBugWhatThePlantSavedInTheGapPassesForTheOldHistorys) {
  const Position parted = backup.back()->header().last.position;
  world.start_plant("s01", backup);
  ASSERT_THAT(refusal(), HasSubstr("--accept old-gap"));
  ASSERT_EQ(rule("new-lineage", "old-gap"), ok());
  world.run_for(5s);
  const Position resumed = world.read().value().snapshot->breaks().at(0).facts.new_after;
  const Position ended = world.read().value().snapshot->breaks().at(0).facts.old_last;
  // None of the old history between the parting and `held_after` ever came.
  const bool is_mixed = ended > parted || resumed < held_after;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_mixed), "is_mixed");
}

TEST_F(ForgottenHistoryFromInsideTheGap, WhatIsHeldCanStillBeGivenUp) {
  world.start_plant("s01", backup);
  ASSERT_THAT(refusal(), HasSubstr("only copy"));
  ASSERT_EQ(rule("new-lineage", "held-data"), ok());
  world.resend_what_alarms_ask_for();
  EXPECT_TRUE(world.catches_up());
}

// The held spans then have kUnseenEpoch, and the dismissal records that as the history to keep.
class ForgottenHistoryAfterAClone : public ForgottenHistoryFromInsideTheGap {
 protected:
  void dismiss_a_clone() {
    world.run_for(3s);
    file_of_a_clone_at_a_held_end();
    refusal();
    world.plant().stop();
    world.run_for(1s);
    ASSERT_EQ(rule("dismiss-fork"), ok());
    world.run_for(1s);
    ASSERT_EQ(newest_epoch(world.any().directory().sources.at("s01").kept.value()), kUnseenEpoch);
  }

  void expect_that_the_real_plant_is_followed() {
    world.run_for(20s);
    ASSERT_EQ(world.chain().report.state, ChainState::halted);
    world.resend_what_alarms_ask_for();
    ASSERT_TRUE(world.catches_up());
    EXPECT_TRUE(world.reaches(ChainState::live));
    EXPECT_THAT(world.read().value().snapshot->breaks(), testing::IsEmpty());
    expect_shows_what_was_saved_after({});
  }

  const std::vector<SpanPtr> real = world.plant().history();
};

TEST_F(ForgottenHistoryAfterAClone, TheRealPlantIsKnownByItsHashes) {
  ASSERT_NO_FATAL_FAILURE(dismiss_a_clone());
  world.start_plant("s01", real);
  go_unheard_for(60s);
  expect_that_the_real_plant_is_followed();
}

TEST_F(ForgottenHistoryAfterAClone, ItIsKnownTooIfEmptiedReplicasHearTheCloneAgain) {
  ASSERT_NO_FATAL_FAILURE(dismiss_a_clone());
  for (const NodeName& node : world.up()) {
    empty(node);
    world.run_for(3s);
  }
  world.start_plant("s01", std::vector(world.plant().history()));
  refusal();
  world.plant().stop();
  world.run_for(1s);
  ASSERT_EQ(rule("dismiss-fork"), ok());
  world.start_plant("s01", real);
  go_unheard_for(60s);
  expect_that_the_real_plant_is_followed();
}

TEST_F(ForgottenHistoryAfterAClone, AReplicaThatHasYetToCopyTheHeldSpansDoesNotTakeItForARival) {
  ASSERT_NO_FATAL_FAILURE(dismiss_a_clone());
  world.start_plant("s01", real);
  go_unheard_for(60s);
  world.network.tap = [](std::string_view channel, std::string& message) {
    if (channel == "spans") message.clear();
  };
  world.restart_from("o3", image_without_chains("o3"));
  world.run_for(3s);
  world.network.tap = {};
  expect_that_the_real_plant_is_followed();
}

}  // namespace
}  // namespace weir::office

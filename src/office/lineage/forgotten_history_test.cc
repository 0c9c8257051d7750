// A chain holds data behind a gap, its plant is restored, and replicas forget whom they had heard.
#include <absl/strings/str_split.h>
#include <gtest/gtest-spi.h>

#include "office/cluster/requests.h"
#include "office/test_world.h"
#include "store/test_node.h"

namespace weir::office {
namespace {

using testing::HasSubstr;

class ForgottenHistory : public testing::Test {
 protected:
  explicit ForgottenHistory(bool with_second_gap = false) {
    world.run_for(3s);
    go_unheard_for(40s);
    EXPECT_TRUE(world.reaches(ChainState::halted));
    world.run_for(10s);
    backup = world.plant().history();
    if (with_second_gap) go_unheard_for(40s);
    world.run_for(10s);
    world.plant().idle = true;
    world.run_for(3s);
    saved = test_store::table_of(world.plant().store().snapshot());
    stopped_ns = world.plant().store().applied().wall_ns;
    world.plant().stop();
    world.run_for(1s);
    held_after = world.office("o1").replica("s01")->store().first_held_seal().value();
  }

  void go_unheard_for(Duration time) {
    world.link().loss = 1;
    world.run_for(time);
    world.link().loss = 0;
  }

  // It goes unheard until it is past all that is held, and its repeats no longer reach the gap.
  void restore_the_plant() {
    world.start_plant("s01", backup);
    go_unheard_for(60s);
  }

  // As a restore leaves it: with its spans, but not what it had heard.
  fake::Disk::Image image_without_memory(const NodeName& node) {
    fake::Disk::Image image = world.machine(node).disk.image();
    EXPECT_EQ(image.erase("/data/chains/s01/replica"), 1);
    return image;
  }

  fake::Disk::Image image_without_chains(const NodeName& node) {
    fake::Disk::Image image = world.machine(node).disk.image();
    std::erase_if(image, [](const auto& file) { return file.first.starts_with("/data/chains/"); });
    return image;
  }

  void empty(const NodeName& node) {
    world.restart_from(node, {});
    world.run_for(3s);
    ASSERT_TRUE(world.eventually([&] { return world.open_replicas() == 3; }));
  }

  void expect_that_the_advice_loses_nothing() {
    const std::string said = refusal();
    const std::vector<std::string> quoted = absl::StrSplit(said, '`');
    ASSERT_EQ(quoted.size(), 3) << said;
    ASSERT_EQ(world.plant().sender().resend(quoted[1].substr(strlen("weir resend "))).status(),
              ok());
    ASSERT_TRUE(world.eventually([&] { return rule("new-lineage").ok(); })) << rule("new-lineage");
    world.run_for(5s);
    expect_shows_what_was_saved_after({});
  }

  void restore_the_office() {
    for (const NodeName& node : world.up()) world.restart_from(node, image_without_memory(node));
  }

  Status rule(const std::string& verb, const std::string& accept = "") {
    std::map<std::string, std::string> arguments = kRuling;
    arguments["accept"] = accept;
    return world.run(verb, arguments).status();
  }

  std::string refusal() {
    EXPECT_TRUE(world.reaches(ChainState::forked));
    world.run_for(15s);
    return message_of(rule("new-lineage"));
  }

  void expect_shows_what_was_saved_after(Position after) {
    const test_store::Table shown = test_store::table_of(world.read().value().snapshot);
    for (const auto& [sample, write] : saved)
      ASSERT_TRUE(write.position <= after || shown.contains(sample)) << write;
  }

  // Times of this form sort as text.
  bool calls_it_the_new_plants(const std::string& said) const {
    const std::vector<std::string> parts = absl::StrSplit(said, "had stopped before ");
    return parts.size() == 2 && parts[1] > format_wall(stopped_ns + Duration(1s).count());
  }

  // For a plant that lacks the end of the gap.
  void expect_that_the_advice_keeps_what_is_held() {
    ASSERT_THAT(refusal(), HasSubstr("first give up the gap with --accept old-gap"));
    ASSERT_EQ(rule("new-lineage", "old-gap"), ok());
    expect_that_the_last_ruling_keeps_what_was_held();
  }

  void expect_that_the_last_ruling_keeps_what_was_held() {
    world.run_for(5s);
    const bool deletes = calls_it_the_new_plants(refusal());
    ASSERT_EQ(rule("new-lineage", deletes ? "unseen-parting,held-data" : "unseen-parting"), ok());
    world.resend_what_alarms_ask_for();
    ASSERT_TRUE(world.catches_up());
    expect_shows_what_was_saved_after(held_after);
  }

  World world{{.nodes = 3}};
  std::vector<SpanPtr> backup;
  test_store::Table saved;
  Position held_after;
  int64_t stopped_ns = 0;
};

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
  // It rests where a held span ends, so its first manifest shows it for another history.
  void dismiss_a_clone() {
    world.run_for(3s);
    const OfficeStore& store = world.office("o1").replica("s01")->store();
    const auto is_held_seal = [&](const SpanPtr& span) {
      const Boundary& last = span->header().last;
      return last.position > held_after && span->header().closes_seal() &&
             store.holds_span_ending_at(last.landmark());
    };
    const Position end = (*std::ranges::find_if(real, is_held_seal))->header().last.position;
    world.link().loss = 1;
    TestPlant& clone = world.start_plant("s01", backup);
    // Once it is idle, it takes one more tick to close its seal.
    while (clone.store().applied().position + 2 < end) world.run_for(1ms);
    clone.idle = true;
    go_unheard_for(60s);
    ASSERT_EQ(clone.store().applied().position, end);
    refusal();
    clone.stop();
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

// What the replicas recall of their history ends at the second gap.
class ForgottenHistoryWithTwoGaps : public ForgottenHistory {
 protected:
  ForgottenHistoryWithTwoGaps() : ForgottenHistory(true) {
    backup.resize(backup.size() / 8);
    held_after = world.office("o1").replica("s01")->store().gaps().at(1).last.position;
  }

  void give_up_the_first_gap() {
    ASSERT_THAT(refusal(), HasSubstr("first give up the gap with --accept old-gap"));
    ASSERT_EQ(rule("new-lineage", "old-gap"), ok());
    world.run_for(5s);
  }
};

TEST_F(ForgottenHistoryWithTwoGaps, ARestoredOfficeKeepsWhatIsBehindTheSecond) {
  restore_the_office();
  world.start_plant("s01", backup);
  give_up_the_first_gap();
  expect_that_the_advice_keeps_what_is_held();
}

TEST_F(ForgottenHistoryWithTwoGaps, ItDoesSoTooIfThePlantHasPassedAllThatIsHeld) {
  restore_the_office();
  restore_the_plant();
  go_unheard_for(50s);
  give_up_the_first_gap();
  expect_that_the_advice_keeps_what_is_held();
}

TEST_F(ForgottenHistoryWithTwoGaps, SoDoReplicasThatAreAllEmptied) {
  for (const NodeName& node : world.up()) {
    empty(node);
    world.run_for(3s);
  }
  world.start_plant("s01", backup);
  give_up_the_first_gap();
  expect_that_the_advice_keeps_what_is_held();
}

TEST_F(ForgottenHistoryWithTwoGaps, ReplicasThatRestartBetweenTheRulingsSayThatTheyCannotTell) {
  restore_the_office();
  world.start_plant("s01", backup);
  give_up_the_first_gap();
  for (const NodeName& node : world.up()) world.restart(node);
  const std::string said = refusal();
  EXPECT_THAT(said, HasSubstr("cannot tell whose"));
  EXPECT_THAT(said, HasSubstr("had stopped before 2"));
  EXPECT_FALSE(calls_it_the_new_plants(said));
  ASSERT_THAT(said, HasSubstr("keep it with --accept old-gap,mixed-histories"));
  ASSERT_EQ(rule("new-lineage", "old-gap,mixed-histories"), ok());
  expect_that_the_last_ruling_keeps_what_was_held();
}

}  // namespace
}  // namespace weir::office

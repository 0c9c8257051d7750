// What waits behind a gap may be the only copy, so a ruling shows it or keeps it.
#include <absl/strings/str_split.h>

#include "office/lineage/test_pool.h"
#include "store/test_node.h"

namespace weir::office {
namespace {

using testing::HasSubstr;

class HeldData : public testing::Test {
 protected:
  HeldData() {
    world.run_for(3s);
    early = world.plant().history();
  }

  void halt_at_a_gap(bool with_election = false) {
    world.link().loss = 1;
    world.run_for(10s);
    if (with_election) replace_plant(world.plant().history());
    world.run_for(30s);
    world.link().loss = 0;
    ASSERT_TRUE(world.reaches(ChainState::halted));
    after_gap = world.plant().store().applied().position;
    world.run_for(10s);
  }

  // Gives what the plant that stops had saved.
  test_store::Table replace_plant(const std::vector<SpanPtr>& past) {
    world.plant().idle = true;
    world.run_for(200ms);
    const test_store::Table saved = test_store::table_of(world.plant().store().snapshot());
    world.plant().stop();
    world.start_plant("s01", past);
    return saved;
  }

  Status rule(const std::string& verb, const std::string& accept = "") {
    return office::rule(world, verb, accept);
  }

  std::string refusal() {
    EXPECT_TRUE(world.reaches(ChainState::forked));
    world.run_for(4s);
    return message_of(rule("new-lineage"));
  }

  void catch_up_by_the_runbook() {
    world.resend_what_alarms_ask_for();
    ASSERT_TRUE(world.catches_up());
  }

  // Until the plant's repeats no longer reach the gap.
  void outlast_the_repeats() {
    world.link().loss = 1;
    world.run_for(60s);
    world.link().loss = 0;
  }

  void resend_and_rule() {
    const std::string said = refusal();
    ASSERT_THAT(said, HasSubstr("--accept needless-loss,old-gap"));
    const std::vector<std::string> quoted = absl::StrSplit(said, '`');
    ASSERT_EQ(quoted.size(), 3) << said;
    ASSERT_TRUE(world.plant().sender().resend(quoted[1].substr(strlen("weir resend "))).ok());

    ASSERT_TRUE(world.eventually([&] { return rule("new-lineage").ok(); }));
    catch_up_by_the_runbook();
  }

  void expect_shows(const test_store::Table& saved, Position after) {
    const test_store::Table shown = test_store::table_of(world.read().value().snapshot);
    ASSERT_GT(saved.rbegin()->second.position, after);
    for (const auto& [sample, write] : saved) {
      ASSERT_TRUE(write.position <= after || shown.contains(sample)) << write;
    }
  }

  std::optional<Position> first_held_on(const NodeName& node) {
    return world.office(node).replica("s01")->store().first_held_seal();
  }

  World world{{.nodes = 3, .budget = kWithoutATail}};
  std::vector<SpanPtr> early;
  Position after_gap;
};

TEST_F(HeldData, ARestoredPlantFillsTheGapBeforeTheRulingAndNothingIsLost) {
  halt_at_a_gap();
  const std::vector<SpanPtr> backup = world.plant().history();
  world.run_for(5s);
  const test_store::Table saved = replace_plant(backup);
  outlast_the_repeats();
  resend_and_rule();
  expect_shows(saved, {});
}

TEST_F(HeldData, SoDoesOneThatStandsWhereAHeldSpanEnds) {
  halt_at_a_gap();
  const std::vector<SpanPtr> backup = world.plant().history();
  world.run_for(5s);
  const TestPlant& old = world.plant();
  const test_store::Table saved = replace_plant(backup);
  const Position old_end = old.store().applied().position;
  world.link().loss = 1;
  // Once it is idle, it takes one more tick to close its seal.
  while (world.plant().store().applied().position + 2 < old_end) world.run_for(1ms);
  world.plant().idle = true;
  outlast_the_repeats();
  ASSERT_EQ(world.plant().store().applied().position, old_end);
  refusal();
  ASSERT_THAT(message_of(rule("new-lineage", "old-gap")), HasSubstr("needless-loss"));
  resend_and_rule();
  expect_shows(saved, {});
}

// None of its landmarks lies in what is held between the two gaps.
TEST_F(HeldData, APlantFromInsideASecondGapIsAskedForTheFirst) {
  halt_at_a_gap();
  outlast_the_repeats();
  const std::vector<SpanPtr> backup = world.plant().history();
  outlast_the_repeats();
  world.run_for(10s);
  const test_store::Table saved = replace_plant(backup);
  for (int minutes = 0; minutes < 4; ++minutes) outlast_the_repeats();
  const std::string said = refusal();
  const std::vector<std::string> quoted = absl::StrSplit(said, '`');
  ASSERT_EQ(quoted.size(), 3) << said;
  ASSERT_TRUE(world.plant().sender().resend(quoted[1].substr(strlen("weir resend "))).ok());
  ASSERT_TRUE(world.eventually([&] { return rule("new-lineage", "old-gap").ok(); }));
  world.run_for(5s);
  const SnapshotPtr shown = world.read().value().snapshot;
  EXPECT_GT(shown->breaks().at(0).facts.old_last, after_gap);
  const test_store::Table rows = test_store::table_of(shown);
  for (const auto& [sample, write] : saved)
    ASSERT_TRUE(write.position > after_gap || rows.contains(sample));
}

TEST_F(HeldData, SoDoesOneThatWasDismissedByMistake) {
  halt_at_a_gap();
  const std::vector<SpanPtr> backup = world.plant().history();
  world.run_for(5s);
  const test_store::Table saved = replace_plant(backup);
  outlast_the_repeats();
  refusal();
  ASSERT_EQ(dismiss_all_but_the_first(world), ok());
  world.run_for(15s);
  resend_and_rule();
  expect_shows(saved, {});
}

TEST_F(HeldData, SoDoesADismissedPlantThatKeptItsMemory) {
  halt_at_a_gap();
  world.run_for(60s);
  const std::vector<SpanPtr> snapshot = world.plant().history();
  world.run_for(5s);
  const test_store::Table saved = replace_plant(world.plant().history());
  outlast_the_repeats();
  world.run_for(2s);
  world.plant().stop();
  world.start_plant("s01", snapshot, TestPlant::Start::with_memory);
  outlast_the_repeats();
  ASSERT_THAT(refusal(), HasSubstr("weir resend"));
  ASSERT_EQ(dismiss_all_but_the_first(world), ok());
  world.run_for(15s);
  ASSERT_THAT(refusal(), HasSubstr("weir resend"));
  const std::vector<std::string> quoted = absl::StrSplit(refusal(), '`');
  ASSERT_TRUE(world.plant().sender().resend(quoted.at(1).substr(strlen("weir resend "))).ok());
  ASSERT_TRUE(world.eventually([&] { return rule("new-lineage", "old-gap").ok(); }));
  world.run_for(5s);
  expect_shows(saved, {});
}

TEST_F(HeldData, ADismissedCloneDoesNotFillAGapThatAnotherRivalShares) {
  halt_at_a_gap();
  const std::vector<SpanPtr> backup = world.plant().history();
  world.run_for(5s);
  const std::string code = world.chain().report.alarms.at(0).resend_code;
  const Position shown = world.read().value().snapshot->position();
  std::vector<SpanPtr> copy = backup;
  std::erase_if(copy, [&](const SpanPtr& span) { return span->header().last.position > shown; });
  const test_store::Table saved = replace_plant(copy);
  outlast_the_repeats();
  refusal();
  std::vector<SharedBytes> late;
  world.link().divert = [&](const SharedBytes& file) { late.push_back(file); };
  ASSERT_TRUE(world.plant().sender().resend(code).ok());
  world.run_for(30s);
  world.plant().stop();
  world.link().divert = {};
  ASSERT_EQ(dismiss_all_but_the_first(world), ok());

  world.start_plant("s01", backup);
  outlast_the_repeats();
  ASSERT_THAT(refusal(), HasSubstr("weir resend"));
  for (const SharedBytes& file : late) {
    world.deliver(file, "o1");
    world.run_for(10ms);
  }
  world.run_for(5s);
  EXPECT_EQ(world.read().value().snapshot->position(), shown);
  resend_and_rule();
  expect_shows(saved, {});
}

TEST_F(HeldData, ItOutlastsARebuiltPlant) {
  halt_at_a_gap();
  const test_store::Table saved = replace_plant({});
  ASSERT_THAT(refusal(), HasSubstr("--accept old-gap"));
  ASSERT_EQ(rule("new-lineage", "old-gap"), ok());
  catch_up_by_the_runbook();
  expect_shows(saved, after_gap);
}

TEST_F(HeldData, ItOutlastsAPlantThatWasRestoredFromBeforeTheGap) {
  halt_at_a_gap();
  const test_store::Table saved = replace_plant(early);
  ASSERT_THAT(refusal(), HasSubstr("--accept old-gap"));
  ASSERT_EQ(rule("new-lineage", "old-gap"), ok());
  catch_up_by_the_runbook();
  expect_shows(saved, after_gap);
}

TEST_F(HeldData, SoDoesTheLastUnsealedStretchBehindAGap) {
  world.link().loss = 1;
  world.run_for(40s);
  const uint64_t seals = world.plant().store().seal_count();
  ASSERT_TRUE(world.eventually([&] { return world.plant().store().seal_count() > seals; }));
  world.run_for(1500ms);
  // The link is back for the last ticks of a seal that is never closed, and for a few repeats.
  world.link().loss = 0;
  after_gap = world.plant().store().applied().position;
  world.run_for(100ms);
  const test_store::Table saved = replace_plant({});
  ASSERT_THAT(refusal(), HasSubstr("--accept old-gap"));
  ASSERT_EQ(rule("new-lineage", "old-gap"), ok());
  catch_up_by_the_runbook();
  expect_shows(saved, after_gap);
  for (const NodeName& node : world.up()) world.restart(node);
  world.run_for(10s);
  expect_shows(saved, after_gap);
}

TEST_F(HeldData, ADismissedCloneThatRestartsDoesNotPassForThePlant) {
  halt_at_a_gap();
  // The clone has all that the chain shows, so only the plant's manifests tell the two apart.
  std::vector<SpanPtr> copy = world.plant().history();
  const Position applied = world.read().value().snapshot->position();
  std::erase_if(copy, [&](const SpanPtr& span) { return span->header().last.position > applied; });
  replace_plant(copy);
  ASSERT_TRUE(world.reaches(ChainState::forked));
  world.run_for(2s);
  world.plant().stop();
  world.run_for(1s);
  const Position shown = world.read().value().snapshot->position();
  const std::vector<SpanPtr> clone = world.plant().history();
  ASSERT_EQ(dismiss_all_but_the_first(world), ok());
  world.run_for(3s);

  world.start_plant("s01", clone);
  world.run_for(5s);
  EXPECT_EQ(world.chain().report.state, ChainState::forked);
  EXPECT_EQ(world.read().value().snapshot->position(), shown);
}

TEST(PartlyKeptGap, ARulingAsksForThePartThatThePlantStillHas) {
  World world({.nodes = 3, .plant_retention = 150s, .budget = kWithoutATail});
  world.run_for(3s);
  world.link().loss = 1;
  world.run_for(150s);
  world.link().loss = 0;
  world.run_for(10s);
  const Position held = world.office("o1").replica("s01")->store().first_held_seal().value();
  const std::vector<SpanPtr> backup = world.plant().history();
  world.run_for(5s);
  world.plant().stop();
  world.link().loss = 1;
  world.start_plant("s01", backup);
  world.run_for(60s);
  world.link().loss = 0;
  world.run_for(5s);
  const Position floor = world.plant().store().floor().position;
  ASSERT_GT(floor, world.read().value().snapshot->position());
  ASSERT_LT(floor, held);

  const std::string said = message_of(rule(world, "new-lineage", "lost-start,old-gap"));
  const std::vector<std::string> quoted = absl::StrSplit(said, '`');
  ASSERT_EQ(quoted.size(), 3) << said;
  ASSERT_EQ(world.plant().sender().resend(quoted[1].substr(strlen("weir resend "))).status(), ok());
  world.run_for(20s);
  ASSERT_EQ(rule(world, "new-lineage", "lost-start,old-gap"), ok());
  world.resend_what_alarms_ask_for();
  ASSERT_TRUE(world.catches_up());
  EXPECT_LT(world.read().value().snapshot->breaks().at(0).facts.new_after, held);
}

TEST(LostStart, ARulingNamesWhatTheNewPlantHasAlreadyDropped) {
  World world({.nodes = 3, .plant_retention = 10s, .budget = kWithoutATail});
  world.run_for(3s);
  world.plant().stop();
  world.link().loss = 1;
  world.start_plant("s01");
  ASSERT_TRUE(
      world.eventually([&] { return world.plant().store().floor().position > Position{}; }, 2min));
  world.link().loss = 0;
  world.run_for(2s);
  std::map<std::string, std::string> ruling = kRuling;
  EXPECT_THAT(message_of(world.run("new-lineage", ruling).status()),
              HasSubstr("--accept lost-start"));
  ruling["accept"] = "lost-start";
  EXPECT_EQ(world.run("new-lineage", ruling).status(), ok());
}

TEST(LostStart, NothingIsLostIfThePoolHasThat) {
  World world({.nodes = 3, .plant_retention = 10s, .budget = kWithoutATail});
  world.run_for(3s);
  world.plant().stop();
  world.start_plant("s01");
  world.run_for(5s);
  const test_store::Table first = test_store::table_of(world.plant().store().snapshot());
  ASSERT_TRUE(
      world.eventually([&] { return world.plant().store().floor().position > Position{}; }, 2min));
  world.run_for(2s);
  ASSERT_EQ(rule(world, "new-lineage"), ok());
  ASSERT_TRUE(world.catches_up());
  const test_store::Table shown = test_store::table_of(world.read().value().snapshot);
  for (const auto& [sample, write] : first) ASSERT_EQ(shown.at(sample).bits, write.bits);
}

TEST(HeldByAResumedPlant, ItsOwnSpansAreNotShownAsTheOldHistorysThoughItWasDismissed) {
  World world({.nodes = 3, .budget = kWithoutATail});
  world.run_for(3s);
  const std::vector<SpanPtr> snapshot = world.plant().history();
  world.run_for(1s);
  world.plant().stop();
  world.run_for(1s);
  const Position old_end = world.read().value().snapshot->position();
  world.start_plant("s01", snapshot, TestPlant::Start::with_memory);
  for (const Duration outage : {100s, 60s, 60s}) {
    world.link().loss = 1;
    world.run_for(outage);
    world.link().loss = 0;
    world.run_for(3s);
  }
  world.resend_what_alarms_ask_for();
  ASSERT_TRUE(world.reaches(ChainState::forked));
  ASSERT_TRUE(world.eventually([&] { return rule(world, "dismiss-fork").ok(); }));
  world.run_for(2s);
  ASSERT_TRUE(world.eventually([&] { return rule(world, "new-lineage", "old-gap").ok(); }));
  ASSERT_TRUE(world.ends_ruling());
  const auto breaks = world.read().value().snapshot->breaks();
  ASSERT_EQ(breaks.size(), 1);
  EXPECT_EQ(breaks.front().facts.old_last, old_end);
}

TEST_F(HeldData, ADismissalKeepsIt) {
  halt_at_a_gap();
  const std::optional<Position> held = first_held_on("o1");
  ASSERT_TRUE(held);
  replace_plant(early);
  ASSERT_TRUE(world.reaches(ChainState::forked));
  world.run_for(1s);
  world.plant().stop();
  world.run_for(1s);
  ASSERT_EQ(dismiss_all_but_the_first(world), ok());
  world.run_for(3s);
  EXPECT_EQ(first_held_on("o1"), held);
}

TEST_F(HeldData, ADismissalSparesTheEpochThatTheRealPlantBeganInTheGap) {
  halt_at_a_gap(true);
  const std::vector<SpanPtr> copy = world.plant().history();
  world.run_for(2s);
  TestPlant& original = world.plant();
  TestPlant& clone = world.start_plant("s01", copy);
  ASSERT_TRUE(world.reaches(ChainState::forked));
  world.run_for(1s);
  clone.stop();
  world.run_for(1s);
  ASSERT_EQ(dismiss_all_but_the_first(world), ok());
  world.run_for(15s);
  ASSERT_NE(world.chain().report.state, ChainState::forked);
  for (const ChainAlarm& alarm : world.chain().report.alarms) {
    ASSERT_TRUE(alarm.resend_code.empty() || original.sender().resend(alarm.resend_code).ok());
  }
  EXPECT_TRUE(world.reaches(ChainState::live));
}

TEST_F(HeldData, AReplicaThatStrayedOntoAClonesHistoryCostsItsPeersNothing) {
  world.network.isolate("o1");
  world.link().divert = [this](const SharedBytes& file) { world.deliver(file, "o2"); };
  world.run_for(500ms);
  halt_at_a_gap();
  world.plant().stop();
  world.run_for(1s);
  const std::optional<Position> held = first_held_on("o2");
  ASSERT_TRUE(held);

  world.link().loss = 1;
  world.start_plant("s01", early);
  world.run_for(10s);
  world.plant().stop();
  world.give_history_to("o1");
  const auto position_on = [&](const NodeName& node) {
    return world.office(node).replica("s01")->store().position();
  };
  ASSERT_GT(position_on("o1"), position_on("o2"));
  world.network.faults.cut.clear();
  world.run_for(15s);
  EXPECT_EQ(first_held_on("o2"), held);
}

class RivalsSpans : public HeldData {
 protected:
  // The chain follows a copy of the plant that writes little. The plant itself goes on unheard.
  void follow_a_clone() {
    const TestPlant& original = world.plant();
    world.run_for(1s);
    replace_plant(world.plant().history());
    const std::vector<SpanPtr> shared = original.history();
    world.run_for(2s);
    ASSERT_NE(world.chain().report.state, ChainState::forked);
    world.plant().stop();
    world.run_for(1s);
    world.link() = {.loss = 1};
    world.start_plant("s01", shared);
    world.run_for(60s);
  }
};

TEST_F(RivalsSpans, AReplicaThatTookThemForItsOwnDoesNotShowThemAsTheOldHistorys) {
  world.network.isolate("o1");
  world.link().divert = [this](const SharedBytes& file) { world.deliver(file, "o2"); };
  follow_a_clone();
  // o1 hears the plant before it has fetched what would show it for a rival.
  world.network.tap = [](std::string_view channel, std::string& message) {
    if (channel == "spans") message.clear();
  };
  world.network.faults.cut.clear();
  world.run_for(2s);
  world.link() = {};
  world.run_for(1s);
  world.network.tap = {};
  world.run_for(5s);
  EXPECT_EQ(refusal(), "");
}

TEST_F(RivalsSpans, NoRulingShowsThemOnTopOfTheOldHistory) {
  follow_a_clone();
  std::vector<SpanPtr> strays = world.plant().history();
  strays.erase(strays.begin(), strays.begin() + std::ssize(strays) / 2);
  world.link().loss = 0;
  ASSERT_TRUE(world.reaches(ChainState::forked));
  for (const NodeName& node : world.up()) {
    for (const SpanPtr& span : strays) {
      world.office(node).replica("s01")->store().offer(*span->bytes(), [](const auto&) {});
    }
  }
  const Position shown = world.read().value().snapshot->position();
  ASSERT_EQ(refusal(), "");
  catch_up_by_the_runbook();
  ASSERT_EQ(world.read().value().snapshot->breaks().size(), 1);
  EXPECT_EQ(world.read().value().snapshot->breaks().at(0).facts.old_last, shown);
}

}  // namespace
}  // namespace weir::office

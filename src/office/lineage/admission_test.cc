// `admit` shows what a ruling has left out, and changes nothing that was shown before.
#include "office/lineage/test_admission.h"

namespace weir::office {
namespace {

using testing::EndsWith;
using testing::HasSubstr;

enum class NewPlant : uint8_t { rebuilt, restored, resumed };

class FilesAfterARuling : public Admitting,
                          public testing::WithParamInterface<std::tuple<NewPlant, Duration>> {
 protected:
  FilesAfterARuling() {
    const auto [kind, length] = GetParam();
    const std::vector<SpanPtr> backup = world.plant().history();
    world.run_for(4s);
    wait_for_a_seal();
    world.run_for(300ms);
    heard = world.plant().store().position();
    hold_up_the_last_files(length);
    world.start_plant(
        "s01", kind == NewPlant::rebuilt ? std::vector<SpanPtr>() : backup,
        kind == NewPlant::resumed ? TestPlant::Start::with_memory : TestPlant::Start::from_disk);
    follow_the_new_plant();
  }

  void expect_the_chain_to_go_on() {
    const Position admitted_at = world.plant().store().position();
    deliver(late);
    world.run_for(15s);
    const Table own = table_of(world.plant().store().snapshot());
    ASSERT_TRUE(world.catches_up());
    const Table rows = table_of(shown());
    for (const auto& [sample, write] : own) {
      ASSERT_TRUE(write.position <= admitted_at ? rows.contains(sample)
                                                : rows.at(sample).bits == write.bits);
    }
    EXPECT_EQ(world.chain().report.state, ChainState::live);
    EXPECT_FALSE(has_alarm(world, "spans_left_out"));
  }

  Position heard;
};

TEST_P(FilesAfterARuling, ComeToShow) {
  world.run_for(10s);
  deliver(late);
  admit_all();
  expect_it_to_outlast_faults(saved_after(heard));
  expect_the_chain_to_go_on();
}

TEST_P(FilesAfterARuling, SoDoThoseThatComeAfterAnAdmission) {
  world.run_for(10s);
  deliver(std::span(late).first(late.size() / 3));
  admit_all();
  deliver(late);
  admit_all();
  expect_each_replica_to_have(saved_after(heard));
  expect_the_chain_to_go_on();
}

INSTANTIATE_TEST_SUITE_P(Admitting, FilesAfterARuling,
                         testing::Combine(testing::Values(NewPlant::rebuilt, NewPlant::restored,
                                                          NewPlant::resumed),
                                          testing::Values(600ms, 7s)));

TEST_F(Admitting, TicksWhoseSeriesWasNewInTheGapOfARebuiltPlant) {
  lose_the_plant_behind_a_gap_with_a_new_series();
  rebuild_the_plant();
  ASSERT_EQ(rule(world, "new-lineage", "old-gap"), ok());
  expect_those_ticks_to_show();
}

TEST_F(Admitting, TicksWhoseSeriesWasNewInTheGapOfADeadPlant) {
  lose_the_plant_behind_a_gap_with_a_new_series();
  while (rule(world, "new-lineage", "needless-loss").ok()) world.run_for(3s);
  expect_those_ticks_to_show();
}

TEST_F(Admitting, AsksWhileTheFollowedHistoryMayLackEarlierWrites) {
  TestPlant& original = world.plant();
  const std::vector<SpanPtr> backup = original.history();
  world.run_for(2s);
  original.stop();
  world.run_for(2s);
  world.start_plant("s01", backup);
  world.run_for(3s);
  lose_the_plant();
  ASSERT_EQ(rule(world, "dismiss-fork"), ok());
  world.run_for(25s);
  EXPECT_THAT(message_of(admit()), HasSubstr("unheard-writes"));
  world.start_plant("s01", original.history()).idle = true;
  EXPECT_TRUE(world.eventually([&] { return admit().ok(); })) << admit();
}

class AdmittedWhileNoPlantSends : public Admitting,
                                  public testing::WithParamInterface<TestPlant::Start> {};

TEST_P(AdmittedWhileNoPlantSends, TheAdmittedPlantForksTheChainWhenItReturns) {
  const std::vector<SpanPtr> backup = world.plant().history();
  world.run_for(6s);
  lose_the_plant();
  world.start_plant("s01", backup, GetParam());
  world.run_for(2s);
  lose_the_plant();
  ASSERT_TRUE(world.eventually([&] { return rule(world, "dismiss-fork").ok(); }));
  world.run_for(25s);
  ASSERT_EQ(rule(world, "admit", "mixed-histories,unheard-writes"), ok());
  world.run_for(5s);
  const Position admitted_at = shown()->position();
  const Position returned_at = world.plant().store().position();
  world.start_plant("s01", world.plant().history(), GetParam());
  world.run_for(30s);
  ASSERT_EQ(world.chain().report.state, ChainState::forked);
  EXPECT_EQ(shown()->position(), admitted_at);
  follow_the_new_plant();
  world.plant().idle = true;
  world.run_for(3s);
  saved = table_of(world.plant().store().snapshot());
  expect_each_replica_to_have(saved_after(returned_at));
}

INSTANTIATE_TEST_SUITE_P(Admitting, AdmittedWhileNoPlantSends,
                         testing::Values(TestPlant::Start::from_disk,
                                         TestPlant::Start::with_memory));

class DismissedCopy : public Admitting {
 protected:
  DismissedCopy() {
    TestPlant& original = world.plant();
    const std::vector<SpanPtr> backup = original.history();
    world.run_for(2s);
    original.stop();
    world.start_plant("s01", backup);
    world.run_for(3s);
    lose_the_plant();
    EXPECT_EQ(rule(world, "dismiss-fork"), ok());
    world.start_plant("s01", original.history());
    world.run_for(25s);
    EXPECT_TRUE(has_alarm(world, "spans_left_out"));
  }
};

TEST_F(DismissedCopy, IsNotAdmittedToAHaltedChain) {
  halt_at_a_gap();
  EXPECT_THAT(message_of(admit()), HasSubstr("is halted"));
}

TEST_F(DismissedCopy, IsNotRetiredUnasked) {
  lose_the_plant();
  ASSERT_TRUE(world.eventually([&] { return has_alarm(world, "silent"); }));
  EXPECT_THAT(message_of(rule(world, "retire")), HasSubstr("Admit or discard"));
  EXPECT_EQ(rule(world, "retire", "lost-end"), ok());
}

class FilesOfAGivenUpGap : public Admitting {
 protected:
  FilesOfAGivenUpGap() {
    heard = world.plant().store().position();
    world.link().divert = [this](const SharedBytes& file) { late.push_back(file); };
    world.run_for(40s);
    world.link().divert = {};
    EXPECT_TRUE(world.reaches(ChainState::halted));
    world.run_for(3s);
    lose_the_plant();
    world.run_for(15s);
  }

  void expect_them_to_show() {
    world.run_for(15s);
    deliver(late);
    admit_all();
    expect_it_to_outlast_faults(saved_after(heard));
    deliver(late);
    world.run_for(15s);
    EXPECT_FALSE(has_alarm(world, "spans_left_out"));
  }

  Position heard;
};

TEST_F(FilesOfAGivenUpGap, OfADeadPlantComeToShow) {
  while (rule(world, "new-lineage", "needless-loss").ok()) world.run_for(3s);
  expect_them_to_show();
}

TEST_F(FilesOfAGivenUpGap, OfARebuiltPlantComeToShow) {
  rebuild_the_plant();
  ASSERT_EQ(rule(world, "new-lineage", "old-gap"), ok());
  expect_them_to_show();
}

TEST_F(Admitting, AResendOfAGapThatWasGivenUpMeanwhile) {
  const Position heard = world.plant().store().position();
  halt_at_a_gap();
  world.link().divert = [this](const SharedBytes& file) { late.push_back(file); };
  world.resend_what_alarms_ask_for();
  world.run_for(20s);
  lose_the_plant();
  world.run_for(15s);
  while (rule(world, "new-lineage", "needless-loss").ok()) world.run_for(3s);
  world.run_for(30s);
  deliver(late);
  world.run_for(15s);
  admit_all();
  expect_each_replica_to_have(saved_after(heard));
}

class FilesOfAnUnheardElection : public Admitting, public testing::WithParamInterface<NewPlant> {};

TEST_P(FilesOfAnUnheardElection, AreLeftOutAfterARulingAndForkNothing) {
  const std::vector<SpanPtr> backup = world.plant().history();
  world.run_for(4s);
  const Position heard = world.plant().store().position();
  world.link().divert = [this](const SharedBytes& file) { late.push_back(file); };
  world.run_for(1s);
  world.plant().stop();
  world.start_plant("s01", world.plant().history());
  hold_up_the_last_files(2s);
  world.start_plant("s01", GetParam() == NewPlant::rebuilt ? std::vector<SpanPtr>() : backup);
  follow_the_new_plant();
  deliver(late);
  world.run_for(15s);
  ASSERT_EQ(world.chain().report.state, ChainState::live);
  admit_all();
  expect_it_to_outlast_faults(saved_after(heard));
  deliver(late);
  world.run_for(15s);
  EXPECT_EQ(world.chain().report.state, ChainState::live);
}

INSTANTIATE_TEST_SUITE_P(Admitting, FilesOfAnUnheardElection,
                         testing::Values(NewPlant::rebuilt, NewPlant::restored));

TEST_F(Admitting, ARulingRetiresTheElectionsFromBeforeAnAdmission) {
  const std::vector<SpanPtr> backup = world.plant().history();
  world.run_for(2s);
  hold_up_the_last_files(1s);
  world.start_plant("s01", backup);
  follow_the_new_plant();
  const uint64_t followed = world.plant().store().epochs().back().id;
  lose_the_plant();
  deliver(late);
  world.run_for(15s);
  admit_all();
  for (const NodeName& node : world.up()) world.restart(node);
  rebuild_the_plant();
  ASSERT_EQ(rule(world, "new-lineage"), ok());
  world.run_for(15s);
  EXPECT_TRUE(world.office("o1").directory().sources.at("s01").retired_epochs.contains(followed));
  EXPECT_EQ(world.chain().report.state, ChainState::live);
}

TEST_F(Admitting, OneOfTwoThirdHistoriesByItsLastPosition) {
  const std::vector<SpanPtr> backup = world.plant().history();
  std::vector<TestPlant*> plants;
  for (const Duration length : {3s, 5s, 8s}) {
    world.run_for(length);
    lose_the_plant();
    plants.push_back(&world.plant());
    world.start_plant("s01", backup);
  }
  world.plant().idle = true;
  world.run_for(5s);
  ASSERT_EQ(rule(world, "new-lineage", "third-history"), ok());
  world.run_for(25s);
  ASSERT_THAT(message_of(rule(world, "admit")), EndsWith("--accept mixed-histories"));
  ASSERT_THAT(message_of(rule(world, "admit", "1", "only")), HasSubstr("no run"));
  std::map<std::string, std::string> arguments = kRuling;
  arguments["only"] = fmt::to_string(plants.back()->store().position().value);
  arguments["accept"] = "mixed-histories";
  ASSERT_EQ(world.run("admit", arguments).status(), ok());
  world.run_for(15s);
  expect_each_replica_to_have(saved_after(backup.back()->header().last.position));
  EXPECT_TRUE(has_alarm(world, "spans_left_out"));
}

}  // namespace
}  // namespace weir::office

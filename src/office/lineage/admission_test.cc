// `admit` shows what a ruling has left out, and changes nothing that was shown before.
#include <gtest/gtest-spi.h>

#include "office/lineage/given_up.h"
#include "office/lineage/test_held_data.h"
#include "store/lineage/test_conflicts.h"

namespace weir::office {
namespace {

using test_store::Table;
using test_store::table_of;
using testing::EndsWith;
using testing::HasSubstr;

class Admitting : public LostPlant {
 protected:
  Admitting() : LostPlant({.nodes = 3}) {}

  SnapshotPtr shown() { return world.read().value().snapshot; }
  Status admit() { return rule(world, "admit", accepted); }

  void hold_up_the_last_files(Duration length) {
    world.link().divert = [this](const SharedBytes& file) { late.push_back(file); };
    world.run_for(length);
    world.plant().idle = true;
    world.run_for(200ms);
    saved = table_of(world.plant().store().snapshot());
    world.plant().stop();
    world.link().divert = {};
  }

  void follow_the_new_plant() {
    ASSERT_TRUE(world.reaches(ChainState::forked));
    world.run_for(4s);
    ASSERT_EQ(rule(world, "new-lineage"), ok());
    world.resend_what_alarms_ask_for();
    ASSERT_TRUE(world.catches_up());
  }

  void deliver(std::span<const SharedBytes> files) {
    for (const SharedBytes& file : files) {
      world.deliver(file, "o1");
      world.run_for(5ms);
    }
  }

  void admit_all() {
    ASSERT_TRUE(world.eventually([&] { return has_alarm(world, "spans_left_out"); }));
    const SnapshotPtr before = shown();
    const Table rows_before = table_of(before);
    ASSERT_TRUE(world.eventually([&] { return admit().ok(); })) << admit();
    ASSERT_TRUE(world.eventually([&] { return !has_alarm(world, "spans_left_out"); }));
    ASSERT_TRUE(world.eventually([&] { return world.read().ok(); }));
    const Table rows = table_of(shown());
    for (const auto& [sample, write] : rows_before) ASSERT_EQ(rows.at(sample), write);
    for (const auto& [sample, write] : rows)
      ASSERT_TRUE(rows_before.contains(sample) || write.position > before->position());
    EXPECT_EQ(table_of(shown()->rewound(before->position(), before->registered()).value()),
              rows_before);
  }

  void expect_each_replica_to_have(const Table& wanted) {
    for (const NodeName& node : world.up()) {
      ASSERT_TRUE(world.eventually([&] { return world.read_on(node).ok(); })) << node;
      const Table rows = test_store::table_with_lost_writes(world.read_on(node).value().snapshot);
      for (const auto& [sample, write] : wanted) {
        ASSERT_TRUE(rows.contains(sample))
            << node << " lacks " << write.key << " at " << write.position.value;
        ASSERT_EQ(rows.at(sample).bits, write.bits);
      }
    }
  }

  void expect_it_to_outlast_faults(const Table& wanted) {
    expect_each_replica_to_have(wanted);
    for (const NodeName& node : world.up()) world.restart(node);
    expect_each_replica_to_have(wanted);
    world.restart_from("o1", {});
    expect_each_replica_to_have(wanted);
    world.run_for(15s);
    EXPECT_FALSE(has_alarm(world, "spans_left_out"));
  }

  Table saved_after(Position position) const {
    Table rows = saved;
    std::erase_if(rows, [&](const auto& row) { return row.second.position <= position; });
    return rows;
  }

  void wait_for_a_seal() {
    const uint64_t seals = world.plant().store().seal_count();
    ASSERT_TRUE(world.eventually([&] { return world.plant().store().seal_count() > seals; }));
  }

  // Only the last few ticks cross. They have samples of a series whose name does not.
  void lose_the_plant_behind_a_gap_with_a_new_series() {
    world.link().loss = 1;
    world.run_for(2s);
    world.plant().has_second_series = true;
    world.run_for(8s);
    wait_for_a_seal();
    world.run_for(1500ms);
    after_gap = world.plant().store().applied().position;
    const size_t lost = world.plant().history().size();
    world.run_for(200ms);
    const PlantStore& plant = world.plant().store();
    saved = table_of(plant.snapshot());
    world.plant().stop();
    for (const NodeName& node : world.up()) {
      Replica& replica = *world.office(node).replica("s01");
      replica.histories().forks().learn(
          {head_of(Descent{plant.lineage(), plant.epochs(), plant.applied()})});
      for (const SpanPtr& tick : std::span(world.plant().history()).subspan(lost))
        replica.histories().pool().keep_live(*tick->bytes(), nullptr);
    }
    world.run_for(17s);
  }

  void expect_those_ticks_to_show() {
    admit_all();
    std::string made_up;
    for (const auto& [sample, write] : table_of(shown())) {
      if (write.key != "volts") made_up = write.key;
    }
    ASSERT_THAT(made_up, testing::StartsWith("unnamed:1@"));
    Table wanted;
    for (const auto& [sample, write] : saved_after(after_gap))
      wanted[{write.key == "volts" ? write.key : made_up, write.time_ns}] = write;
    ASSERT_FALSE(wanted.empty());
    expect_it_to_outlast_faults(wanted);
  }

  std::vector<SharedBytes> late;
  std::string accepted = "mixed-histories";
};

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

TEST_F(Admitting, RunsOfOneHistoryRankByPositionThoughItsClockWentBack) {
  const std::vector<SpanPtr> backup = world.plant().history();
  world.run_for(2s);
  world.plant().machine().wall_origin_ns += Duration(5min).count();
  world.link().divert = [this](const SharedBytes& file) { late.push_back(file); };
  world.run_for(2s);
  world.link().divert = [](const SharedBytes&) {};
  world.plant().machine().wall_origin_ns -= Duration(5min).count();
  world.run_for(40s);
  hold_up_the_last_files(2s);
  world.start_plant("s01", backup);
  follow_the_new_plant();
  world.run_for(10s);
  deliver(late);
  accepted += ",unheard-writes";  // the first run seems to lie in the future
  admit_all();
  std::vector<Position> starts;
  for (const LineageBreak& facts : world.office("o1").replica("s01")->store().breaks()) {
    if (facts.admitted) starts.push_back(facts.new_after);
  }
  ASSERT_GE(starts.size(), 2);
  EXPECT_TRUE(std::ranges::is_sorted(starts, std::greater()));
}

TEST_F(Admitting, ALaterRunGoesOnFromOneOfItsHistoryAcrossAGap) {
  const std::vector<SpanPtr> backup = world.plant().history();
  world.run_for(2s);
  world.link().divert = [this](const SharedBytes& file) { late.push_back(file); };
  world.run_for(2s);
  const std::vector<SharedBytes> first_lot = std::exchange(late, {});
  world.link().divert = [](const SharedBytes&) {};
  world.run_for(40s);
  hold_up_the_last_files(2s);
  world.start_plant("s01", backup);
  follow_the_new_plant();
  world.run_for(10s);
  for (const std::vector<SharedBytes>& lot : {first_lot, late}) {
    deliver(lot);
    world.run_for(15s);
    const std::string listed = message_of(rule(world, "admit"));
    const size_t first = listed.find("positions ");
    const std::string start = listed.substr(first, listed.find(" to ", first) - first);
    EXPECT_EQ(listed.find(start, first + 1), std::string::npos) << "runs share a start: " << listed;
    admit_all();
  }
  const std::vector<LineageBreak>& breaks = world.office("o1").replica("s01")->store().breaks();
  const LineageBreak& later = breaks.at(breaks.size() - 2);
  ASSERT_GT(later.shared_era, 0);
  EXPECT_TRUE(breaks.at(later.shared_era - 1).admitted) << "or its corrections would lose";
}

TEST_F(Admitting, AnEarlierLotIsKeptThoughALaterOneIsShown) {
  const std::vector<SpanPtr> backup = world.plant().history();
  world.run_for(2s);
  const Position heard = world.plant().store().position();
  world.link().divert = [this](const SharedBytes& file) { late.push_back(file); };
  world.run_for(3s);
  const Table wanted = table_of(world.plant().store().snapshot());
  world.run_for(1s);
  const std::vector<SharedBytes> first_lot = std::exchange(late, {});
  world.link().divert = [](const SharedBytes&) {};
  world.run_for(40s);
  hold_up_the_last_files(2s);
  world.start_plant("s01", backup);
  follow_the_new_plant();
  world.run_for(10s);
  deliver(late);
  world.run_for(15s);
  admit_all();
  for (const NodeName& node : world.up()) world.restart(node);
  world.run_for(3s);
  EXPECT_FALSE(
      given_up_in(world.office("o1").replica("s01")->store(), {heard, heard + 4}, false).empty())
      << "or a span whose head is unknown would count as stored";
  deliver(first_lot);
  world.run_for(15s);
  admit_all();
  saved = wanted;
  expect_each_replica_to_have(saved_after(heard));
}

TEST_F(Admitting, KnownBugALaterGapDoesNotGoOnFromAnEarlierOne) {
  std::vector<std::vector<SharedBytes>> lots(2);
  for (std::vector<SharedBytes>& lot : lots) {
    world.link().divert = [&lot](const SharedBytes& file) { lot.push_back(file); };
    world.run_for(40s);
    world.link().divert = {};
    ASSERT_TRUE(world.reaches(ChainState::halted));
    ASSERT_TRUE(world.eventually([&] { return rule(world, "new-lineage", "needless-loss").ok(); }));
    ASSERT_TRUE(world.catches_up());
  }
  for (const std::vector<SharedBytes>& lot : lots) {
    deliver(lot);
    world.run_for(15s);
    ASSERT_TRUE(world.eventually([&] { return admit().ok(); }));
    world.run_for(15s);
  }
  const std::vector<LineageBreak>& breaks = world.office("o1").replica("s01")->store().breaks();
  const uint64_t era = breaks.at(breaks.size() - 2).shared_era;
  const bool goes_on_from_a_run = era > 0 && breaks.at(era - 1).admitted;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(goes_on_from_a_run), "goes_on_from_a_run");
}

TEST_F(Admitting, KnownBugTicksLackANameThatAnotherRunHas) {
  world.link().divert = [this](const SharedBytes& file) { late.push_back(file); };
  world.run_for(500ms);
  world.plant().has_second_series = true;
  world.run_for(1s);
  world.link().divert = {};
  lose_the_plant_behind_a_gap_with_a_new_series();
  rebuild_the_plant();
  ASSERT_EQ(rule(world, "new-lineage", "old-gap"), ok());
  world.run_for(15s);
  deliver(late);
  world.run_for(15s);
  admit_all();
  std::set<std::string> keys;
  for (const auto& [sample, write] : table_of(shown())) keys.insert(write.key);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(keys, testing::SizeIs(2)), "unnamed:");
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

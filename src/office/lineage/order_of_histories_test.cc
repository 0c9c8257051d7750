// Only the operator's word orders two histories, whatever the clocks say and however the files
// come.
#include "office/lineage/test_held_data.h"

namespace weir::office {
namespace {

using testing::HasSubstr;
using Arguments = std::map<std::string, std::string>;

// Both plants write one sample again and again.
class OrderOfHistories : public LostPlant {
 protected:
  static constexpr Duration kLateFilesLast = 15s;

  OrderOfHistories() : LostPlant({.nodes = 3}), backup(world.plant().history()) {
    world.plant().sample_time_ns = 1;
  }

  void hold_up_files() {
    world.link().divert = [this](const SharedBytes& file) { held_up.push_back(file); };
  }

  void deliver_within(Duration time) {
    const std::vector<SharedBytes> files = std::exchange(held_up, {});
    for (const SharedBytes& file : files) {
      world.deliver(file, "o1");
      world.run_for(time / std::ssize(files));
    }
  }

  void restore_with_a_clock_slow_by(Duration slow) {
    TestPlant& restored = world.start_plant("s01", backup);
    restored.machine().wall_origin_ns -= slow.count();
    restored.sample_time_ns = 1;
  }

  // Of a plant that began after the old one, though its files may be stamped earlier.
  bool comes_to_be_ruled() {
    return world.eventually([&] { return rule(world, "new-lineage", "late-files").ok(); }, 40s);
  }

  bool comes_to_be_ruled(const std::string& order) {
    return world.eventually([&] { return rule(world, "new-lineage", order, "order").ok(); }, 40s);
  }

  Status rule_with(Arguments arguments) {
    arguments.insert(kRuling.begin(), kRuling.end());
    return world.run("new-lineage", arguments).status();
  }

  // The other plant goes on saving while its files are held up.
  void expect_a_ruling_to_wait_for_them(const std::function<Arguments()>& declare) {
    hold_up_files();
    world.run_for(5s);
    const Position unheard = world.plant().store().position();
    const Arguments declared = declare();
    ASSERT_THAT(message_of(rule_with(declared)), HasSubstr("unheard-writes: "));
    world.link().divert = {};
    deliver_within(200ms);
    world.run_for(3s);
    ASSERT_EQ(rule_with(declared), ok());
    ASSERT_TRUE(has_a_seam());
    EXPECT_GE(world.any().directory().sources.at("s01").breaks.at(0).facts.seam->through, unheard);
  }

  // The restored plant is shown, and then falls silent. The old one's last files come after that.
  bool late_files_overrule_it(Duration delivered_within) {
    hold_up_files();
    world.run_for(kLateFilesLast);
    world.plant().stop();
    world.link().divert = {};
    restore_with_a_clock_slow_by(0s);
    world.run_for(8s);
    world.link().loss = 1;
    world.run_for(15s);
    const SnapshotPtr before = world.read().value().snapshot;
    deliver_within(delivered_within);
    world.run_for(1s);
    // The operator knows of a restore, and takes these for the restored plant's files.
    EXPECT_THAT(message_of(rule(world, "new-lineage")), HasSubstr("--order before"));
    EXPECT_TRUE(comes_to_be_ruled("before"));
    world.run_for(20s);
    const SnapshotPtr after = world.read().value().snapshot;
    EXPECT_GT(after->position(), before->position() + 100);
    const test_store::Table shown = test_store::table_of(after);
    return std::ranges::any_of(test_store::table_of(before),
                               [&](const auto& row) { return shown.at(row.first) != row.second; });
  }

  void rule_once_it_is_silent(Duration slow) {
    lose_the_plant();
    restore_with_a_clock_slow_by(slow);
    world.run_for(5s);
    world.plant().stop();
    world.run_for(40s);
    ASSERT_TRUE(comes_to_be_ruled());
  }

  bool has_a_seam() {
    const auto breaks = [&] { return world.any().directory().sources.at("s01").breaks; };
    EXPECT_TRUE(world.eventually([&] { return !breaks().empty(); }));
    return breaks().at(0).facts.seam != SeamBounds{backup.back()->header().last.position};
  }

  const std::vector<SpanPtr> backup;
  std::vector<SharedBytes> held_up;
};

TEST_F(OrderOfHistories, WithoutOneTheRulingIsRefusedAndBothAreDescribed) {
  lose_the_plant();
  const Boundary old_end = world.plant().store().applied();
  restore_with_a_clock_slow_by(0s);
  world.run_for(8s);
  const Status refusal = rule(world, "new-lineage", "", "order");
  EXPECT_TRUE(absl::IsFailedPrecondition(refusal));
  const std::string own =
      fmt::format("@{}, whose last write was at {}. The other is {:016x}@", old_end.position,
                  format_wall(old_end.wall_ns), world.plant().store().epochs().back().id);
  for (const std::string& part : {own, std::string("--order after"), std::string("--order beside")})
    EXPECT_THAT(message_of(refusal), HasSubstr(part));
  world.run_for(3s);
  EXPECT_EQ(world.chain().report.state, ChainState::forked);

  ASSERT_EQ(rule(world, "new-lineage"), ok());
  EXPECT_FALSE(has_a_seam());
  EXPECT_THAT(world.any().office_audit().back().detail, HasSubstr("written after the old one"));
}

TEST_F(OrderOfHistories, AFaultyOneIsRefused) {
  lose_the_plant();
  restore_with_a_clock_slow_by(0s);
  world.run_for(8s);
  for (Arguments faulty : {Arguments{{"order", "later"}},
                           {{"order", "after"}, {"until", "2027-01-05T12:00:00Z"}},
                           {{"order", "beside"}, {"until", "noon"}},
                           {{"order", "before"}, {"follow", "1@1"}}}) {
    faulty.insert(kRuling.begin(), kRuling.end());
    EXPECT_TRUE(absl::IsInvalidArgument(world.run("new-lineage", faulty).status()));
  }
  EXPECT_THAT(message_of(rule(world, "new-lineage", "1@1", "follow")), HasSubstr("no history"));
}

TEST_F(OrderOfHistories, BesideWaitsForWhatTheOtherHasSaved) {
  lose_the_plant();
  restore_with_a_clock_slow_by(0s);
  world.run_for(8s);
  expect_a_ruling_to_wait_for_them([] { return Arguments{{"order", "beside"}}; });
}

TEST_F(OrderOfHistories, SoItDoesThoughTheOthersClockIsFast) {
  lose_the_plant();
  restore_with_a_clock_slow_by(-1min);
  world.run_for(8s);
  expect_a_ruling_to_wait_for_them([] { return Arguments{{"order", "beside"}}; });
}

TEST_F(OrderOfHistories, UntilWaitsForThatTime) {
  lose_the_plant();
  restore_with_a_clock_slow_by(0s);
  world.run_for(8s);
  expect_a_ruling_to_wait_for_them([&] {
    return Arguments{{"order", "beside"},
                     {"until", format_wall(world.plant().machine().wall_ns())}};
  });
}

TEST_F(OrderOfHistories, AnIdlePlantHasNothingToWaitFor) {
  lose_the_plant();
  restore_with_a_clock_slow_by(0s);
  world.run_for(3s);
  world.plant().idle = true;
  world.run_for(30s);
  EXPECT_EQ(rule_with({{"order", "beside"}}), ok());
}

TEST_F(OrderOfHistories, BeforeAdmitsNothingIfThereAreThree) {
  lose_the_plant();
  for (int others = 0; others < 2; ++others) {
    restore_with_a_clock_slow_by(0s);
    world.run_for(8s);
    lose_the_plant();
  }
  EXPECT_THAT(message_of(rule_with({{"order", "before"}})), HasSubstr("more than two histories"));
  world.run_for(20s);
  EXPECT_EQ(world.chain().report.state, ChainState::forked);
}

TEST_F(OrderOfHistories, AGapNeedsNone) {
  halt_at_a_gap();
  EXPECT_EQ(
      world.run("new-lineage", {{"source", "s01"}, {"reason", "lost"}, {"accept", "needless-loss"}})
          .status(),
      ok());
}

TEST_F(OrderOfHistories, LateFilesThatComeAtOnceOverruleNothing) {
  EXPECT_FALSE(late_files_overrule_it(200ms));
}

TEST_F(OrderOfHistories, NorDoThoseThatTrickleIn) {
  EXPECT_FALSE(late_files_overrule_it(2 * kLateFilesLast));
}

TEST_F(OrderOfHistories, NorThoseThatComeAtTheirOwnPace) {
  EXPECT_FALSE(late_files_overrule_it(kLateFilesLast));
}

TEST_F(OrderOfHistories, ASlowClockLooksAlikeAndIsARisk) {
  lose_the_plant();
  world.run_for(20s);
  world.start_plant("s01", world.plant().history());
  world.run_for(3s);
  lose_the_plant();
  restore_with_a_clock_slow_by(20s);
  world.run_for(8s);
  EXPECT_THAT(message_of(rule(world, "new-lineage")), testing::EndsWith("--accept late-files"));
  ASSERT_EQ(rule(world, "new-lineage", "late-files"), ok());
  EXPECT_FALSE(has_a_seam());
}

TEST_F(OrderOfHistories, AnOldClockThatJumpedFeignsNoOverlapThoughAllReplicasRestart) {
  world.run_for(3s);
  world.plant().stop();
  world.run_for(20s);
  world.start_plant("s01", world.plant().history()).machine().wall_origin_ns +=
      Duration(10s).count();
  world.run_for(500ms);
  world.plant().stop();
  world.run_for(1s);
  restore_with_a_clock_slow_by(0s);
  world.run_for(12s);
  for (const NodeName node : {"o1", "o2", "o3"}) {
    world.restart(node);
    world.run_for(5s);
  }
  ASSERT_TRUE(comes_to_be_ruled());
  EXPECT_FALSE(has_a_seam());
}

TEST_F(OrderOfHistories, NorDoesAReplicasClockHideOne) {
  TestPlant copy(
      world.network, "copy", "s01", kWithoutATail,
      [this](const SharedBytes& file) {
        world.scheduler.at(world.scheduler.now() + 12s, [this, file] { world.deliver(file); });
      },
      backup);
  world.run_for(25s);
  world.plant().stop();
  const Position beside = copy.store().position();
  world.run_for(20s);
  world.machine("o2").wall_origin_ns -= Duration(1min).count();
  world.run_for(2s);
  const Arguments declared{{"order", "beside"}, {"accept", "unheard-writes"}};
  ASSERT_TRUE(world.eventually([&] { return rule_with(declared).ok(); }, 40s));
  ASSERT_TRUE(has_a_seam());
  EXPECT_GE(world.any().directory().sources.at("s01").breaks.at(0).facts.seam->through, beside);
}

TEST_F(OrderOfHistories, AnUnheardPlantsFilesMayBeLateToo) {
  TestPlant unheard(world.network, "unheard", "s01", kWithoutATail,
                    [this](const SharedBytes& file) { held_up.push_back(file); });
  world.run_for(kLateFilesLast);
  unheard.stop();
  world.run_for(5s);
  lose_the_plant();
  world.run_for(15s);
  deliver_within(kLateFilesLast);
  EXPECT_THAT(message_of(rule(world, "new-lineage")), HasSubstr("late-files"));
}

TEST_F(OrderOfHistories, APlantWithASlowClockIsNotTakenForDeadBetweenBatches) {
  world.run_for(3s);
  lose_the_plant();
  hold_up_files();
  restore_with_a_clock_slow_by(1h);
  bool is_ruled = false;
  for (int batches = 0; batches < 3 && !is_ruled; ++batches) {
    world.run_for(2s);
    deliver_within(200ms);
    world.run_for(11s);
    is_ruled = rule(world, "new-lineage", "late-files").ok();
    world.run_for(1s);
  }
  ASSERT_TRUE(is_ruled);
  EXPECT_FALSE(has_a_seam());
}

TEST_F(OrderOfHistories, NorBehindAGrowingQueue) {
  world.run_for(3s);
  lose_the_plant();
  hold_up_files();
  restore_with_a_clock_slow_by(1h);
  world.run_for(35s);
  deliver_within(70s);
  ASSERT_TRUE(comes_to_be_ruled());
  EXPECT_FALSE(has_a_seam());
}

TEST_F(OrderOfHistories, NorBecauseTheOldPlantsLastFilesCameLate) {
  world.run_for(20s);
  hold_up_files();
  lose_the_plant();
  restore_with_a_clock_slow_by(1h);
  const std::vector<SharedBytes> last_files = std::exchange(held_up, {});
  world.run_for(15s);
  held_up.insert(held_up.begin(), last_files.begin(), last_files.end());
  deliver_within(200ms);
  world.link().divert = {};
  world.run_for(10s);
  ASSERT_TRUE(comes_to_be_ruled());
  EXPECT_FALSE(has_a_seam());
}

TEST_F(OrderOfHistories, OneThatHasFallenSilentIsStillTheLater) {
  world.run_for(3s);
  rule_once_it_is_silent(1h);
  EXPECT_FALSE(has_a_seam());
}

// A copy that did run beside it, and whose files were held up, would send the same.
TEST_F(OrderOfHistories, SoItIsIfItsClockIsSlowByLessThanItsBackupIsOld) {
  world.run_for(60s);
  rule_once_it_is_silent(30s);
  EXPECT_FALSE(has_a_seam());
}

TEST_F(OrderOfHistories, TheStatusTakesNoTimeFromAReplicaThatIsStuckBeforeTheBreak) {
  world.run_for(3s);
  world.machine("o3").disk.faults.capacity_bytes = 1;
  world.run_for(3s);
  lose_the_plant();
  restore_with_a_clock_slow_by(1h);
  ASSERT_TRUE(world.eventually(
      [&] { return rule(world, "new-lineage", "late-files,absent-replica").ok(); }, 40s));
  world.run_for(5s);
  for (int looks = 0; looks < 20; ++looks, world.run_for(100ms)) {
    ASSERT_TRUE(world.read_on("o1").value().status.withholds_time());
    for (const NodeName& node : world.up())
      ASSERT_EQ(world.office(node).overview().chains.at(0).report.complete_through_ns,
                std::nullopt);
  }
}

}  // namespace
}  // namespace weir::office

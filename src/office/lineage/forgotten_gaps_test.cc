// Replicas that have forgotten a chain's history hold data behind more than one gap.
#include "office/lineage/test_forgotten_history.h"
#include "store/disk/span_file.h"

namespace weir::office {
namespace {

using testing::HasSubstr;

class ForgottenHistoryWithTwoGaps : public ForgottenHistory {
 protected:
  ForgottenHistoryWithTwoGaps() : ForgottenHistory(40s) {
    backup.resize(backup.size() / 8);
    const Gap second = world.office("o1").replica("s01")->store().gaps().at(1);
    std::erase_if(saved, [&](const auto& row) {
      return second.after.position < row.second.position &&
             row.second.position <= second.last.position;
    });
  }
};

TEST_F(ForgottenHistoryWithTwoGaps, ARestoredOfficeShowsWhatIsBehindBoth) {
  restore_the_office();
  world.start_plant("s01", backup);
  expect_that_the_advice_keeps_what_is_held();
}

TEST_F(ForgottenHistoryWithTwoGaps, ItDoesSoTooIfThePlantHasPassedAllThatIsHeld) {
  restore_the_office();
  restore_the_plant();
  go_unheard_for(50s);
  expect_that_the_advice_keeps_what_is_held();
}

TEST_F(ForgottenHistoryWithTwoGaps, SoDoReplicasThatAreAllEmptied) {
  for (const NodeName& node : world.up()) {
    empty(node);
    world.run_for(3s);
  }
  world.start_plant("s01", backup);
  expect_that_the_advice_keeps_what_is_held();
}

TEST_F(ForgottenHistoryWithTwoGaps, SoDoReplicasThatRestartBeforeTheRuling) {
  restore_the_office();
  world.start_plant("s01", backup);
  refusal();
  for (const NodeName& node : world.up()) world.restart(node);
  expect_that_the_advice_keeps_what_is_held();
}

// As in a backup that was made once the office had heard that plant.
TEST_F(ForgottenHistory, TheNewPlantsSpansAreNotShownThoughTheyWereHeldFromTheStart) {
  restore_the_office();
  world.run_for(3s);
  backup.resize(backup.size() / 8);
  file_of_a_clone_at_a_held_end();
  world.plant().stop();
  const std::vector<SpanPtr> resting = world.plant().history();
  world.link().loss = 1;
  world.start_plant("s01", resting, TestPlant::Start::with_memory);
  world.run_for(100s);
  world.plant().stop();
  const std::vector<SpanPtr> later = world.plant().history();
  for (const NodeName& node : world.up()) {
    for (const SpanPtr& span : std::span(later).last(20)) {
      world.office(node).replica("s01")->store().offer(*span->bytes(), [](const auto&) {});
    }
  }
  world.run_for(1s);
  ASSERT_EQ(world.office("o1").replica("s01")->store().holdings().held.size(), 2);

  world.link().loss = 0;
  world.start_plant("s01", resting, TestPlant::Start::with_memory).idle = true;
  ASSERT_THAT(refusal(), HasSubstr("--accept third-history,old-gap"));
  ASSERT_EQ(rule("new-lineage", "third-history,old-gap"), ok());
  world.run_for(10s);
  const Position old_end = world.read().value().snapshot->breaks().back().facts.old_last;
  EXPECT_GT(old_end, held_after);
  EXPECT_LT(old_end, later.rbegin()[20]->header().last.position);
}

class ForgottenHistoryWithManyGaps : public ForgottenHistory {
 protected:
  ForgottenHistoryWithManyGaps() : ForgottenHistory(0s, 150s) {}
};

// A report lists only the first 64.
TEST_F(ForgottenHistoryWithManyGaps, ARestoredOfficeKeepsWhatIsBehindTheLast) {
  std::set<Position> every_other_end;
  for (const SpanPtr& span : world.plant().store().spans_after(held_after)) {
    if (span->header().seals_after % 2 == 0) every_other_end.insert(span->header().last.position);
  }
  every_other_end.erase(world.plant().store().position());
  for (const NodeName& node : world.up()) {
    fake::Disk::Image image = image_without_memory(node);
    std::erase_if(image, [&](const auto& file) {
      const auto name = storage::SpanFileName::parse(file.first.substr(file.first.rfind('/') + 1));
      return name && name->range.after > held_after && every_other_end.contains(name->range.last);
    });
    world.restart_from(node, image);
  }
  world.run_for(3s);
  ASSERT_GT(world.office("o1").replica("s01")->store().gaps().size(), 64);

  backup.resize(backup.size() / 8);
  const Position last_gap_end =
      world.office("o1").replica("s01")->store().gaps().back().last.position;
  world.start_plant("s01", backup);
  ASSERT_THAT(refusal(), HasSubstr("--accept old-gap"));
  ASSERT_EQ(rule("new-lineage", "old-gap"), ok());
  ASSERT_TRUE(world.ends_ruling(3min));
  expect_shows_what_was_saved_after(last_gap_end);
}

}  // namespace
}  // namespace weir::office

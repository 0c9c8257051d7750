// Replicas that have forgotten a chain's history hold data behind more than one gap.
#include "office/lineage/test_forgotten_history.h"
#include "store/disk/span_file.h"

namespace weir::office {
namespace {

using testing::HasSubstr;

// What the replicas recall of their history ends at the second gap.
class ForgottenHistoryWithTwoGaps : public ForgottenHistory {
 protected:
  ForgottenHistoryWithTwoGaps() : ForgottenHistory(40s) {
    backup.resize(backup.size() / 8);
    held_after = world.office("o1").replica("s01")->store().gaps().at(1).last.position;
  }

  void give_up_the_first_gap() {
    ASSERT_THAT(refusal(), HasSubstr("first give up the gap with --accept old-gap"));
    ASSERT_EQ(rule("new-lineage", "old-gap"), ok());
    world.run_for(5s);
  }

  void expect_that_the_advice_keeps_the_rest() {
    const std::string said = refusal();
    ASSERT_FALSE(calls_it_the_new_plants(said)) << said;
    ASSERT_THAT(said, HasSubstr("--accept old-gap"));
    ASSERT_EQ(rule("new-lineage", "old-gap,mixed-histories"), ok());
    expect_that_the_last_ruling_keeps_what_was_held();
  }
};

TEST_F(ForgottenHistoryWithTwoGaps, ARestoredOfficeKeepsWhatIsBehindTheSecond) {
  restore_the_office();
  world.start_plant("s01", backup);
  give_up_the_first_gap();
  expect_that_the_advice_keeps_the_rest();
}

TEST_F(ForgottenHistoryWithTwoGaps, ItDoesSoTooIfThePlantHasPassedAllThatIsHeld) {
  restore_the_office();
  restore_the_plant();
  go_unheard_for(50s);
  give_up_the_first_gap();
  expect_that_the_advice_keeps_the_rest();
}

TEST_F(ForgottenHistoryWithTwoGaps, SoDoReplicasThatAreAllEmptied) {
  for (const NodeName& node : world.up()) {
    empty(node);
    world.run_for(3s);
  }
  world.start_plant("s01", backup);
  give_up_the_first_gap();
  expect_that_the_advice_keeps_the_rest();
}

TEST_F(ForgottenHistoryWithTwoGaps, SoDoReplicasThatRestartBetweenTheRulings) {
  restore_the_office();
  world.start_plant("s01", backup);
  give_up_the_first_gap();
  for (const NodeName& node : world.up()) world.restart(node);
  const std::string said = refusal();
  EXPECT_THAT(said, HasSubstr("cannot tell whose"));
  EXPECT_THAT(said, HasSubstr("had stopped before 2"));
  EXPECT_THAT(said, HasSubstr("keep it with --accept old-gap,mixed-histories"));
  expect_that_the_advice_keeps_the_rest();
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
  ASSERT_EQ(world.office("o1").replica("s01")->store().held_runs().size(), 2);

  world.link().loss = 0;
  world.start_plant("s01", resting, TestPlant::Start::with_memory).idle = true;
  ASSERT_THAT(refusal(), HasSubstr("first give up the gap"));
  ASSERT_EQ(rule("new-lineage", "old-gap"), ok());
  world.run_for(5s);
  EXPECT_TRUE(calls_it_the_new_plants(refusal()));
  EXPECT_THAT(message_of(rule("new-lineage", "old-gap")), HasSubstr("mixed-histories"));
}

class ForgottenHistoryWithManyGaps : public ForgottenHistory {
 protected:
  ForgottenHistoryWithManyGaps() : ForgottenHistory(0s, 150s) {}
};

// A report lists only the first 64.
TEST_F(ForgottenHistoryWithManyGaps, ARestoredOfficeKeepsWhatIsBehindTheLast) {
  for (const NodeName& node : world.up()) {
    fake::Disk::Image image = image_without_memory(node);
    int count = 0;
    std::erase_if(image, [&](const auto& file) {
      const auto name = storage::SpanFileName::parse(file.first.substr(file.first.rfind('/') + 1));
      return name && name->range.after > held_after && ++count % 2 == 0;
    });
    world.restart_from(node, image);
  }
  world.run_for(3s);
  const auto runs_on = [&](const NodeName& node) {
    return world.office(node).replica("s01")->store().held_runs();
  };
  ASSERT_GT(runs_on("o1").size(), 64);
  const Range last = runs_on("o1").back();

  backup.resize(backup.size() / 8);
  world.start_plant("s01", backup);
  ASSERT_THAT(refusal(), HasSubstr("--accept old-gap"));
  for (const NodeName& node : world.up()) EXPECT_EQ(runs_on(node).back(), last);
}

}  // namespace
}  // namespace weir::office

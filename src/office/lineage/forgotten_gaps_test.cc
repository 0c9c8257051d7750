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

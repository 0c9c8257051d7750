// A plant is resumed with its memory during a gap, and soon writes no more. The office holds later
// spans of the old history, so no boundary of the two histories ever meets.
#include <gtest/gtest-spi.h>

#include "link/format/resend_code.h"
#include "office/test_world.h"

namespace weir::office {
namespace {

class IdleResumedPlant : public testing::Test {
 protected:
  static constexpr Duration kSnapshotAge = 2min;
  static constexpr Duration kHealLimit = 60s;

  void resume_with_its_clock_behind_by(Duration behind) {
    ASSERT_TRUE(world.catches_up());
    world.link().loss = 1;
    world.run_for(5s);
    const std::vector<SpanPtr> snapshot = world.plant().history();
    world.run_for(kSnapshotAge - 3s);
    world.link().loss = 0;
    world.run_for(3s);
    world.plant().stop();
    resumed_at = world.scheduler.now();
    world.start_plant("s01", snapshot, TestPlant::Start::with_memory);
    world.plant().machine().wall_origin_ns -= behind.count();
    write_for(3s);
  }

  void write_for(Duration length) {
    world.plant().idle = false;
    world.run_for(length);
    world.plant().idle = true;
  }

  Duration time_left() const { return resumed_at + kHealLimit - world.scheduler.now(); }
  bool is_forked_in_time() {
    return world.eventually([&] { return world.chain().report.state == ChainState::forked; },
                            time_left());
  }

  void rule_and_expect_the_next_write() {
    const PlantStore& kept = world.plant().store();
    std::map<std::string, std::string> ruling = kRuling;
    ruling["keep"] = fmt::format("{:016x}@{}", kept.epochs().back().id, kept.applied().position);
    Status ruled;
    world.eventually([&] { return (ruled = world.run("dismiss-fork", ruling).status()).ok(); });
    ASSERT_EQ(ruled, ok());
    write_for(1s);
    EXPECT_TRUE(world.catches_up());
    EXPECT_TRUE(world.reaches(ChainState::live));
  }

  World world{{.nodes = 3}};
  Duration resumed_at{};
};

TEST_F(IdleResumedPlant, ItsForkIsSeenAndResolvedWithinAMinute) {
  resume_with_its_clock_behind_by(0s);
  ASSERT_TRUE(is_forked_in_time());
  rule_and_expect_the_next_write();
  EXPECT_GE(time_left(), 0s);
}

// A real plant holds that election by itself, when it is given such a code.
TEST_F(IdleResumedPlant, WithTheSnapshotsClockItsResendCodeLeadsToTheFork) {
  resume_with_its_clock_behind_by(kSnapshotAge);
  ASSERT_TRUE(world.reaches(ChainState::halted));
  const PlantStore& plant = world.plant().store();
  const std::string code = world.chain().report.alarms.at(0).resend_code;
  ASSERT_GT(parse_resend_code("s01", plant.lineage(), code).value().last, plant.position() + 100);
  world.plant().stop();
  world.start_plant("s01", world.plant().history()).idle = true;
  ASSERT_TRUE(is_forked_in_time());
  rule_and_expect_the_next_write();
}

TEST_F(IdleResumedPlant, KnownBugItsForkIsSeenLateWhileItsClockIsTheSnapshots) {
  resume_with_its_clock_behind_by(kSnapshotAge);
  const bool in_time = is_forked_in_time();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(in_time), "in_time");

  world.plant().machine().wall_origin_ns += kSnapshotAge.count();
  ASSERT_TRUE(world.reaches(ChainState::forked));
  rule_and_expect_the_next_write();
}

}  // namespace
}  // namespace weir::office

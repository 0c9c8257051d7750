// A plant is resumed with its memory during a gap, and soon writes no more. The office holds later
// spans of the old history, so no boundary of the two histories ever meets.
#include <gtest/gtest-spi.h>

#include "link/format/diode_file.h"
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

// o3 is cut off, and hears the heartbeats of a copy that stands where it does. The others have
// later rows, and the plant has saved more that nobody has.
class IdleCopyBesideALaggard : public testing::Test {
 protected:
  // By then, the plant has sent one span, or a seal of two. So o3 catches up in one step, and still
  // reports where it stood before.
  static constexpr Duration kOneSpan = 300ms;
  static constexpr Duration kOneSeal = 3s;

  void part_ways(Duration plant_is_heard_for) {
    ASSERT_TRUE(world.catches_up());
    // A test plant writes as it starts, so the first one plays the copy.
    TestPlant& copy = world.plant();
    copy.idle = true;
    ASSERT_TRUE(world.eventually([&] { return copy.history().back()->header().closes_seal(); }));
    world.run_for(1s);
    copy.stalled_link = 0;
    world.run_for(1s);
    world.network.isolate("o3");
    world.link().divert = [this](const SharedBytes& file) { world.deliver(file, "o1"); };
    world.start_plant("s01", copy.history(), TestPlant::Start::with_memory).idle = true;
    world.run_for(plant_is_heard_for);
    world.link().loss = 1;
    world.plant().idle = false;
    world.run_for(1s);
    world.plant().stop();
    unsent_ns = world.plant().store().applied().wall_ns;

    // As from a gateway, since a node that is cut off takes no files itself.
    world.link().divert = [this](const SharedBytes& file) {
      world.office("o3").replica("s01")->take(
          HeardFile{"s01", read_head_unverified(*file).manifest});
    };
    world.link().loss = 0;
    copy.stalled_link.reset();
    world.run_for(20s);
    copy.stop();
    world.empty_caches();
    ASSERT_GT(report_of("o3").chain.complete_through_ns, unsent_ns);
    ASSERT_LT(report_of("o3").position, report_of("o1").position);
  }

  ReplicaReport report_of(const NodeName& name) {
    return world.office(name).replica("s01")->report();
  }

  void expect_no_read_to_give_the_copys_time() {
    for (int round = 0; round < 1000; ++round) {
      for (const NodeName& name : world.up()) {
        world.begin_read(name, "s01", [this](const Result<PinnedSource>& read) {
          if (!read.ok()) return;
          ++answers;
          latest_ns = std::max(latest_ns, read->status.shown_through_ns());
        });
      }
      world.run_for(5ms);
    }
    EXPECT_GT(answers, 0);
    EXPECT_LT(latest_ns, unsent_ns);
    EXPECT_EQ(report_of("o3").position, report_of("o1").position);
  }

  int64_t unsent_ns = 0;
  size_t answers = 0;
  std::optional<int64_t> latest_ns;
  World world{{.nodes = 3}};
};

TEST_F(IdleCopyBesideALaggard, ItsTimeIsNotGivenForAChainThatIsShown) {
  ASSERT_NO_FATAL_FAILURE(part_ways(kOneSeal));
  world.network.faults.cut.clear();
  expect_no_read_to_give_the_copys_time();
}

// A test plant's first span has the log time of the one before it.
TEST_F(IdleCopyBesideALaggard, ItsTimeIsNotGivenForASpanThatTookNoLogTime) {
  ASSERT_NO_FATAL_FAILURE(part_ways(kOneSpan));
  world.network.faults.cut.clear();
  expect_no_read_to_give_the_copys_time();
}

TEST_F(IdleCopyBesideALaggard, ItsTimeIsNotGivenForAChainThatIsInherited) {
  ASSERT_NO_FATAL_FAILURE(part_ways(kOneSeal));
  const std::vector<NodeName> names = world.up();
  for (const NodeName& name : names) {
    world.crash(name);
    ASSERT_EQ(world.machine(name).disk.remove("/data/board"), ok());
  }
  world.network.faults.cut.clear();
  for (const NodeName& name : names) world.start(name);
  expect_no_read_to_give_the_copys_time();
}

}  // namespace
}  // namespace weir::office

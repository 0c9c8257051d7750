#include "plant/site_clock.h"

#include <gtest/gtest.h>

#include "fake/machine.h"

namespace weir {
namespace {

class ThreeClocks : public testing::Test {
 protected:
  ThreeClocks() {
    const std::vector<NodeName> names = {"a", "b", "c"};
    for (const NodeName& name : names) {
      machines.push_back(std::make_unique<fake::Machine>(network, name));
      clocks.push_back(std::make_unique<SiteClock>(machines.back()->environment(), names));
    }
    for (const auto& clock : clocks) clock->start();
    scheduler.run_for(1s);
  }

  void step_clock(size_t node, Duration step) { machines[node]->wall_origin_ns += step.count(); }

  double error_s(size_t node) const {
    return to_seconds(Duration(clocks[node]->wall_ns() - fake::kWallOriginNs) - scheduler.now());
  }

  fake::Scheduler scheduler{1};
  fake::Network network{scheduler};
  std::vector<std::unique_ptr<fake::Machine>> machines;
  std::vector<std::unique_ptr<SiteClock>> clocks;
};

TEST_F(ThreeClocks, OneThatStepsChangesNoNodesTimeEvenForAMoment) {
  for (const Duration step : {-48h, 49h, -1h}) {
    step_clock(0, step);
    for (int moment = 0; moment < 50; ++moment, scheduler.run_for(100ms)) {
      for (size_t node = 0; node < 3; ++node) ASSERT_NEAR(error_s(node), 0, 0.1);
    }
  }
}

TEST_F(ThreeClocks, ADeadPeerStillOutvotesAWrongClock) {
  machines[2]->kill();
  scheduler.run_for(10min);
  step_clock(0, 1h);
  scheduler.run_for(5s);
  EXPECT_NEAR(error_s(0), 0, 0.1);
  EXPECT_NEAR(error_s(1), 0, 0.1);
}

TEST_F(ThreeClocks, OnePeerAloneDoesNotStampAnothersLines) {
  machines[2]->kill();
  step_clock(1, 1h);
  machines[0]->kill();
  clocks[0] =
      std::make_unique<SiteClock>(machines[0]->environment(), std::vector<NodeName>{"a", "b", "c"});
  clocks[0]->start();
  scheduler.run_for(5s);
  EXPECT_EQ(clocks[0]->stamp_ns(), machines[0]->wall_ns());
}

TEST_F(ThreeClocks, ANodeThatWakesFromASuspendStampsNoLineWithTheTimeAtWhichItStopped) {
  network.isolate("a");
  scheduler.run_for(10ms);
  machines[0]->suspend_for(20s);
  scheduler.run_for(20s);
  const auto expect_right_or_none = [&] {
    for (int moment = 0; moment < 200; ++moment, scheduler.run_for(10ms)) {
      const int64_t true_ns = machines[1]->wall_ns();
      ASSERT_EQ(clocks[0]->stamp_ns().value_or(true_ns), true_ns) << moment;
    }
  };
  expect_right_or_none();
  network.faults.cut.clear();
  expect_right_or_none();
  EXPECT_NE(clocks[0]->stamp_ns(), std::nullopt);
}

TEST_F(ThreeClocks, NorWithThatOfMessagesThatWaitedForIt) {
  machines[0]->suspend_for(20s);
  scheduler.run_for(20s - 1ms);
  const auto is_wrong = [&] {
    const int64_t true_ns = machines[1]->wall_ns();
    return clocks[0]->stamp_ns().value_or(true_ns) != true_ns;
  };
  EXPECT_FALSE(scheduler.run_until(is_wrong, 1s));
}

TEST_F(ThreeClocks, OneWhoseClockLeapsSoonStampsByItsPeersEvenIfOneIsDead) {
  machines[2]->kill();
  step_clock(0, 1h);
  scheduler.run_for(800ms);
  EXPECT_NEAR(to_seconds(Duration(clocks[0]->stamp_ns().value() - machines[1]->wall_ns())), 0, 0.1);
}

TEST_F(ThreeClocks, OfOnlyTwoNeitherVouchesForTheFutureNorTurnsTheTimeBack) {
  for (const auto& machine : machines) machine->kill();
  scheduler.run_for(1s);  // or what is on its way would tell them of the third clock
  for (const size_t node : {0, 1}) {
    clocks[node] = std::make_unique<SiteClock>(machines[node]->environment(),
                                               std::vector<NodeName>{"a", "b", "c"});
    clocks[node]->start();
  }
  scheduler.run_for(1s);
  std::array<int64_t, 2> before_ns{};
  for (const Duration step : {0min, 10min, -20min, 10min}) {
    step_clock(0, step);
    scheduler.run_for(5s);
    for (const size_t node : {0, 1}) {
      const int64_t passed_ns = clocks[node]->passed_ns().value();
      EXPECT_LE(passed_ns, machines[1]->wall_ns());
      EXPECT_GE(passed_ns, std::exchange(before_ns[node], passed_ns));
    }
  }
  EXPECT_EQ(before_ns[0], machines[1]->wall_ns());
}

TEST_F(ThreeClocks, OfOnlyTwoATimeThatIsAheadOfBothSidesWithNeither) {
  for (const auto& machine : machines) machine->kill();
  scheduler.run_for(1s);
  step_clock(0, 10min);
  for (const size_t node : {0, 1}) {
    clocks[node] = std::make_unique<SiteClock>(machines[node]->environment(),
                                               std::vector<NodeName>{"a", "b", "c"});
    clocks[node]->start();
  }
  scheduler.run_for(1s);
  clocks[0]->hear_passed(machines[1]->wall_ns() + Duration(1h).count());
  EXPECT_LE(clocks[0]->passed_ns().value(), machines[1]->wall_ns());
}

TEST_F(ThreeClocks, AllThatAreSetTogetherAreFollowed) {
  for (size_t node = 0; node < 3; ++node) step_clock(node, -1h);
  scheduler.run_for(3s);
  for (size_t node = 0; node < 3; ++node) EXPECT_NEAR(error_s(node), -3600, 0.1);
}

}  // namespace
}  // namespace weir

#include "plant/time/site_clock.h"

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

TEST_F(ThreeClocks, ButItDoesNotAgreeWithAnyone) {
  machines[2]->kill();
  scheduler.run_for(5s);
  EXPECT_TRUE(clocks[0]->read().value().is_agreed());
  for (const Duration step : {1h, -2h}) {
    step_clock(0, step);
    scheduler.run_for(5s);
    for (const size_t node : {0, 1}) {
      const TimeRange reading = clocks[node]->read().value();
      EXPECT_NEAR(to_seconds(Duration(reading.latest_ns - reading.earliest_ns)), 3600, 0.1);
    }
  }
  machines[1]->kill();
  scheduler.run_for(5s);
  EXPECT_FALSE(clocks[0]->read());
}

TEST_F(ThreeClocks, ThreeThatAllDifferGiveOnlyTheirRange) {
  step_clock(0, -3s);
  step_clock(2, 3s);
  scheduler.run_for(5s);
  for (const auto& clock : clocks) {
    const TimeRange reading = clock->read().value();
    EXPECT_NEAR(to_seconds(Duration(reading.latest_ns - reading.earliest_ns)), 6, 0.1);
  }
}

TEST_F(ThreeClocks, AllThatAreSetTogetherAreFollowed) {
  for (size_t node = 0; node < 3; ++node) step_clock(node, -1h);
  scheduler.run_for(3s);
  for (size_t node = 0; node < 3; ++node) EXPECT_NEAR(error_s(node), -3600, 0.1);
}

}  // namespace
}  // namespace weir

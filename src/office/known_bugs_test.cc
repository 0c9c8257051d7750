// Known issues of the office. In each test, the check that the bug fails is expected to fail.
#include <gtest/gtest-spi.h>

#include "office/test_world.h"

namespace weir::office {
namespace {

TEST(KnownBug, AFastPlantClockHidesASteadyDelayFromTheLag) {
  World world({.nodes = 3});
  world.link().delay = 30s;
  world.plant().machine().wall_origin_ns += Duration(30s).count();
  world.run_for(60s);
  const ChainReport report = world.chain().report;
  ASSERT_TRUE(report.lag);
  EXPECT_NONFATAL_FAILURE(
      EXPECT_TRUE(report.lag >= 29s || report.lag_basis == LagBasis::least_delay), "lag_basis");
}

}  // namespace
}  // namespace weir::office

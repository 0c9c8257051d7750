// Known issues of the office. In each test, the check that the bug fails is expected to fail.
#include <gtest/gtest-spi.h>

#include "office/test_world.h"

namespace weir::office {
namespace {

TEST(KnownBug, AShorterRetentionCannotBeConfirmedWhileTwoVotersAreFull) {
  World world({.nodes = 3});
  world.run_for(5s);
  const std::map<std::string, std::string> change = {{"change", "s01 erases 1 row"}};
  ASSERT_EQ(world.run("retention", change).status(), ok());
  for (const char* name : {"o1", "o2"}) {
    fake::Disk& disk = world.machine(name).disk;
    disk.faults.capacity_bytes = disk.used_bytes();
  }
  world.run_for(10s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(world.run("retention", change).status(), ok()), "retention");
}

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

#include <gtest/gtest.h>

#include "fake/machine.h"
#include "office/cluster/state_file.h"

namespace weir::office {
namespace {

TEST(StateFile, ThatCannotBeReadIsNotTakenForAMissingOne) {
  fake::Scheduler scheduler(1);
  fake::Disk disk(scheduler);
  ASSERT_EQ(disk.make_folder("/data"), ok());
  ASSERT_EQ(publish_file(disk, "/data/state", frame_state("TEST", "body", 1)), ok());
  disk.faults.read_fails = [](auto&&...) { return true; };
  EXPECT_FALSE(read_state(disk, "/data/state", "TEST", 1).ok());
  disk.faults.reads_fail_as_bad_sectors = true;
  EXPECT_FALSE(read_state(disk, "/data/state", "TEST", 1).ok());
}

}  // namespace
}  // namespace weir::office

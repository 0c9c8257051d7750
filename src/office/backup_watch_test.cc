#include "office/backup_watch.h"

#include <gtest/gtest.h>

namespace weir::office {
namespace {

TEST(BackupWatch, ARunMayTakeAnyTimeWhileItTakesSteps) {
  BackupWatch watch;
  watch.begin("word", 0s);
  Duration now = 59s;
  for (; now < 48h; now += 29min) {
    ASSERT_FALSE(watch.stall("word", now));
    watch.step(now);
  }
  EXPECT_TRUE(watch.stall("word", now + 1min).value().has_begun);
}

TEST(BackupWatch, AStallIsOnlyThatOfItsOwnRun) {
  BackupWatch watch;
  EXPECT_FALSE(watch.stall("", 1h));
  watch.begin("earlier", 1h);
  watch.step(1h);
  EXPECT_FALSE(watch.stall("later", 2h));
  watch.begin("later", 2h);
  EXPECT_FALSE(watch.stall("later", 2h + 1min).value().has_begun);
}

}  // namespace
}  // namespace weir::office

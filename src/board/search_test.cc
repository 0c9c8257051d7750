// The searches of test_model.h that take seconds. search_main.cc has the larger ones.
#include <gtest/gtest.h>

#include "board/test_model.h"

namespace weir::board::model {
namespace {

std::string fault_within(const Bounds& bounds) {
  const Office office(bounds);
  fmt::print("{} states\n", office.states());
  if (office.fault().empty()) {
    EXPECT_GE(office.most_settled(), bounds.boards[0] + bounds.boards[1]);
  }
  return office.fault();
}

TEST(Search, RivalClerksOfThreeKeepersWithAnOldDisk) {
  EXPECT_EQ(fault_within({.restarts = 1, .restarting = 1}), "");
}

TEST(Search, TwoOldDisksAtOnceAreTooMany) {
  EXPECT_NE(fault_within({.restarts = 2, .restarting = 2, .bad_disks = 2}), "");
}

TEST(Search, RivalClerksOfFourKeepers) { EXPECT_EQ(fault_within({.keepers = 4}), ""); }

TEST(Search, RivalFounders) { EXPECT_EQ(fault_within({.boards = {2, 1}, .founds = true}), ""); }

TEST(Search, AClerkThatIsRevertedWithItsMemory) {
  EXPECT_EQ(fault_within({.keepers = 4, .reverts = true}), "");
}

TEST(Search, ThreeKeepersAreNotSafeFromARevertedClerk) {
  EXPECT_NE(fault_within({.keepers = 3, .reverts = true}), "");
}

TEST(Search, ReadsBesideARestartOnAnOldDisk) {
  EXPECT_EQ(fault_within({.boards = {2, 0}, .restarts = 1, .restarting = 1, .reads = true}), "");
}

TEST(Search, ReadsWhileAKeeperIsReplaced) {
  EXPECT_EQ(fault_within({.boards = {3, 0}, .wishes = {"123"}, .reads = true}), "");
}

TEST(Search, RivalChangesOfKeepers) {
  EXPECT_EQ(fault_within({.keepers = 2, .boards = {3, 3}, .wishes = {"12", "03"}}), "");
}

}  // namespace
}  // namespace weir::board::model

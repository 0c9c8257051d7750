#include "office/test_gateway.h"

namespace weir::office {
namespace {

using testing::Contains;

class GatewayOfARestoredOffice : public ThroughAGatewayWithoutATail {
 protected:
  GatewayOfARestoredOffice() { gateway_.take_files_of("s09"); }

  // For s09, with the key that a plant called `owner` would have.
  bool run(const std::string& verb, const std::string& owner) {
    return world_.eventually(
        [&] { return world_.run(verb, {{"source", "s09"}, {"key", World::key_of(owner)}}).ok(); });
  }

  // The backup is from just before s09 got its key by `verb`, and any former key was revoked.
  void restore_from_before(const std::string& verb, bool reaches_the_gateway = true) {
    std::map<NodeName, fake::Disk::Image> backup;
    stop_office_for(0s);
    for (const NodeName& node : nodes_) backup[node] = world_.machine(node).disk.image();
    start_office();
    ASSERT_TRUE(run(verb, "s09"));
    if (verb == "add-key") {
      ASSERT_TRUE(run("revoke-key", "former"));
    }
    world_.start_plant("s09");
    world_.run_for(5s);
    ASSERT_TRUE(world_.catches_up("s09"));

    stop_office_for(1s);
    gateway_.crash();
    gateway_.start();
    gateway_.wan().is_cut = !reaches_the_gateway;
    for (const NodeName& node : nodes_) world_.machine(node).disk.restore(backup.at(node));
    start_office();
    world_.forget_reads();
    world_.run_for(5s);
    gateway_.crash();
    gateway_.start();
  }

  void expect_nothing_lost_until(const std::string& verb) {
    restore_from_before(verb);
    world_.run_for(4 * kSmallBudget.outage);
    EXPECT_THAT(gateway_.alarm_codes(), Contains("files_not_enrolled"));
    ASSERT_TRUE(run(verb, "s09"));
    EXPECT_TRUE(world_.catches_up("s09"));
    EXPECT_TRUE(world_.eventually([&] { return gateway_.alarm_codes().empty(); }, 3s));
  }

  bool takes_files_of_s09() {
    world_.run_for(5s);
    return gateway_.chain("s09").silent_for().value_or(1h) < 1s;
  }
};

TEST_F(GatewayOfARestoredOffice, KeepsTheFilesOfAForgottenSource) {
  expect_nothing_lost_until("enrol");
}

TEST_F(GatewayOfARestoredOffice, KeepsTheFilesUnderAForgottenKey) {
  ASSERT_TRUE(run("enrol", "former"));
  expect_nothing_lost_until("add-key");
}

TEST_F(GatewayOfARestoredOffice, GivesUpAForgottenKeyOnceAnotherIsAdded) {
  ASSERT_TRUE(run("enrol", "former"));
  restore_from_before("add-key");
  EXPECT_TRUE(takes_files_of_s09());
  ASSERT_TRUE(run("add-key", "next"));
  EXPECT_FALSE(takes_files_of_s09());
}

TEST_F(GatewayOfARestoredOffice, AlsoIfThatWasAddedBeforeItReachedTheOffice) {
  ASSERT_TRUE(run("enrol", "former"));
  restore_from_before("add-key", false);
  ASSERT_TRUE(run("add-key", "next"));
  gateway_.wan().is_cut = false;
  world_.run_for(5s);
  EXPECT_FALSE(takes_files_of_s09());
}

TEST_F(GatewayOfARestoredOffice, DoesNotTakeARevokedKeyForAForgottenOne) {
  ASSERT_TRUE(run("enrol", "former"));
  restore_from_before("add-key");
  ASSERT_TRUE(run("add-key", "s09"));
  EXPECT_TRUE(takes_files_of_s09());
  ASSERT_TRUE(run("revoke-key", "s09"));
  EXPECT_FALSE(takes_files_of_s09());
}

}  // namespace
}  // namespace weir::office

#include "office/cluster/addresses.h"

#include <gtest/gtest.h>

#include "fake/machine.h"

namespace weir::office {
namespace {

class AddressesTest : public testing::Test {
 protected:
  AddressesTest() { EXPECT_EQ(machine.disk.make_folder("/data"), ok()); }

  void start_with_settings(const std::string& url) {
    scheduler.run_for(1s);
    if (!url.empty()) options.seed.nodes["o2"] = {.url = url, .founder = true};
    addresses.emplace(machine.environment(), options);
  }
  std::string url_used() { return addresses->nodes_of(directory).at("o2").url; }
  // Another node is up, whose settings have `in_use`.
  void command(const std::string& url, const std::string& in_use) {
    Roster roster(0s);
    roster.record("o3", {.sequence = 1, .other_addresses = {{"o2", in_use}}});
    NodeRecord record = after_command("o2", {.url = url}, directory, roster);
    directory.nodes["o2"] = std::move(record);
  }
  std::string url_after_command(const std::string& url, const std::string& in_use = "a") {
    command(url, in_use);
    return url_used();
  }

  fake::Scheduler scheduler{1};
  fake::Network network{scheduler};
  fake::Machine machine{network, "o1"};
  OfficeOptions options{.data_folder = "/data"};
  std::optional<Addresses> addresses;
  Directory directory{.nodes = {{"o2", {.url = "first", .founder = true}}}};
};

TEST_F(AddressesTest, SettingsThatAreOlderThanACommandDoNotCount) {
  start_with_settings("a");
  EXPECT_EQ(url_used(), "a");
  EXPECT_EQ(url_after_command("b"), "b");
  start_with_settings("a");
  EXPECT_EQ(url_used(), "b");
}

TEST_F(AddressesTest, ChangedSettingsCountUntilTheNextCommand) {
  start_with_settings("a");
  EXPECT_EQ(url_after_command("a"), "a");
  for (const char* url : {"b", "b", "first", "first", "b"}) {
    start_with_settings(url);
    EXPECT_EQ(url_used(), url);
  }
  EXPECT_EQ(url_after_command("b"), "b");
  EXPECT_EQ(url_after_command("a"), "a");
  start_with_settings("b");
  EXPECT_EQ(url_used(), "a");
}

TEST_F(AddressesTest, ACommandThatRepeatsTheAddressOutranksWrongSettings) {
  start_with_settings("a");
  EXPECT_EQ(url_after_command("a"), "a");
  start_with_settings("x");
  EXPECT_EQ(url_used(), "x");
  directory.nodes["o3"] = after_command("o3", {.url = "c"}, directory, Roster(0s));
  EXPECT_EQ(url_used(), "x");
  EXPECT_EQ(url_after_command("a", addresses->to_report(directory, Roster(0s)).at("o2")), "a");
  start_with_settings("x");
  EXPECT_EQ(url_used(), "a");
}

TEST_F(AddressesTest, ACommandOverrulesTheSettingsOfANodeThatHasSinceGoneDown) {
  start_with_settings("x");
  Roster leaders(0s);
  leaders.record("o1",
                 {.sequence = 1, .other_addresses = addresses->to_report(directory, Roster(0s))});
  for (Duration now{}; leaders.is_up("o1"); now += Roster::kReportEvery) leaders.tick(now);
  directory.nodes["o2"] = after_command("o2", {.url = "a"}, directory, leaders);
  start_with_settings("x");
  EXPECT_EQ(url_used(), "a");
}

TEST_F(AddressesTest, APeersWrongAddressOfANodeIsPassedOnUntilItIsOverruled) {
  start_with_settings("first");
  NodeReport misled{.sequence = 1, .other_addresses = {{"o2", "x"}}};
  misled.unheard = {"o2"};
  Roster roster(0s);
  roster.record("o2", {.sequence = 1});
  roster.record("o3", misled);
  EXPECT_EQ(addresses->to_report(directory, roster), misled.other_addresses);
  command("first", "x");
  EXPECT_TRUE(addresses->to_report(directory, roster).empty());
}

TEST_F(AddressesTest, ACommandThatIsOlderThanTheChangeDoesNotThoughItIsHeardLater) {
  for (const bool founder : {true, false}) {
    options.data_folder = founder ? "/data" : "/data/other";
    ASSERT_EQ(machine.disk.make_folder(options.data_folder), ok());
    directory.nodes["o2"] = {.url = "a", .founder = true};
    if (!founder) command("a", "a");
    start_with_settings("a");
    EXPECT_EQ(url_used(), "a");
    start_with_settings("c");
    EXPECT_EQ(url_used(), "c");
    start_with_settings("c");
    EXPECT_EQ(url_after_command("b"), "c") << founder;
    command("d", "c");
    start_with_settings("c");
    EXPECT_EQ(url_used(), "d") << founder;
    scheduler.run_for(1s);
  }
}

TEST_F(AddressesTest, ARestoredNodeGivesUpAnAddressThatOnlyTheSettingsEverHad) {
  start_with_settings("b");
  EXPECT_EQ(url_used(), "b");
  EXPECT_EQ(url_after_command("c", "b"), "c");
}

TEST_F(AddressesTest, ARestoredNodeGoesBySettingsThatAreNewerThanItsDirectory) {
  command("a", "a");
  start_with_settings("b");
  EXPECT_EQ(url_used(), "b");
}

TEST_F(AddressesTest, AnEarlierReleasesCommandHoldsUntilTheSettingsChange) {
  directory.nodes["o2"] = {.url = "b"};
  start_with_settings("a");
  EXPECT_EQ(url_used(), "b");
  EXPECT_FALSE(addresses->take_settings({{"o2", "a"}}));
  EXPECT_TRUE(addresses->take_settings({{"o2", "c"}}));
  EXPECT_EQ(url_used(), "c");
}

TEST_F(AddressesTest, TheSettingsMayFirstNameAnAddedNodeWhenItMoves) {
  start_with_settings("");
  EXPECT_EQ(url_after_command("a"), "a");
  start_with_settings("b");
  EXPECT_EQ(url_used(), "b");
}

TEST_F(AddressesTest, TheAddressAtWhichANodeWasAddedIsNoChange) {
  start_with_settings("");
  EXPECT_EQ(url_after_command("a"), "a");
  EXPECT_EQ(url_after_command("b"), "b");
  start_with_settings("a");
  EXPECT_EQ(url_used(), "b");
}

}  // namespace
}  // namespace weir::office

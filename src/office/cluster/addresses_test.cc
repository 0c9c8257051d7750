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
    roster = Roster(machine.environment().runtime.now());
    addresses.emplace(machine.environment(), options);
  }
  std::string url_if_directory_has(const std::string& url, bool founder = false) {
    return addresses->nodes_of({.nodes = {{"o2", {.url = url, .founder = founder}}}}).at("o2").url;
  }
  // The addresses that are in use during a minute, in their order.
  std::string tried(const std::string& in_directory, const std::string& answering = "") {
    std::string urls = url_if_directory_has(in_directory);
    for (int tick = 0; tick < 600; ++tick) {
      scheduler.run_for(Roster::kReportEvery);
      roster.tick(machine.environment().runtime.now());
      if (urls.back() == answering[0]) roster.record("o2", {.sequence = ++reports});
      if (addresses->try_others(roster)) urls += url_if_directory_has(in_directory);
    }
    return urls;
  }

  fake::Scheduler scheduler{1};
  fake::Network network{scheduler};
  fake::Machine machine{network, "o1"};
  OfficeOptions options{.data_folder = "/data"};
  std::optional<Addresses> addresses;
  Roster roster{0s};
  uint64_t reports = 0;
};

TEST_F(AddressesTest, SettingsThatAreOlderThanACommandDoNotCount) {
  start_with_settings("a");
  EXPECT_EQ(url_if_directory_has("first", true), "a");
  EXPECT_EQ(tried("b"), "b");
  start_with_settings("a");
  EXPECT_EQ(tried("b"), "b");
}

TEST_F(AddressesTest, ChangedSettingsCountUntilTheNextCommand) {
  start_with_settings("a");
  EXPECT_EQ(url_if_directory_has("a"), "a");
  for (int start = 0; start < 2; ++start) {
    start_with_settings("b");
    EXPECT_EQ(tried("a", "b"), "ab");
  }
  EXPECT_EQ(tried("b"), "b");
  EXPECT_EQ(tried("a"), "a");
  start_with_settings("b");
  EXPECT_EQ(tried("a"), "a");
}

TEST_F(AddressesTest, AWrongAddressInTheSettingsIsTriedOnlyWhileTheNodeIsSilent) {
  start_with_settings("a");
  EXPECT_EQ(url_if_directory_has("a"), "a");
  start_with_settings("x");
  EXPECT_EQ(tried("a", "a"), "a");
  EXPECT_TRUE(tried("a").starts_with("axaxa"));
  EXPECT_TRUE(tried("a", "a").ends_with("a"));
}

TEST_F(AddressesTest, TheSettingsMayFirstNameAnAddedNodeWhenItMoves) {
  start_with_settings("");
  EXPECT_EQ(tried("a"), "a");
  start_with_settings("b");
  EXPECT_EQ(tried("a", "b"), "ab");
}

TEST_F(AddressesTest, TheAddressAtWhichANodeWasAddedIsNoChange) {
  start_with_settings("");
  EXPECT_EQ(url_if_directory_has("a"), "a");
  EXPECT_EQ(url_if_directory_has("b"), "b");
  start_with_settings("a");
  EXPECT_EQ(tried("b"), "b");
}

}  // namespace
}  // namespace weir::office

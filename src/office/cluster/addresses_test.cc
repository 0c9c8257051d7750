#include "office/cluster/addresses.h"

#include <gtest/gtest-spi.h>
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
  std::string url_if_directory_has(const std::string& url, bool founder = false) {
    const Directory directory{.nodes = {{"o2", {.url = url, .founder = founder}}}, .audit = audit};
    const std::string used = addresses->nodes_of(directory).at("o2").url;
    if (is_current) addresses->note_current(directory);
    EXPECT_EQ(addresses->nodes_of(directory).at("o2").url, used);
    return used;
  }

  void command(const NodeName& name, const std::string& url) {
    audit.push_back({.detail = joining_words(name) + url});
  }

  fake::Scheduler scheduler{1};
  fake::Network network{scheduler};
  fake::Machine machine{network, "o1"};
  OfficeOptions options{.data_folder = "/data"};
  std::optional<Addresses> addresses;
  std::vector<AuditEvent> audit;
  bool is_current = true;  // whether no other node has a later directory
};

TEST_F(AddressesTest, SettingsThatAreOlderThanACommandDoNotCount) {
  start_with_settings("a");
  EXPECT_EQ(url_if_directory_has("first", true), "a");
  EXPECT_EQ(url_if_directory_has("b"), "b");
  start_with_settings("a");
  EXPECT_EQ(url_if_directory_has("b"), "b");
}

TEST_F(AddressesTest, ChangedSettingsCountUntilTheNextCommand) {
  start_with_settings("a");
  EXPECT_EQ(url_if_directory_has("a"), "a");
  for (int start = 0; start < 2; ++start) {
    start_with_settings("b");
    EXPECT_EQ(url_if_directory_has("a"), "b");
  }
  EXPECT_EQ(url_if_directory_has("b"), "b");
  EXPECT_EQ(url_if_directory_has("a"), "a");
  start_with_settings("b");
  EXPECT_EQ(url_if_directory_has("a"), "a");
}

TEST_F(AddressesTest, ACommandThatRepeatsTheAddressOutranksWrongSettings) {
  start_with_settings("a");
  EXPECT_EQ(url_if_directory_has("a"), "a");
  start_with_settings("x");
  EXPECT_EQ(url_if_directory_has("a"), "x");
  command("o3", "c");
  EXPECT_EQ(url_if_directory_has("a"), "x");
  command("o2", "a");
  EXPECT_EQ(url_if_directory_has("a"), "a");
  start_with_settings("x");
  EXPECT_EQ(url_if_directory_has("a"), "a");
}

TEST_F(AddressesTest, ACommandThatIsOlderThanTheChangeDoesNotThoughItIsHeardLater) {
  for (const bool founder : {false, true}) {
    options.data_folder = founder ? "/data" : "/data/other";
    ASSERT_EQ(machine.disk.make_folder(options.data_folder), ok());
    audit.clear();
    start_with_settings("a");
    EXPECT_EQ(url_if_directory_has("a", founder), "a");
    is_current = false;
    start_with_settings("c");
    EXPECT_EQ(url_if_directory_has("a", founder), "c");
    start_with_settings("c");
    command("o2", "b");
    is_current = true;
    EXPECT_EQ(url_if_directory_has("b"), "c") << founder;
    scheduler.run_for(1s);
    command("o2", "d");
    start_with_settings("c");
    EXPECT_EQ(url_if_directory_has("d"), "d") << founder;
    scheduler.run_for(1s);
  }
}

TEST_F(AddressesTest, KnownBugARestoredNodeTakesOldSettingsForChangedOnes) {
  start_with_settings("b");
  is_current = false;
  EXPECT_EQ(url_if_directory_has("a", true), "b");
  command("o2", "c");
  is_current = true;
  const std::string used = url_if_directory_has("c");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(used, "c"), "used");
}

TEST_F(AddressesTest, TheSettingsMayFirstNameAnAddedNodeWhenItMoves) {
  start_with_settings("");
  EXPECT_EQ(url_if_directory_has("a"), "a");
  start_with_settings("b");
  EXPECT_EQ(url_if_directory_has("a"), "b");
}

TEST_F(AddressesTest, TheAddressAtWhichANodeWasAddedIsNoChange) {
  start_with_settings("");
  EXPECT_EQ(url_if_directory_has("a"), "a");
  EXPECT_EQ(url_if_directory_has("b"), "b");
  start_with_settings("a");
  EXPECT_EQ(url_if_directory_has("b"), "b");
}

}  // namespace
}  // namespace weir::office

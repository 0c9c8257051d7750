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
    options.seed.nodes["o2"] = {.url = url, .founder = true};
    addresses.emplace(machine.environment(), options);
  }
  std::string url_if_directory_has(const std::string& url, bool founder = false) {
    return addresses->nodes_of({.nodes = {{"o2", {.url = url, .founder = founder}}}}).at("o2").url;
  }

  fake::Scheduler scheduler{1};
  fake::Network network{scheduler};
  fake::Machine machine{network, "o1"};
  OfficeOptions options{.data_folder = "/data"};
  std::optional<Addresses> addresses;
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

}  // namespace
}  // namespace weir::office

#include "store/test_node.h"

namespace weir::test_store {
namespace {

class SmallFile : public testing::TestWithParam<std::string> {};

TEST_P(SmallFile, WithABadSectorKeepsNoStoreFromOpening) {
  World world;
  Node node(world, "a");
  node.stop();
  const std::string bad = node.options.folder + GetParam();
  ASSERT_EQ(publish_file(node.machine.disk, bad, "unread"), ok());
  node.machine.disk.faults.reads_fail_as_bad_sectors = true;
  node.machine.disk.faults.read_fails = [&](const std::string& path, auto) { return path == bad; };
  EXPECT_EQ(node.try_start(), ok());
}

INSTANTIATE_TEST_SUITE_P(Store, SmallFile, testing::Values("/breaks"));

}  // namespace
}  // namespace weir::test_store

#include "store/disk/spare_files.h"

#include "base/test_golden.h"
#include "store/test_node.h"

namespace weir::test_store {
namespace {

using namespace storage;

TEST(SpareFiles, OneStandsInForItsFileUntilThatIsReplacedUnlessItIsTorn) {
  fake::Scheduler scheduler(1);
  fake::Disk disk(scheduler);
  std::string padded = golden("store-spare-1.bin");
  padded.resize(4096);
  const auto read_beside = [&](const std::string& contents) {
    disk.restore({{"data/file", contents}, {"data/file.spare1", padded}});
    return must(read_with_spares(disk, "data/file"));
  };
  EXPECT_EQ(read_beside("first"), "next");
  EXPECT_EQ(read_beside("later"), "later");
  padded[30] ^= 1;
  EXPECT_EQ(read_beside("first"), "first");
}

TEST(SpareFiles, TheyTakeOneCopyAfterAnotherWhereNoFileCanGrow) {
  fake::Scheduler scheduler(1);
  fake::Disk disk(scheduler);
  ASSERT_EQ(disk.make_folder("data"), ok());
  for (const char* contents : {"first", "second", "third", "fourth"}) {
    ASSERT_EQ(publish_with_spares(disk, "data/file", contents), ok());
    EXPECT_EQ(must(read_with_spares(disk, "data/file")), contents);
    disk.faults.capacity_bytes = 1;
  }
  disk.lose_power();
  EXPECT_EQ(must(read_with_spares(disk, "data/file")), "fourth");
}

}  // namespace
}  // namespace weir::test_store

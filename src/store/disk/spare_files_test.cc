#include "store/disk/spare_files.h"

#include "base/test_golden.h"
#include "store/test_node.h"

namespace weir::test_store {
namespace {

using namespace storage;

class SpareFiles : public testing::Test {
 protected:
  SpareFiles() { begin(); }

  void begin() {
    disk.faults = {};
    disk.restore({{"data/file", "first"}});
    ASSERT_EQ(make_spares(disk, "data/file", 100), ok());
    disk.faults.capacity_bytes = 1;
  }
  Status write(std::string_view contents) { return write_to_spare(disk, "data/file", contents); }
  std::string read() { return must(read_with_spares(disk, "data/file")); }

  fake::Scheduler scheduler{1};
  fake::Disk disk{scheduler};
};

TEST_F(SpareFiles, TakeContentsAfterContentsOnAFullDiskUntilTheFileIsReplaced) {
  EXPECT_EQ(read(), "first");
  for (const char* contents : {"a long second", "third", "4", "and a fifth"}) {
    ASSERT_EQ(write(contents), ok());
    EXPECT_EQ(read(), contents);
  }
  EXPECT_TRUE(absl::IsResourceExhausted(write(std::string(5000, 'x'))));
  EXPECT_EQ(read(), "and a fifth");
  disk.faults = {};
  ASSERT_EQ(publish_file(disk, "data/file", "sixth"), ok());
  EXPECT_EQ(read(), "sixth");
  ASSERT_EQ(write("seventh"), ok());
  EXPECT_EQ(read(), "seventh");
}

TEST_F(SpareFiles, NoPowerCutUndoesWhatWasWritten) {
  for (uint64_t round = 0; round < 400; ++round) {
    begin();
    disk.faults.changes_until_frozen = round % 20;
    disk.faults.sync_failure = 0.2;
    std::set<std::string> allowed{"first"};
    for (const char* contents : {"a", "bb", "ccc", "dddd", "eeeee", "ffffff"}) {
      if (write(contents).ok()) allowed.clear();
      allowed.insert(contents);
    }
    disk.faults = {};
    disk.lose_power();
    ASSERT_TRUE(allowed.contains(read())) << round;
  }
}

TEST_F(SpareFiles, ReadsAndWritesTheFirstVersion) {
  ASSERT_EQ(write("next"), ok());
  std::string padded = golden("store-spare-1.bin");
  padded.resize(4096);
  EXPECT_EQ(to_hex(disk.image().at("data/file.spare1")), to_hex(padded));
  EXPECT_EQ(read(), "next");
}

}  // namespace
}  // namespace weir::test_store

#include "transfer/sink.h"

#include <gtest/gtest.h>

#include "fake/disk.h"

namespace weir::transfer {
namespace {

class SinkTest : public testing::Test {
 protected:
  fake::Scheduler scheduler_{1};
  fake::Disk disk_{scheduler_};
};

TEST_F(SinkTest, TheFileAndItsObserverGetEachByteOnceFromWhoeverBringsItFirst) {
  constexpr size_t kSize = 200;
  for (int round = 0; round < 200; ++round) {
    std::string first(kSize, '\0');
    std::string observed;
    observed.resize(kSize);
    size_t observed_bytes = 0;
    Sink sink(disk_, "/new/file", kSize, "lane", [&](uint64_t offset, std::string_view bytes) {
      observed.replace(offset, bytes.size(), bytes);
      observed_bytes += bytes.size();
    });
    while (!sink.is_whole()) {
      const uint64_t offset = scheduler_.below(kSize);
      const std::string bytes(std::min(scheduler_.below(40), kSize - offset),
                              static_cast<char>(1 + scheduler_.below(100)));
      ASSERT_EQ(sink.write(offset, bytes), ok());
      for (size_t at = offset; at < offset + bytes.size(); ++at)
        first[at] = first[at] == 0 ? bytes[0] : first[at];
      const size_t from = scheduler_.below(kSize);
      const size_t hole = std::min(first.find('\0', from), kSize);
      const size_t end = std::min(first.find_first_not_of('\0', hole), kSize);
      ASSERT_EQ(sink.first_missing(from), (Extent{hole, end - hole}));
    }
    ASSERT_EQ(sink.write(0, std::string(kSize, 'x')), ok());
    ASSERT_EQ(read_file(disk_, "/new/file").value(), first);
    ASSERT_EQ(observed, first);
    ASSERT_EQ(observed_bytes, kSize);
  }
}

TEST_F(SinkTest, OneWhoseWriteHasFailedNeverBecomesWhole) {
  Sink sink(disk_, "/file", 4, "lane");
  disk_.faults.capacity_bytes = 1;
  EXPECT_TRUE(absl::IsResourceExhausted(sink.write(0, "ab")));
  disk_.faults = {};
  EXPECT_TRUE(absl::IsResourceExhausted(sink.write(0, "abcd")));
  EXPECT_FALSE(sink.is_whole());
}

TEST_F(SinkTest, ALatePieceDoesNotBringADiscardedFileBack) {
  Sink sink(disk_, "/file", 4, "lane");
  sink.discard();
  EXPECT_FALSE(sink.write(0, "ab").ok());
  EXPECT_TRUE(absl::IsNotFound(read_file(disk_, "/file").status()));
}

}  // namespace
}  // namespace weir::transfer

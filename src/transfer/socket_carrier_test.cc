#include <gtest/gtest.h>

#include <random>

#include "transfer/test_station.h"

namespace weir::transfer {
namespace {

class OverSockets : public testing::Test {
 protected:
  static constexpr size_t kBytes = 12'345'678;

  OverSockets() {
    std::mt19937_64 random(1);
    while (bytes_.size() < kBytes) bytes_ += std::to_string(random());
    bytes_.resize(kBytes);
    EXPECT_EQ(fs_.make_folder(folder_), ok());
    EXPECT_EQ(publish_file(fs_, item_, bytes_), ok());
  }
  ~OverSockets() override { fs_.remove(folder_).IgnoreError(); }

  Status fetch(const std::string& item, const std::vector<std::string>& holders,
               uint64_t size = kBytes) {
    const auto sink =
        std::make_shared<Sink>(fs_, fmt::format("{}/{}", folder_, ++copies_), size, "lane");
    WEIR_TRY(receiver_.fetch({{item, sink}}, holders));
    return read_file(fs_, sink->path()).value() == bytes_ ? ok() : io_error("the copy differs");
  }

  FileSystem& fs_ = posix_file_system();
  const std::string folder_ =
      fmt::format("{}/weir-transfer-{}", testing::TempDir(), std::random_device()());
  const std::string item_ = folder_ + "/item";
  std::string bytes_;
  int copies_ = 0;
  TestStation holder_;
  TestStation other_;
  TestStation receiver_;
};

TEST_F(OverSockets, AReceiverDialsItsHoldersAndUsesItsConnectionsAgain) {
  for (int round = 0; round < 5; ++round) EXPECT_EQ(fetch(item_, {holder_.url, other_.url}), ok());
  EXPECT_GT(holder_.asked_bytes, 0);
  EXPECT_GT(other_.asked_bytes, 0);
  EXPECT_LT(holder_.connections, 30);
}

TEST_F(OverSockets, AHolderThatCallsInServesTheSameRequestsOverAsManyLinesAsAreWanted) {
  holder_.call(receiver_, "gateway").attend();
  EXPECT_EQ(fetch(item_, {"gateway"}), ok());
  EXPECT_GT(receiver_.connections, 1);
}

TEST_F(OverSockets, ARefusalNamesItsCauseAndLeavesTheConnectionFit) {
  EXPECT_TRUE(absl::IsNotFound(fetch(folder_ + "/missing", {holder_.url}, 100)));
  EXPECT_TRUE(absl::IsNotFound(fetch("unknown kind", {holder_.url}, 100)));
  EXPECT_EQ(holder_.connections, 1);
}

TEST_F(OverSockets, AFileThatEndsEarlyAtItsHolderIsRefusedAndNeverPassesForWhole) {
  EXPECT_TRUE(absl::IsDataLoss(fetch(item_, {holder_.url}, kBytes + 1)));
}

TEST_F(OverSockets, AHolderWhoseLoopHangsHasItsPiecesAskedOfAnother) {
  std::promise<void> released;
  holder_.runtime.post([wait = released.get_future()] { wait.wait(); });
  EXPECT_EQ(fetch(item_, {holder_.url, other_.url}), ok());
  released.set_value();
}

}  // namespace
}  // namespace weir::transfer

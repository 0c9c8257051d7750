#include "query/remote_snapshot.h"

#include "query/test_replica.h"

namespace weir::test_query {
namespace {

constexpr int64_t kRowsPerSeries = 400'000;  // three of these overflow any socket's buffers

// Its second tick rewrites the last sample.
const Chain& long_chain() {
  static const Chain kChain = [] {
    Chain chain(1);
    test_store::Tick tick;
    for (const char* key : {"a", "b", "c"}) {
      for (int64_t time = 0; time < kRowsPerSeries; ++time)
        tick.writes.push_back(whole(key, time, time));
    }
    chain.add(std::move(tick));
    chain.add({.writes = {whole("c", kRowsPerSeries - 1, -1)}});
    return chain;
  }();
  return kChain;
}

struct RemoteSnapshotTest : testing::Test {
  Result<std::unique_ptr<RemoteSnapshot>> pin() {
    return RemoteSnapshot::pin(links, {"s01", {first.address(), second.address()}},
                               {.source = "s01", .lease = 10min});
  }

  // Calls `fault` after the first page, and checks every row.
  static Result<int64_t> count_rows(RemoteSnapshot& snapshot, std::function<void()> fault) {
    RemoteScan scan(snapshot, {.selection = {.series = {0, 1, 2}}, .wanted_cells = 1});
    int64_t count = 0;
    for (Page page;; std::exchange(fault, [] {})()) {
      WEIR_ASSIGN(const std::optional<size_t> begin, scan.next(page));
      if (!begin) return count;
      for (size_t row = *begin; row < page.size(); ++row, ++count) {
        const int64_t time = count % kRowsPerSeries;
        if (page.series[row] != count / kRowsPerSeries || page.time_ns[row] != time ||
            page.cells[0].bits[row] != static_cast<uint64_t>(time)) {
          return corrupt("row {} is wrong", count);
        }
      }
    }
  }

  Holding behind{long_chain(), 1};
  Holding ahead{long_chain()};
  Replica first{behind.snapshot()};
  Replica second{ahead.snapshot()};
  ReplicaLinks links{{.token = Replica::kSecret}};
};

TEST_F(RemoteSnapshotTest, AScanResumesElsewhereAtItsOwnPosition) {
  const auto snapshot = must(pin());
  EXPECT_EQ(must(count_rows(*snapshot, [&] { first.crash(); })), 3 * kRowsPerSeries);
  EXPECT_EQ(snapshot->facts().position, behind.snapshot()->position());
  EXPECT_EQ(second.pin_count, 1);
}

TEST_F(RemoteSnapshotTest, AScanThatCannotResumeFailsRatherThanEnds) {
  second.gated = true;
  const auto snapshot = must(pin());
  EXPECT_TRUE(absl::IsUnavailable(count_rows(*snapshot, [&] { first.crash(); }).status()));
}

TEST_F(RemoteSnapshotTest, AGatedReplicaIsPassedOver) {
  first.gated = true;
  EXPECT_EQ(must(pin())->facts().position, ahead.snapshot()->position());
}

}  // namespace
}  // namespace weir::test_query

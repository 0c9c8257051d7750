#include "query/scan/scans.h"

#include <gtest/gtest.h>

#include <numeric>

#include "query/test_replica.h"

namespace weir::test_query {
namespace {

TrendScan trend_of(size_t edges) {
  TrendScan scan;
  scan.edges_ns.resize(edges);
  std::iota(scan.edges_ns.begin(), scan.edges_ns.end(), 0);
  return scan;
}

// Stalls a scan at its first page, as a slow client does, and does something else meanwhile.
struct Stall final : PageSink {
  explicit Stall(std::function<void()> act) : meanwhile(std::move(act)) {}
  Status send(const Page&) override {
    meanwhile();
    return absl::CancelledError();
  }
  Status pulse() override { return ok(); }

  std::function<void()> meanwhile;
};

TEST(Scans, ThoseWithManyBucketsAreRefusedWhileTooManyRun) {
  Chain chain(1);
  chain.add({.writes = {whole("meter", 1, 1)}});
  const Holding holding(chain);
  const SnapshotPtr snapshot = holding.snapshot();
  const Selection selection{{snapshot->catalog().find({"", "meter", "v"}).value()}};
  const auto is_admitted = [&](const ScanKind& kind, std::function<void()> meanwhile) {
    Stall sink(std::move(meanwhile));
    return absl::IsCancelled(run_scan(*snapshot, selection, kind, sink));
  };
  const ScanKind large = trend_of(1'000'000);
  int running = 0;
  const std::function<void()> start_another = [&] {
    if (++running == 10 || !is_admitted(large, start_another)) {
      EXPECT_TRUE(is_admitted(trend_of(100), [] {}));
      // Even with no room left at all, a year of quarter hours is admitted.
      EXPECT_TRUE(is_admitted(trend_of(190'000),
                              [&] { EXPECT_TRUE(is_admitted(trend_of(35'136), [] {})); }));
    }
  };
  EXPECT_TRUE(is_admitted(large, start_another));
  EXPECT_EQ(running, 4);
  EXPECT_TRUE(is_admitted(large, [] {}));
}

}  // namespace
}  // namespace weir::test_query

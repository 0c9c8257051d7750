#include "query/remote/remote_snapshot.h"
#include "query/test_replica.h"

namespace weir::test_query {
namespace {

// "short" has three rows, and "long" more than an answer to several pins may hold.
const Chain& uneven_chain() {
  static const Chain kChain = [] {
    Chain chain(1);
    test_store::Tick tick;
    for (int64_t row = 0; row < kRowsPerSeries; ++row) {
      tick.writes.push_back(whole(row < 3 ? "short" : "long", uneven_time_ns(row), noise_of(row)));
    }
    chain.add(std::move(tick));
    return chain;
  }();
  return kChain;
}

struct GroupPinTest : testing::Test {
  static constexpr int kSources = 40;

  std::vector<std::unique_ptr<RemoteSnapshot>> pin_for(const std::string& key,
                                                       int sources = kSources) {
    PinsRequest wanted{.common = {.lease = 10min,
                                  .names = NamesWanted{.match = {.keys = {{key}}}},
                                  .early_scan = ScanRequest{.wanted_cells = 1},
                                  .is_only_scan = true}};
    for (int source = 0; source < sources; ++source) {
      wanted.sources.push_back({std::to_string(source)});
    }
    std::vector<std::unique_ptr<RemoteSnapshot>> snapshots;
    for (GroupPin& pin :
         pin_in_groups(links, std::vector(sources, &std::as_const(location)), wanted)) {
      if (!pin.pinned) continue;
      snapshots.push_back(RemoteSnapshot::adopt(links, location, wanted.common, std::move(pin)));
    }
    return snapshots;
  }

  static int64_t count_rows(RemoteSnapshot& snapshot) {
    const Names names = snapshot.take_names().value();
    RemoteScan scan(snapshot, {.selection = {.series = names.matches.value()}, .wanted_cells = 1},
                    {names.catalog_id});
    int64_t count = 0;
    for (Page page; const auto begin = must(scan.next(page));) count += page.size() - *begin;
    return count;
  }

  Holding holding{uneven_chain()};
  Replica first{holding.snapshot()};
  Replica second{holding.snapshot()};
  SourceLocation location{"any", {first.address(), second.address()}};
  ReplicaLinks links{{.token = Replica::kSecret}};
};

TEST_F(GroupPinTest, ShortScansComeWithThePins) {
  const auto snapshots = pin_for("short");
  ASSERT_EQ(snapshots.size(), kSources);
  EXPECT_TRUE(std::ranges::any_of(snapshots, &RemoteSnapshot::has_pages_at_hand));
  for (const auto& snapshot : snapshots) {
    EXPECT_EQ(snapshot->facts().lease == kNoLease, snapshot->has_pages_at_hand());
    EXPECT_EQ(count_rows(*snapshot), 3);
  }
}

TEST_F(GroupPinTest, ALongScanIsLeftToARequestOfItsOwn) {
  const auto snapshots = pin_for("long");
  ASSERT_EQ(snapshots.size(), kSources);
  EXPECT_TRUE(std::ranges::none_of(snapshots, &RemoteSnapshot::has_pages_at_hand));
  EXPECT_EQ(count_rows(*snapshots.front()), kRowsPerSeries - 3);
}

TEST_F(GroupPinTest, WhatOneNodeRefusesGoesToTheNext) {
  first.gated = true;
  EXPECT_EQ(pin_for("short").size(), kSources);
  EXPECT_EQ(second.pin_count, kSources);
  second.gated = true;
  EXPECT_EQ(pin_for("short").size(), 0);
}

TEST_F(GroupPinTest, ADeadNodesSourcesGoToTheNext) {
  first.crash();
  EXPECT_EQ(pin_for("short").size(), kSources);
}

TEST_F(GroupPinTest, ManySourcesThatTwoNodesRefuseGoToTheThirdTogether) {
  Replica third{holding.snapshot()};
  location.replicas.push_back(third.address());
  first.gated = second.gated = true;
  EXPECT_EQ(pin_for("short").size(), kSources);
  EXPECT_EQ(first.pin_count + second.pin_count + third.pin_count, 3 * kSources);
}

TEST_F(GroupPinTest, ANodeThatIsDownIsNotAsked) {
  location.replicas.front().fitness = Fitness::down;
  EXPECT_EQ(pin_for("short").size(), kSources);
  second.gated = true;
  EXPECT_EQ(pin_for("short").size(), 0);
  EXPECT_EQ(first.pin_count, 0);
}

}  // namespace
}  // namespace weir::test_query

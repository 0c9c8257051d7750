#include "query/remote/remote_snapshot.h"

#include <thread>

#include "query/test_replica.h"

namespace weir::test_query {
namespace {

// Its second tick rewrites the last sample.
const Chain& long_chain() {
  static const Chain kChain = [] {
    Chain chain(1);
    test_store::Tick tick;
    for (const char* key : {"a", "b", "c"}) {
      for (int64_t row = 0; row < kRowsPerSeries; ++row) {
        tick.writes.push_back(whole(key, uneven_time_ns(row), noise_of(row)));
      }
    }
    chain.add(std::move(tick));
    chain.add({.writes = {whole("c", uneven_time_ns(kRowsPerSeries - 1), -1)}});
    return chain;
  }();
  return kChain;
}

struct RemoteSnapshotTest : testing::Test {
  Result<std::unique_ptr<RemoteSnapshot>> pin() {
    return RemoteSnapshot::pin(links, {"s01", {first.address(), second.address()}}, request);
  }

  void ask_for_an_early_scan() {
    request.names = NamesWanted{.match = {.keys = {{"a", "b", "c", "missing"}}}};
    request.early_scan = ScanRequest{.wanted_cells = 1};
  }
  static ScanRequest all_rows() { return {.selection = {.series = {0, 1, 2}}, .wanted_cells = 1}; }

  // Calls `fault` after the first page, and checks every row.
  static Result<int64_t> count_rows(RemoteSnapshot& snapshot, std::function<void()> fault) {
    RemoteScan scan(snapshot, all_rows(), {snapshot.facts().catalog_id});
    int64_t count = 0;
    for (Page page;; std::exchange(fault, [] {})()) {
      WEIR_ASSIGN(const std::optional<size_t> begin, scan.next(page));
      if (!begin) return count;
      for (size_t row = *begin; row < page.size(); ++row, ++count) {
        const int64_t number = count % kRowsPerSeries;
        if (page.series[row] != count / kRowsPerSeries ||
            page.time_ns[row] != uneven_time_ns(number) ||
            page.cells[0].bits[row] != static_cast<uint64_t>(noise_of(number))) {
          return corrupt("row {} is wrong", count);
        }
      }
    }
  }

  PinRequest request{.source = "s01", .lease = 10min};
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

TEST_F(RemoteSnapshotTest, ATwinShowsTheSamePositionAndOutlastsItsReplica) {
  const auto snapshot = must(pin());
  const std::vector<RemoteSnapshot*> copies = snapshot->with_twins();
  ASSERT_EQ(copies.size(), 2);
  EXPECT_EQ(must(count_rows(*copies[1], [] {})), 3 * kRowsPerSeries);
  EXPECT_EQ(must(count_rows(*copies[1], [&] { second.crash(); })), 3 * kRowsPerSeries);
  EXPECT_EQ(must(pin())->with_twins().size(), 1);
}

TEST_F(RemoteSnapshotTest, AReplicaThatIsBehindIsNoTwin) {
  const auto snapshot =
      must(RemoteSnapshot::pin(links, {"s01", {second.address(), first.address()}}, request));
  EXPECT_EQ(snapshot->with_twins().size(), 1);
}

TEST_F(RemoteSnapshotTest, ScansThatWereAskedForAheadFollowTheFirstToAnotherReplica) {
  const auto snapshot = must(pin());
  RemoteScan later(*snapshot, all_rows(), {snapshot->facts().catalog_id});
  EXPECT_TRUE(later.ask_ahead());
  EXPECT_EQ(must(count_rows(*snapshot, [&] { first.crash(); })), 3 * kRowsPerSeries);
  int64_t count = 0;
  for (Page page; const auto begin = must(later.next(page));) count += page.size() - *begin;
  EXPECT_EQ(count, 3 * kRowsPerSeries);
  EXPECT_EQ(second.pin_count, 1);
}

TEST_F(RemoteSnapshotTest, AScanThatCannotResumeFailsRatherThanEnds) {
  second.gated = true;
  const auto snapshot = must(pin());
  EXPECT_TRUE(absl::IsUnavailable(count_rows(*snapshot, [&] { first.crash(); }).status()));
}

TEST_F(RemoteSnapshotTest, AScanThatBeganWithItsPinResumesElsewhere) {
  ask_for_an_early_scan();
  const auto snapshot = must(pin());
  EXPECT_TRUE(snapshot->has_begun(all_rows(), snapshot->facts().catalog_id));
  EXPECT_EQ(must(count_rows(*snapshot, [&] { first.crash(); })), 3 * kRowsPerSeries);
  EXPECT_EQ(second.pin_count, 1);
}

TEST_F(RemoteSnapshotTest, AStatementsOnlyScanNeedsNoLeaseAndStillResumesElsewhere) {
  ask_for_an_early_scan();
  request.is_only_scan = true;
  const auto snapshot = must(pin());
  EXPECT_EQ(snapshot->facts().lease, kNoLease);
  EXPECT_EQ(must(count_rows(*snapshot, [&] { first.crash(); })), 3 * kRowsPerSeries);
  EXPECT_EQ(second.pin_count, 1);
}

TEST_F(RemoteSnapshotTest, AReplicaThatIsAheadShowsNothingBeyondThePoint) {
  ask_for_an_early_scan();
  first.show(ahead.snapshot());
  request.point = point_of(*behind.snapshot());
  const auto snapshot = must(pin());
  EXPECT_EQ(snapshot->facts().position, behind.snapshot()->position());
  EXPECT_TRUE(snapshot->has_begun(all_rows(), snapshot->facts().catalog_id));
  EXPECT_EQ(must(count_rows(*snapshot, [&] { first.crash(); })), 3 * kRowsPerSeries);
}

TEST_F(RemoteSnapshotTest, AReplicaThatLacksThePointIsPassedOver) {
  request.point = point_of(*ahead.snapshot());
  EXPECT_EQ(must(pin())->facts().position, ahead.snapshot()->position());
  second.crash();
  EXPECT_TRUE(absl::IsUnavailable(pin().status()));
  EXPECT_EQ(first.pin_count, 2);  // the node tries again, and the worker is free meanwhile
}

TEST_F(RemoteSnapshotTest, AChainThatIsLostIsRefusedThoughAReplicaWouldAnswer) {
  request.point = point_of(*behind.snapshot());
  for (const auto standing : {board::Standing::lost, board::Standing::inherited}) {
    request.point->standing = standing;
    EXPECT_TRUE(absl::IsUnavailable(pin().status()));
  }
  EXPECT_EQ(first.pin_count + second.pin_count, 0);
}

TEST_F(RemoteSnapshotTest, NothingIsSentWithoutAConfirmation) {
  ask_for_an_early_scan();
  first.gated = true;
  ReplicaLinks::Call call = must(links.call(first.address().url, request, 1min));
  Frame frame;
  EXPECT_EQ(call.next(frame), unavailable("gated"));
}

TEST_F(RemoteSnapshotTest, OnlyTheNamesThatMatchAreSent) {
  const auto snapshot = must(pin());
  const auto matches = [&](NameMatch match) {
    return must(snapshot->names({.match = std::move(match)})).matches;
  };
  using Ids = std::vector<SeriesId>;
  EXPECT_EQ(matches({.keys = {{"c", "a", "a"}}}), (Ids{0, 2}));
  EXPECT_EQ(matches({.keys = {{"a"}}, .fields = {{"other"}}}), Ids{});
  EXPECT_EQ(matches({.dbs = {{"other"}}}), Ids{});
  EXPECT_EQ(matches({}), std::nullopt);
}

// A stuck clock gives any number of corrections one series and time.
TEST(RemoteSnapshot, AScanResumesAmongRowsOfOneSeriesAndTime) {
  Chain chain(1);
  test_store::Tick tick;
  for (int64_t row = 0; row <= 2 * kRowsPerSeries; ++row) {
    tick.writes.push_back(whole("stuck", 5, noise_of(row)));
  }
  chain.add(std::move(tick));
  const Holding holding(chain);
  Replica first(holding.snapshot());
  Replica second(holding.snapshot());
  ReplicaLinks links({.token = Replica::kSecret});
  const auto snapshot = must(RemoteSnapshot::pin(
      links, {"s01", {first.address(), second.address()}}, {.source = "s01", .lease = 10min}));
  RemoteScan scan(*snapshot,
                  {.selection = {.series = {0}}, .kind = CorrectionsScan{}, .wanted_cells = 0b11},
                  {snapshot->facts().catalog_id});
  int64_t count = 0;
  for (Page page; const auto begin = must(scan.next(page)); first.crash()) {
    for (size_t row = *begin; row < page.size(); ++row) {
      ASSERT_EQ(page.cells[CorrectionsScan::old_value].bits[row], noise_of(count++));
    }
  }
  EXPECT_EQ(count, 2 * kRowsPerSeries);
  EXPECT_EQ(second.pin_count, 1);
}

TEST(RemoteSnapshot, ALargeCatalogIsSearchedAtTheReplicaOrSentInPieces) {
  constexpr SeriesId kCount = 120'000;
  Chain chain(1);
  test_store::Tick tick;
  for (SeriesId id = 0; id < kCount; ++id) {
    tick.writes.push_back(whole(fmt::format("m,bay={},n={}", id % 3, id), 0, 0));
  }
  tick.writes.push_back(whole(R"(m\,x,bay=1\,n\=1)", 0, 0));
  chain.add(std::move(tick));
  const Holding holding(chain);
  Replica replica(holding.snapshot());
  ReplicaLinks links({.token = Replica::kSecret});
  const auto snapshot =
      must(RemoteSnapshot::pin(links, {"s01", {replica.address()}},
                               {.source = "s01", .lease = 10min, .names = NamesWanted{}}));
  std::string all;
  for (SeriesId id = 0; id <= kCount; ++id)
    append_name(all, holding.snapshot()->catalog().name(id));
  EXPECT_TRUE(snapshot->facts().names.bytes == all);

  const auto matches = [&](std::vector<NameMatch::KeyPart> parts) {
    return must(snapshot->names({.match = {.key_parts = std::move(parts)}})).matches;
  };
  using Ids = std::vector<SeriesId>;
  EXPECT_EQ(matches({{"bay", {"2"}}}).value().size(), kCount / 3);
  EXPECT_EQ(matches({{"bay", {"1"}}, {"n", {"1", "2", "4"}}}), (Ids{1, 4}));
  EXPECT_EQ(matches({{"", {"m,x"}}, {"bay", {"1,n=1"}}}), Ids{kCount});
  EXPECT_EQ(matches({{"", {"m"}}}), std::nullopt);
}

// A replica that has taken a clone's files is astray, and fetches the chain again while it runs.
TEST(RemoteSnapshot, NamesOfAHistoryThatAReplicaHasLeftAreForgotten) {
  Chain chain(1);
  chain.add({.writes = {whole("shared", 0, 0)}});
  Chain clone = chain;
  chain.add({.writes = {whole("true", 0, 0)}});
  clone.add({.writes = {whole("false", 0, 0)}});
  const Holding shown(chain);
  const Holding astray(clone);
  Replica replica(astray.snapshot());
  ReplicaLinks links({.token = Replica::kSecret});
  const auto matches = [&] {
    const PinRequest request{
        .source = "s01", .lease = 10min, .names = {{.match = {.keys = {{"true"}}}}}};
    return must(RemoteSnapshot::pin(links, {"s01", {replica.address()}}, request))
        ->facts()
        .names.matches;
  };
  EXPECT_EQ(matches(), std::vector<SeriesId>());
  replica.show(shown.snapshot());
  EXPECT_EQ(matches(), std::vector<SeriesId>{1});
}

// Whether only `holders` come to hold the snapshot.
bool comes_to_be_held_by(const SnapshotPtr& snapshot, int64_t holders) {
  const auto give_up = std::chrono::steady_clock::now() + 30s;
  while (snapshot.use_count() != holders && std::chrono::steady_clock::now() < give_up) {
    std::this_thread::sleep_for(10ms);
  }
  return snapshot.use_count() == holders;
}

TEST_F(RemoteSnapshotTest, APinEndsWithItsWorkerButOutlastsAnAbandonedScan) {
  const SnapshotPtr held = behind.snapshot();
  const int64_t holders = held.use_count();
  ask_for_an_early_scan();
  const auto snapshot = must(pin());
  Page page;
  must(RemoteScan(*snapshot, all_rows(), {snapshot->facts().catalog_id}).next(page));
  {
    ReplicaLinks killed({.token = Replica::kSecret});
    Frame frame;
    ASSERT_EQ(must(killed.call(first.address().url, request, 1min)).next(frame), ok());
  }
  ASSERT_TRUE(comes_to_be_held_by(held, holders + 1));
  EXPECT_EQ(must(count_rows(*snapshot, [] {})), 3 * kRowsPerSeries);
  EXPECT_EQ(first.pin_count + second.pin_count, 2);
}

TEST_F(RemoteSnapshotTest, AScanThatNobodyReadsEndsWithItsLease) {
  const SnapshotPtr held = behind.snapshot();
  const int64_t holders = held.use_count();
  ask_for_an_early_scan();
  request.lease = 1s;
  const auto snapshot = must(pin());
  EXPECT_TRUE(comes_to_be_held_by(held, holders));
}

TEST_F(RemoteSnapshotTest, APinThatCannotBeReleasedEndsThoughItsWorkerLives) {
  const SnapshotPtr held = behind.snapshot();
  const int64_t holders = held.use_count();
  auto snapshot = must(pin());
  first.slowness = 100ms;
  request.tether = "closed";
  Frame frame;
  ASSERT_FALSE(must(links.call(first.address().url, request, 1ms)).next(frame).ok());
  ASSERT_TRUE(links.failed_lately(first.address().url));
  EXPECT_EQ(must(count_rows(*snapshot, [] {})), 3 * kRowsPerSeries);
  snapshot.reset();
  EXPECT_TRUE(comes_to_be_held_by(held, holders));
}

TEST_F(RemoteSnapshotTest, AGatedReplicaIsPassedOver) {
  first.gated = true;
  EXPECT_EQ(must(pin())->facts().position, ahead.snapshot()->position());
}

}  // namespace
}  // namespace weir::test_query

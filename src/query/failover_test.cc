// Reading from two replicas after a lineage break, when each may number the series in its own way.
#include "query/remote_snapshot.h"
#include "query/test_replica.h"

namespace weir::test_query {
namespace {

constexpr int64_t kTagMask = 0xfff;

// The low bits of each value tell its series and lineage.
Chain chain_of(uint64_t seed, const std::vector<std::string>& keys, int64_t row_count) {
  Chain chain(seed);
  test_store::Tick tick;
  for (const std::string& key : keys) {
    const int64_t tag = static_cast<int64_t>(1000 * seed) + key[0];
    for (int64_t row = 0; row < row_count; ++row) {
      tick.writes.push_back(whole(key, uneven_time_ns(row), (noise_of(row) & ~kTagMask) | tag));
    }
  }
  chain.add(std::move(tick));
  return chain;
}

// The rebuilt plant names its series in another order, and rewrites the first half of "c".
class FailoverTest : public testing::Test {
 protected:
  FailoverTest() { rebuilt.add({.writes = {whole("later", 0, 0)}}); }

  // With `new_first`, as a replica that came back empty and heard the diode before its peers.
  SnapshotPtr store_with(size_t new_ticks, bool new_first = false) {
    test_store::Node& node = nodes.emplace_back(world, fmt::format("n{}", nodes.size()));
    if (!new_first) node.offer(old.live);
    EXPECT_EQ(node.start_lineage({old.last().position, rebuilt.lineage()}), ok());
    node.offer(test_store::part(rebuilt.live, 0, new_ticks));
    if (new_first) {
      EXPECT_EQ(node.pull("n0"), ok());
    }
    return node.store->snapshot();
  }

  std::unique_ptr<RemoteSnapshot> pin(std::vector<ReplicaAddress> replicas,
                                      std::optional<Position> as_of = {}) {
    return must(RemoteSnapshot::pin(links, {"s01", std::move(replicas)},
                                    {.source = "s01", .as_of = as_of, .lease = 10min}));
  }

  // Kills `victim` after the first page. Counts the rows by series id and tag.
  using Tally = std::map<std::pair<SeriesId, uint64_t>, int64_t>;
  static Result<Tally> tally(RemoteSnapshot& snapshot, Replica& victim) {
    RemoteScan scan(snapshot, {.selection = {.series = {0, 1, 2, 3}}, .wanted_cells = 1});
    Tally counts;
    for (Page page;; victim.crash()) {
      WEIR_ASSIGN(const std::optional<size_t> begin, scan.next(page));
      if (!begin) return counts;
      for (size_t row = *begin; row < page.size(); ++row) {
        ++counts[{page.series[row], page.cells[0].bits[row] & kTagMask}];
      }
    }
  }

  Chain old = chain_of(1, {"a", "b", "c"}, kRowsPerSeries);
  Chain rebuilt = chain_of(2, {"d", "c"}, kRowsPerSeries / 2);
  test_store::World world;
  std::deque<test_store::Node> nodes;
  ReplicaLinks links{{.token = Replica::kSecret}};
};

TEST_F(FailoverTest, AScanResumesOnAReplicaThatHasSinceLearnedMoreSeries) {
  Replica first(store_with(1));
  Replica second(store_with(2));
  const Result<Tally> counts = tally(*pin({first.address(), second.address()}), first);
  ASSERT_EQ(counts.status(), ok());
  EXPECT_EQ(*counts, (Tally{{{0, 1000 + 'a'}, kRowsPerSeries},
                            {{1, 1000 + 'b'}, kRowsPerSeries},
                            {{2, 1000 + 'c'}, kRowsPerSeries / 2},
                            {{2, 2000 + 'c'}, kRowsPerSeries / 2},
                            {{3, 2000 + 'd'}, kRowsPerSeries / 2}}));
  EXPECT_EQ(second.pin_count, 1);
}

TEST_F(FailoverTest, AScanFailsRatherThanResumeUnderOtherNumbers) {
  Replica first(store_with(1));
  Replica second(store_with(1, true));
  EXPECT_TRUE(
      absl::IsUnavailable(tally(*pin({first.address(), second.address()}), first).status()));
}

// Workers keep names by `catalog_id`, so an equal one would put rows under the wrong names.
TEST_F(FailoverTest, TheNumbersDifferEvenAsOfBeforeTheBreak) {
  Replica first(store_with(1));
  Replica second(store_with(1, true));
  const Position before = old.last().position;
  EXPECT_NE(pin({first.address()}, before)->facts().catalog_id,
            pin({second.address()}, before)->facts().catalog_id);
  EXPECT_TRUE(absl::IsUnavailable(
      tally(*pin({first.address(), second.address()}, before), first).status()));
}

}  // namespace
}  // namespace weir::test_query

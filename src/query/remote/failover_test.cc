// Reading from two replicas after a lineage break, when each may number the series in its own way.
#include "query/remote/remote_snapshot.h"
#include "query/test_break.h"

namespace weir::test_query {
namespace {

class FailoverTest : public testing::Test, protected BrokenSource {
 protected:
  std::unique_ptr<RemoteSnapshot> pin(std::vector<ReplicaAddress> replicas,
                                      std::optional<Position> as_of = {}) {
    return must(RemoteSnapshot::pin(links, {"s01", std::move(replicas)},
                                    {.source = "s01", .as_of = as_of, .lease = 10min}));
  }

  // Kills `victim` after the first page. Counts the rows by series id and tag.
  using Tally = std::map<std::pair<SeriesId, uint64_t>, int64_t>;
  static Result<Tally> tally(RemoteSnapshot& snapshot, Replica& victim) {
    const SnapshotPtr held = victim.shown();
    RemoteScan scan(
        snapshot, {.selection = {.series = {0, 1, 2, 3}}, .wanted_cells = 1},
        {snapshot.facts().catalog_id, std::bind_front(&Catalog::name, &held->catalog())});
    Tally counts;
    for (Page page;; victim.crash()) {
      WEIR_ASSIGN(const std::optional<size_t> begin, scan.next(page));
      if (!begin) return counts;
      for (size_t row = *begin; row < page.size(); ++row) {
        ++counts[{page.series[row], page.cells[0].bits[row] & kTagMask}];
      }
    }
  }

  const Tally both_lineages{{{0, 1000 + 'a'}, kRowsPerSeries},
                            {{1, 1000 + 'b'}, kRowsPerSeries},
                            {{2, 1000 + 'c'}, kRowsPerSeries / 2},
                            {{2, 2000 + 'c'}, kRowsPerSeries / 2},
                            {{3, 2000 + 'd'}, kRowsPerSeries / 2}};
  ReplicaLinks links{{.token = Replica::kSecret}};
};

TEST_F(FailoverTest, AScanResumesOnAReplicaThatHasSinceLearnedMoreSeries) {
  Replica first(store_with(1));
  Replica second(store_with(2));
  const Result<Tally> counts = tally(*pin({first.address(), second.address()}), first);
  ASSERT_EQ(counts.status(), ok());
  EXPECT_EQ(*counts, both_lineages);
  EXPECT_EQ(second.pin_count, 1);
}

TEST_F(FailoverTest, AScanResumesOnAReplicaThatNumbersTheSeriesDifferently) {
  Replica first(store_with(1));
  Replica second(store_with(1, true));
  EXPECT_EQ(must(tally(*pin({first.address(), second.address()}), first)), both_lineages);
  EXPECT_EQ(second.pin_count, 1);
}

// Workers keep names by `catalog_id`, so an equal one would put rows under the wrong names.
TEST_F(FailoverTest, TheNumbersDifferEvenAsOfBeforeTheBreak) {
  Replica first(store_with(1));
  Replica second(store_with(1, true));
  const Position before = old.last().position;
  EXPECT_NE(pin({first.address()}, before)->facts().catalog_id,
            pin({second.address()}, before)->facts().catalog_id);
  EXPECT_EQ(must(tally(*pin({first.address(), second.address()}, before), first)),
            (Tally{{{0, 1000 + 'a'}, kRowsPerSeries},
                   {{1, 1000 + 'b'}, kRowsPerSeries},
                   {{2, 1000 + 'c'}, kRowsPerSeries}}));
}

}  // namespace
}  // namespace weir::test_query

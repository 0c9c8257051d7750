#include "query/scan/changes_scan.h"

#include <gtest/gtest.h>

#include "query/test_replica.h"

namespace weir::test_query {
namespace {

TEST(HistoryOf, ABreakKeepsItsMarkWhenAFileComesThatBeginsBeforeIt) {
  Chain chain(1);
  chain.add_seals(1);
  test_store::World world;
  test_store::Node node(world, "a");
  node.offer(chain.sealed.back());
  world.scheduler.run_for(1s);
  const Position old_last = chain.last().position;
  chain.add_seals(2);
  const Position inside_the_last_seal = chain.live.back()->header().after.position;
  ASSERT_EQ(node.start_lineage({.old_last = old_last,
                                .lineage = chain.lineage(),
                                .new_after = inside_the_last_seal,
                                .hides_earlier_rows = true}),
            ok());
  const SnapshotPtr marked = node.store->snapshot();
  ASSERT_EQ(marked->position(), marked->breaks().at(0).position);

  node.offer(chain.sealed.back());
  world.scheduler.run_for(1s);
  const SnapshotPtr later = node.store->snapshot();
  ASSERT_GT(later->position(), marked->position());
  EXPECT_EQ(history_of(*must(later->as_of(marked->position()))), history_of(*marked));
  EXPECT_EQ(check_continues(*later, {marked->position(), history_of(*marked)}), ok());
  EXPECT_NE(check_continues(*later, {marked->position(), history_of(*marked) + 1}), ok());
}

}  // namespace
}  // namespace weir::test_query

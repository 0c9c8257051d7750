#include "store/lineage/history.h"
#include "store/test_node.h"
#include "store/write/merge_plan.h"

namespace weir::test_store {
namespace {

TEST(CompactionAfterABreak, PassesOverAFileThatBeginsBeforeItsEra) {
  World world;
  Node node(world, "a");
  node.stop();
  node.options.compact = false;
  ASSERT_EQ(node.try_start(), ok());
  Chain chain(1);
  chain.add_seals(28);
  node.offer(chain.sealed[0]);
  // The gap ends inside the ninth seal, which is the first of a run of eight.
  ASSERT_EQ(node.start_lineage({.old_last = node.store->position(),
                                .lineage = chain.lineage(),
                                .new_after = end_of(chain.live[16]),
                                .hides_earlier_rows = true}),
            ok());
  node.offer(part(chain.sealed, 8, 28));
  const std::vector<storage::Stored> run = storage::plan_compaction(
      node.office().history().newest().era(), node.options, {}, [](const auto&) { return true; });
  ASSERT_EQ(run.size(), 8);
  ASSERT_EQ(run.front().header().seals_before, 16);

  const Table before = node.table();
  const size_t files = node.span_files().size();
  node.stop();
  node.options.compact = true;
  ASSERT_EQ(node.try_start(), ok());
  world.scheduler.run_for(10s);
  EXPECT_EQ(node.span_files().size(), files - 7);
  EXPECT_EQ(node.table(), before);
}

}  // namespace
}  // namespace weir::test_store

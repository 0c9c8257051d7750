// A copy ran beside the old plant, and a gap in what it wrote meanwhile is given up.
#include "office/lineage/earlier_gap.h"
#include "store/lineage/test_conflicts.h"
#include "store/test_node.h"

namespace weir::office {
namespace {

using namespace test_store;

Tick write(int64_t time, uint64_t value) {
  return {.writes = {{"valve", time, ValueType::integer, value}}, .closes_seal = true};
}

enum class Kind : uint8_t { heard, unheard, admitted };

class GapInASeam : public testing::TestWithParam<Kind> {
 protected:
  void rule(const LineageBreak& facts) {
    add_break(source, {.facts = facts});
    ASSERT_EQ(node.start_lineage(source.breaks.back().facts), ok());
  }

  uint64_t value_at(int64_t time) const { return node.table().at({"valve", time}).bits; }

  test_store::World world;
  Node node{world, "a"};
  SourceRecord source;
};

TEST_P(GapInASeam, DoesNotEndIt) {
  Chain old(1);
  old.add(write(0, 1));
  const Position parted = old.last().position;
  Chain copy = old;
  copy.random.seed(7);
  for (const int64_t time : {1, 4}) old.add(write(time, 6));
  node.offer(old.sealed);
  for (const Tick& tick : {write(2, 1), write(3, 1), write(2, 2), write(1, 7)}) copy.add(tick);
  SeamBounds seam{copy.last().position, GetParam() != Kind::unheard};
  if (!seam.is_exact) seam.old_last_write = {.log_time = copy.last().log_time + 1ns};
  copy.add(write(4, 8));

  rule({.old_last = old.last().position,
        .lineage = old.lineage(),
        .new_after = parted,
        .shared_through = parted,
        .doubted_through = parted + 1,
        .log_time = copy.last().log_time,
        .seam = seam,
        .admitted = GetParam() == Kind::admitted ? std::optional(AdmittedRun{1}) : std::nullopt});
  node.offer(copy.sealed[1]);
  rule({.old_last = end_of(copy.sealed[1]),
        .lineage = old.lineage(),
        .new_after = end_of(copy.sealed[2]),
        .hides_earlier_rows = true});
  for (const SpanPtr& span : std::span(copy.sealed).subspan(3)) node.offer(span);

  EXPECT_EQ(value_at(1), 6);
  EXPECT_EQ(conflicts_of(node.store->snapshot()), Conflicts{"valve at 1: 6 over 7"});
  EXPECT_EQ(value_at(2), 2) << "its own correction holds";
  EXPECT_EQ(value_at(4), 8) << "what follows the seam wins";
}

INSTANTIATE_TEST_SUITE_P(Each, GapInASeam,
                         testing::Values(Kind::heard, Kind::unheard, Kind::admitted));

}  // namespace
}  // namespace weir::office

#include <gtest/gtest.h>

#include "query/test_pages.h"
#include "query/test_replica.h"

namespace weir::test_query {
namespace {

TEST(Corrections, RevisionsOrderThoseOfOneSampleWithinATickAndAcrossTicks) {
  Chain chain(1);
  chain.add({.writes = {whole("m", 5, 1), whole("m", 6, 7), whole("m", 5, 2), whole("m", 5, 2),
                        whole("m", 6, 8), whole("m", 5, 3), whole("n", 6, 0)}});
  chain.add({.writes = {whole("m", 5, 1), whole("n", 6, 9)}});
  CollectedPages pages;
  ASSERT_EQ(run_scan(*Holding(chain).snapshot(), {.series = {0, 1}}, CorrectionsScan{}, pages),
            ok());
  const auto& cells = pages.all.at(0).cells;
  using Numbers = std::vector<uint64_t>;
  EXPECT_EQ(cells[CorrectionsScan::old_value].bits, (Numbers{1, 2, 3, 7, 0}));
  EXPECT_EQ(cells[CorrectionsScan::new_value].bits, (Numbers{2, 3, 1, 8, 9}));
  EXPECT_EQ(cells[CorrectionsScan::revision].bits, (Numbers{1, 2, 3, 1, 1}));
}

}  // namespace
}  // namespace weir::test_query

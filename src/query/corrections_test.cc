#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "query/test_pages.h"
#include "query/test_replica.h"

namespace weir::test_query {
namespace {

// A span keeps the order of a tick's rows, but not the position of each one's request.
TEST(Corrections, KnownBugThoseOfOneTickShareAPosition) {
  Chain chain(1);
  chain.add({.writes = {whole("m", 5, 1), whole("m", 5, 2), whole("m", 5, 3)}});
  CollectedPages pages;
  ASSERT_EQ(run_scan(*Holding(chain).snapshot(), {.series = {0}}, CorrectionsScan{}, pages), ok());
  const Page& page = pages.all.at(0);
  ASSERT_EQ(page.size(), 2);
  EXPECT_EQ(page.cells[CorrectionsScan::new_value].bits[0], 2);
  EXPECT_EQ(page.cells[CorrectionsScan::old_value].bits[1], 2);
  const auto& positions = page.cells[CorrectionsScan::position].bits;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(positions[0], positions[1]), "positions");
}

}  // namespace
}  // namespace weir::test_query

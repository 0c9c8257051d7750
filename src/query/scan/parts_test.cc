#include "query/scan/parts.h"

#include <gtest/gtest.h>

namespace weir {
namespace {

TEST(Parts, TogetherTheyAreTheWholeSelectionInOrder) {
  for (const SeriesId count : {1, 40, 4095, 4096, 40'001}) {
    Selection whole{.from_ns = 3, .to_ns = 9};
    for (SeriesId id = 0; id < count; ++id) whole.series.push_back(2 * id);
    for (const size_t threads : {1, 4, 64}) {
      std::vector<SeriesId> joined;
      for (const Selection& part : plan_parts(whole, threads, false)) {
        EXPECT_FALSE(part.series.empty());
        EXPECT_EQ(std::pair(part.from_ns, part.to_ns), std::pair(whole.from_ns, whole.to_ns));
        joined.insert(joined.end(), part.series.begin(), part.series.end());
      }
      EXPECT_EQ(joined, whole.series);
    }
  }
}

TEST(Parts, TheLowestIdsAreSharedAmongAllThreadsUnlessSeriesCostAlike) {
  const Selection whole{.series = std::vector<SeriesId>(40'000)};
  const std::vector<Selection> parts = plan_parts(whole, 4, false);
  EXPECT_LT(parts.size(), 30);
  EXPECT_LT(parts[4].series.size(), 200);
  EXPECT_EQ(plan_parts(whole, 4, true).size(), 4);
}

}  // namespace
}  // namespace weir

#include "span/merge.h"

#include "span/test_spans.h"

namespace weir::test_spans {
namespace {

TEST(Merge, KeepsEveryRowOfAnyHistoryInOrder) {
  for (uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    const SeriesId series_count = std::array{1, 3, 40, 3000}[seed % 4];
    const size_t ticks = std::array{1, 7, 300}[seed % 3];
    const Chain chain = make_chain(seed, series_count, ticks, 40'000 / ticks);
    const SpanPtr sealed = must(merge_spans(chain.spans, sealing()));
    EXPECT_EQ(verify(*chain.spans[0]), ok());
    EXPECT_EQ(verify(*sealed), ok());
    EXPECT_TRUE(same_rows(must(read_all_rows(sealed)), stably_sorted(chain.rows)));
  }
}

TEST(Merge, GivesTheSameBytesByAnyRoute) {
  const Chain chain = make_chain(1, 200, 90, 1500);
  const std::span<const SpanPtr> live = chain.spans;
  const std::vector thirds = {must(merge_spans(live.first(30), sealing())),
                              must(merge_spans(live.subspan(30, 30), sealing())),
                              must(merge_spans(live.last(30), sealing()))};
  SpanContents whole = contents(0, 90, 200);
  whole.header.kind = SpanKind::sealed;

  const SharedBytes direct = must(must(encode_span(whole, chain.rows))->bytes());
  EXPECT_TRUE(*direct == *must(must(merge_spans(live, {}))->bytes()));
  EXPECT_TRUE(*direct == *must(must(merge_spans(thirds, {}))->bytes()));
}

}  // namespace
}  // namespace weir::test_spans

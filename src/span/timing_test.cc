#include "span/timing.h"

#include "base/hash.h"
#include "span/test_spans.h"

namespace weir::test_spans {
namespace {

SpanPtr sealed(const Chain& chain) { return must(merge_spans(chain.spans, sealing())); }

// With a reader that has seen no other block.
Rows read_alone(const SpanPtr& span, SeriesId series, bool positions) {
  SpanReader reader(span);
  reader.seek({.series = {&series, 1}});
  Rows kept;
  Rows rows;
  while (const BlockInfo* block = must(reader.next_block())) {
    EXPECT_EQ(reader.decode(*block, {.positions = positions, .series = {&series, 1}}, rows), ok());
    const auto [begin, end] = std::ranges::equal_range(rows.series, series);
    append_rows(kept, rows, begin - rows.series.begin(), end - rows.series.begin());
  }
  return kept;
}

void expect_each_series(const SpanPtr& span, const Rows& sorted) {
  for (SeriesId series = 0; series < span->header().series_after; ++series) {
    const auto [begin, end] = std::ranges::equal_range(sorted.series, series);
    Rows own;
    append_rows(own, sorted, begin - sorted.series.begin(), end - sorted.series.begin());
    EXPECT_TRUE(same_rows(read_alone(span, series, true), own)) << series;
    own.position.clear();
    EXPECT_TRUE(same_rows(read_alone(span, series, false), own)) << series;
  }
}

TEST(Timing, EveryFieldGetsItsOwnTimesAndPositionsBack) {
  std::mt19937_64 random(1);
  const auto one_of = [&](std::vector<uint64_t> values) {
    return values[random() % values.size()];
  };
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    SCOPED_TRACE(seed);
    const Chain chain = make_chain({.seed = seed,
                                    .series_count = 9,
                                    .ticks = one_of({1, 2, 7}),
                                    .lines_per_tick = one_of({1, 3, 40, 400, 2600}),
                                    .missing_percent = one_of({0, 1, 10, 40}),
                                    .jitter_ns = one_of({0, 3, 5000, 100'000}),
                                    .rewritten_percent = one_of({0, 0, 5, 50})});
    const SpanPtr span = sealed(chain);
    EXPECT_EQ(verify(*chain.spans[0]), ok());
    EXPECT_EQ(verify(*span), ok());
    expect_each_series(span, stably_sorted(chain.rows));
  }
}

// A time takes about 13 bits, and a value 4.
TEST(Timing, TheFieldsOfADevicePayOnceForTheirTimes) {
  for (const size_t lines_per_tick : {50, 1000, 7000}) {
    for (const uint64_t missing_percent : {0, 5}) {
      const SpanPtr span = sealed(make_chain({.series_count = lines_per_tick < 100 ? 80U : 8U,
                                              .lines_per_tick = lines_per_tick,
                                              .missing_percent = missing_percent,
                                              .jitter_ns = 8000}));
      EXPECT_LT(span->size_bytes(), span->header().row_count * 5 / 4) << lines_per_tick;
    }
  }
}

TEST(Timing, ADamagedLenderFailsItsBorrowersToo) {
  const SpanPtr span = sealed(make_chain({.lines_per_tick = 1000, .missing_percent = 0}));
  std::string bytes = *must(span->bytes());
  bytes[kSpanPrefixBytes + 100] ^= 1;
  SpanReader reader(must(Span::open(share(bytes))));
  Rows rows;
  for (SeriesId series = 0; series < 8; ++series) {
    EXPECT_EQ(absl::IsDataLoss(reader.decode(*must(reader.next_block()), {}, rows)), series < 4);
  }
}

TEST(Timing, AForgedSharingColumnGivesAnErrorOrAllRows) {
  std::mt19937_64 random(1);
  size_t refusals = 0;
  for (const size_t lines_per_tick : {5, 1000}) {
    const SpanPtr span = sealed(make_chain({.series_count = 4, .lines_per_tick = lines_per_tick}));
    SpanReader reader(span);
    BlockInfo last;
    while (const BlockInfo* block = must(reader.next_block())) last = *block;
    const std::string bytes = *must(span->bytes());
    codec::BlockParts parts;
    ASSERT_TRUE(parts.split(std::string_view(bytes).substr(last.offset, last.size)));
    ASSERT_FALSE(parts.sharing.empty());
    for (int round = 0; round < 1000; ++round) {
      std::string forged = bytes;
      forged[parts.sharing.data() - bytes.data() + random() % parts.sharing.size()] =
          static_cast<char>(random());
      last.checksum = checksum(std::string_view(forged).substr(last.offset, last.size));
      Rows rows;
      const Status status = SpanReader(must(Span::open(share(forged)))).decode(last, {}, rows);
      EXPECT_TRUE(status.ok() ? rows.size() == last.row_count : absl::IsDataLoss(status));
      refusals += status.ok() ? 0 : 1;
    }
  }
  EXPECT_GT(refusals, 1000);
}

}  // namespace
}  // namespace weir::test_spans

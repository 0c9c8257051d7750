#include "span/short_reads.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "span/rows.h"
#include "span/test_spans.h"

namespace weir {
namespace {

using test_spans::must;

// The rows of these series, as text.
std::vector<std::string> read(const SpanPtr& span, const std::vector<SeriesId>& series,
                              bool values) {
  std::vector<std::string> found;
  SpanReader reader(span);
  reader.seek({series});
  Rows rows;
  while (const BlockInfo* block = must(reader.next_block())) {
    EXPECT_EQ(reader.decode(*block, {.values = values, .positions = false, .series = series}, rows),
              ok());
    EXPECT_EQ(rows.type.size(), values ? rows.size() : 0);
    for (size_t row = 0; row < rows.size(); ++row) {
      if (!std::ranges::binary_search(series, rows.series[row])) continue;
      found.push_back(fmt::format("{} {} {}", rows.series[row], rows.time_ns[row],
                                  values ? value_text(rows, row) : ""));
    }
  }
  return found;
}

TEST(ShortReads, GiveWhatOthersDoWithACacheOfAnySize) {
  std::vector<SpanPtr> spans = test_spans::make_chain(1, 40, 12, 3000).spans;
  spans.push_back(must(merge_spans(spans, test_spans::sealing())));
  for (const size_t bytes_max : {size_t{0}, size_t{100} << 10, size_t{100} << 20}) {
    SeriesCache cache(bytes_max);
    std::mt19937 random(1);
    for (int turn = 0; turn < 600; ++turn) {
      const SpanPtr& span = spans[random() % spans.size()];
      std::set<SeriesId> chosen;
      for (size_t count = random() % 3 + 1; chosen.size() < count;) chosen.insert(random() % 40);
      const std::vector series(chosen.begin(), chosen.end());
      const bool values = random() % 4 != 0;
      const std::vector<std::string> expected = read(span, series, values);
      const ShortReads short_reads(cache);
      ASSERT_EQ(read(span, series, values), expected);
    }
  }
}

TEST(ShortReads, ASeriesOfASharedBlockIsDecodedOnce) {
  const SpanPtr span = test_spans::make_chain({.ticks = 1}).spans.front();
  SpanReader reader(span);
  const BlockInfo block = *must(reader.next_block());
  const std::vector<SeriesId> series{3};
  const Columns columns{.positions = false, .series = series};
  SeriesCache cache(1 << 20);
  Rows rows;
  int decoded = 0;
  for (int turn = 0; turn < 3; ++turn) {
    const auto decode = [&] {
      ++decoded;
      return reader.decode(block, columns, rows);
    };
    ASSERT_EQ(cache.decode(*span, block, columns, rows, decode), ok());
  }
  EXPECT_EQ(decoded, 1);
  EXPECT_GT(rows.size(), 0);
}

}  // namespace
}  // namespace weir

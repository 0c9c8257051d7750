#include "span/reader.h"

#include "span/test_spans.h"

namespace weir::test_spans {
namespace {

class CountingFile : public File {
 public:
  explicit CountingFile(SharedBytes bytes) : bytes_(std::move(bytes)) {}

  Status read_into(uint64_t offset, char* out, size_t size) const override {
    read_bytes += bytes_->copy(out, size, offset);
    return ok();
  }
  Status write(uint64_t /*offset*/, std::string_view /*bytes*/) override {
    return refused("read-only");
  }
  Status truncate(uint64_t /*size*/) override { return refused("read-only"); }
  Status sync() override { return ok(); }
  Result<uint64_t> size() const override { return bytes_->size(); }

  mutable size_t read_bytes = 0;

 private:
  SharedBytes bytes_;
};

std::vector<BlockInfo> blocks_of(SpanReader& reader) {
  std::vector<BlockInfo> blocks;
  while (const BlockInfo* block = must(reader.next_block())) blocks.push_back(*block);
  return blocks;
}

// Without positions.
Rows only(const Rows& rows, std::span<const SeriesId> wanted) {
  Rows kept;
  for (size_t i = 0; i < rows.size(); ++i) {
    if (std::ranges::binary_search(wanted, rows.series[i])) append_rows(kept, rows, i, i + 1);
  }
  kept.position.clear();
  return kept;
}

TEST(Reader, DecodesOnlyTheWantedSeriesOfASealedBlock) {
  constexpr SeriesId kSeries = 200;
  std::mt19937_64 random(1);
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    const Chain chain = make_chain(seed, kSeries, 5, seed * 200);
    for (const SpanPtr& span : {chain.spans[0], must(merge_spans(chain.spans, sealing()))}) {
      std::vector<SeriesId> wanted;
      for (SeriesId id = random() % 9; id < kSeries; id += 1 + random() % (seed * seed)) {
        wanted.push_back(id);
      }
      SpanReader reader(span);
      Rows all;
      Rows some;
      while (const BlockInfo* block = must(reader.next_block())) {
        ASSERT_EQ(reader.decode(*block, {}, all), ok());
        ASSERT_EQ(reader.decode(*block, {.positions = false, .series = wanted}, some), ok());
        if (span->header().kind == SpanKind::live) some = only(some, wanted);
        EXPECT_TRUE(same_rows(some, only(all, wanted)));
        ASSERT_EQ(reader.decode(*block, {.series = wanted}, some), ok());
        EXPECT_TRUE(some.size() == 0 ? only(all, wanted).size() == 0 : same_rows(some, all));
      }
    }
  }
}

TEST(Reader, AFieldHasItsTimesThoughTheFieldThatStoresThemIsSkipped) {
  Rows rows;
  for (SeriesId id = 0; id < 9; ++id) {
    for (int64_t i = 0; i <= id / 3 * 2; ++i) {
      append_row(rows, id, i * i + id / 3, ValueType::integer, id + i, Position{3});
    }
  }
  SpanContents sealed = contents(0, 1, 9);
  sealed.header.kind = SpanKind::sealed;
  SpanReader reader(must(encode_span(sealed, rows)));
  const BlockInfo block = *must(reader.next_block());
  for (const auto& wanted : std::vector<std::vector<SeriesId>>{{2}, {4, 5, 8}, {1, 6, 8}, {9}}) {
    Rows some;
    ASSERT_EQ(reader.decode(block, {.positions = false, .series = wanted}, some), ok());
    EXPECT_TRUE(same_rows(some, only(rows, wanted)));
  }
}

TEST(SpanReader, OneSeriesOverARangeTouchesOnePageAndOneBlock) {
  Rows rows;
  std::mt19937_64 random(1);
  for (SeriesId series = 0; series < 150; ++series) {
    for (int64_t time_ns = 0; time_ns < 4000; ++time_ns) {
      append_row(rows, series, time_ns, ValueType::integer, random() % 1000, Position{3});
    }
  }
  const auto file =
      std::make_shared<CountingFile>(must(must(encode_span(contents(0, 1, 150), rows))->bytes()));
  SpanReader reader(must(Span::open(file)));
  const SeriesId wanted = 100;
  reader.seek({.series = {&wanted, 1}, .from_ns = 3000, .to_ns = 3001});
  const std::vector<BlockInfo> blocks = blocks_of(reader);
  ASSERT_EQ(blocks.size(), 1);
  ASSERT_EQ(reader.decode(blocks[0], {}, rows), ok());
  EXPECT_EQ(rows.series, std::vector<SeriesId>(4000 - 2048, wanted));
  EXPECT_LT(file->read_bytes, 12'000);
  EXPECT_GT(must(file->size()), 700'000);
}

TEST(SpanReader, AFilterNeverMissesARow) {
  const SpanPtr span = must(merge_spans(make_chain(5, 60, 40, 6000).spans, {}));
  const Rows all = must(read_all_rows(span));
  SpanReader reader(span);
  std::mt19937_64 random(5);
  for (int round = 0; round < 40; ++round) {
    const size_t row = random() % all.size();
    const std::array series = {all.series[row] / 2, all.series[row]};
    const BlockFilter filter{series, all.time_ns[row], all.time_ns[row]};
    const auto count_in = [&](const Rows& rows) {
      size_t count = 0;
      for (size_t i = 0; i < rows.size(); ++i) {
        count +=
            rows.time_ns[i] == filter.from_ns && std::ranges::binary_search(series, rows.series[i])
                ? 1
                : 0;
      }
      return count;
    };
    reader.seek(filter);
    size_t found = 0;
    Rows rows;
    for (const BlockInfo& block : blocks_of(reader)) {
      ASSERT_EQ(reader.decode(block, {.values = false, .positions = false}, rows), ok());
      found += count_in(rows);
    }
    EXPECT_EQ(found, count_in(all));
  }
}

TEST(SpanReader, EachColumnDecodesWithoutTheOthers) {
  SpanReader reader(must(merge_spans(make_chain(6, 30, 9, 500).spans, {})));
  const BlockInfo block = blocks_of(reader).at(0);
  Rows all;
  Rows some;
  ASSERT_EQ(reader.decode(block, {}, all), ok());
  ASSERT_EQ(reader.decode(block, {.times = false, .values = false}, some), ok());
  EXPECT_EQ(some.position, all.position);
  EXPECT_TRUE(some.time_ns.empty() && some.bits.empty() && some.type.empty());
  ASSERT_EQ(reader.decode(block, {.times = false, .positions = false}, some), ok());
  EXPECT_EQ(some.bits, all.bits);
  EXPECT_TRUE(some.position.empty());
}

TEST(SpanReader, SummariesDescribeLongSeriesAndAdmitRewrites) {
  Rows rows;
  for (int64_t i = 0; i < 2048; ++i) {
    append_row(rows, 0, i, ValueType::integer, i - 1000, Position{3});
    append_row(rows, 1, i, ValueType::float64, bits_of(i == 7 ? NAN : 1), Position{3});
    append_row(rows, 2, i / 2, ValueType::boolean, 1, Position{3});
  }
  append_row(rows, 0, 2047, ValueType::integer, 0, Position{3});
  SpanReader reader(must(encode_span(contents(0, 1, 3), rows)));
  const std::vector<BlockInfo> blocks = blocks_of(reader);
  ASSERT_EQ(blocks.size(), 4);
  const auto minus_1000 = static_cast<uint64_t>(-1000);
  EXPECT_EQ(blocks[0].summary,
            (BlockSummary{true, ValueType::integer, minus_1000, 1047, minus_1000, 1047, 48'128}));
  EXPECT_TRUE(blocks[0].continues_time);
  EXPECT_FALSE(blocks[1].continues_time);
  EXPECT_FALSE(blocks[2].has_summary);
  EXPECT_TRUE(blocks[3].has_summary);
  EXPECT_FALSE(blocks[3].summary.times_rise);
}

}  // namespace
}  // namespace weir::test_spans

#include "span/span.h"

#include "base/hash.h"
#include "base/test_golden.h"
#include "span/ahead.h"
#include "span/copy_check.h"
#include "span/layout.h"
#include "span/test_spans.h"

namespace weir::test_spans {
namespace {

Status open_and_verify(std::string bytes) {
  WEIR_ASSIGN(const SpanPtr span, Span::open(share(std::move(bytes))));
  return verify(*span);
}

// Has every section, and either way of storing values.
SpanPtr small_span(SpanKind kind) {
  SpanContents span = contents(0, 3, 26);
  span.header.kind = kind;
  span.notes = {
      {{Position{1}, 7}}, {{Position{6}, {1, 2}, -5, 5}}, {{Position{6}, 9, "ann", "delete", "x"}}};
  History history(1, 26);
  Rows rows;
  for (uint64_t tick = 1; tick <= 3; ++tick) append_rows(rows, history.tick(tick, 60), 0, 60);
  return must(encode_span(span, rows));
}

TEST(Span, NoticesEveryDamagedByteAndEveryTruncation) {
  const std::string bytes = *must(small_span(SpanKind::sealed)->bytes());
  ASSERT_EQ(open_and_verify(bytes), ok());
  for (size_t i = 0; i < bytes.size(); ++i) {
    std::string damaged = bytes;
    damaged[i] = static_cast<char>(damaged[i] ^ (1 << i % 8));
    EXPECT_TRUE(absl::IsDataLoss(open_and_verify(damaged))) << i;
    EXPECT_TRUE(absl::IsDataLoss(open_and_verify(bytes.substr(0, i)))) << i;
  }
}

// Lays the changed parts of a span of one block out again, with checksums that hold.
std::string with_checksums_mended(const SpanPtr& original, const std::string& changed) {
  SpanLayout layout = original->layout();
  std::string bytes = codec::span_prefix();
  const auto append = [&](std::string_view part) {
    bytes += part;
    return Extent{bytes.size() - part.size(), part.size(), checksum(part)};
  };
  const auto part_at = [&](Extent extent) { return changed.substr(extent.offset, extent.size); };
  Extent& page = layout.pages.at(0).extent;
  std::vector<BlockInfo> blocks = must(codec::read_page(*original, layout.pages[0]));
  const uint64_t old_checksum = blocks.at(0).checksum;
  blocks[0].checksum = append(part_at(codec::extent_of(blocks[0]))).checksum;
  page = append(blocks[0].checksum == old_checksum ? part_at(page) : codec::encode_page(blocks));
  for (Extent* extent : {&layout.ticks, &layout.boundaries, &layout.notes, &layout.names}) {
    *extent = append(part_at(*extent));
  }
  return bytes + codec::encode_trailer(layout);
}

TEST(Span, ForgedBytesWithGoodChecksumsGiveAnErrorOrTheTrueRows) {
  std::mt19937_64 random(1);
  size_t past_the_checksums = 0;
  for (const SpanKind kind : {SpanKind::live, SpanKind::sealed}) {
    const SpanPtr original = small_span(kind);
    const Rows truth = must(read_all_rows(original));
    for (int round = 0; round < 4000; ++round) {
      std::string bytes = *must(original->bytes());
      const size_t offset = 8 + random() % (bytes.size() - 8);
      bytes[offset] = static_cast<char>(random());
      const std::vector spans = {must(Span::open(share(with_checksums_mended(original, bytes))))};
      const Status verified = verify(*spans[0]);
      const Result<SpanPtr> merged = merge_spans(spans, sealing());
      past_the_checksums += verify_bytes(*spans[0]).ok() && !verified.ok() ? 1 : 0;
      if (verified.ok()) {
        ASSERT_TRUE(same_rows(must(read_all_rows(spans[0])), truth));
      }
      if (merged.ok()) {
        ASSERT_TRUE(same_rows(must(read_all_rows(*merged)), truth));
      }
    }
  }
  EXPECT_GT(past_the_checksums, 3000);
}

TEST(Span, ALaterVersionIsTooNewRatherThanDamaged) {
  std::string bytes = "WSPN";
  ByteWriter out(bytes);
  out.fixed<uint32_t>(kSpanVersion + 1);
  const uint64_t sum = codec::trailer_checksum(bytes, "new");
  out.raw("new");
  out.fixed<uint32_t>(3);
  out.fixed(sum);
  EXPECT_TRUE(absl::IsUnimplemented(open_and_verify(bytes)));
}

SpanPtr golden_span(const std::string& name) {
  const SpanPtr span =
      must(Span::open(must(posix_file_system().open(golden_path(name), OpenMode::read))));
  EXPECT_EQ(verify(*span), ok());
  return span;
}

TEST(Span, TheDocumentedExampleOpens) {
  Rows rows;
  append_row(rows, 0, 1000, ValueType::float64, bits_of(230.1), Position{3});
  append_row(rows, 0, 3000, ValueType::float64, bits_of(230.4), Position{3});
  for (const uint32_t version : {1, 2}) {
    const SpanPtr span = golden_span(fmt::format("span-{}-example.bin", version));
    EXPECT_EQ(span->version(), version);
    EXPECT_TRUE(same_rows(must(read_all_rows(span)), rows));
    const std::vector<NamedSeries> names = {{0, {"", "m", "v"}}};
    const SpanContents own{.header = span->header(), .names = names};
    EXPECT_EQ(check_encoding(*span, must(proofread(*span)), own, rows), ok());
  }
}

// Verification proves the rows against the checksum that their writer computed.
TEST(Span, LiveAndSealedSpansOfVersion1Open) {
  EXPECT_EQ(golden_span("span-1-live.bin")->header().row_count, 180);
  const SpanPtr sealed = golden_span("span-1-sealed.bin");
  EXPECT_EQ(sealed->header().row_count, 3000);
  EXPECT_EQ(must(sealed->inner_boundaries()), contents(0, 30, 26).inner_boundaries);
  EXPECT_EQ(must(golden_span("span-1-live.bin")->notes()),
            must(small_span(SpanKind::live)->notes()));
}

TEST(Span, EveryDamagedByteOfVersion1IsNoticed) {
  const std::string bytes = golden("span-1-live.bin");
  for (size_t i = 0; i < bytes.size(); ++i) {
    std::string damaged = bytes;
    damaged[i] = static_cast<char>(damaged[i] ^ 3);  // also turns version 1 into 2
    EXPECT_TRUE(absl::IsDataLoss(open_and_verify(damaged))) << i;
  }
}

TEST(Span, Version1MergesWithTheCurrentOneAndPassesAsItsCopy) {
  const auto knows = [](const NamedSeries& series) { return series.name == name_of(series.id); };
  const SpanPtr old = golden_span("span-1-sealed.bin");
  const std::vector rewritten = {must(merge_spans({&old, 1}, sealing()))};
  EXPECT_EQ(rewritten[0]->version(), kSpanVersion);
  EXPECT_EQ(check_seal(*old, rewritten, knows), ok());

  Rows rows = must(read_all_rows(old));
  const Rows later = History(2, 26).tick(31, 200);
  append_rows(rows, later, 0, later.size());
  const std::vector parts = {old, must(encode_span(contents(30, 31, 26), later))};
  const SpanPtr merged = must(merge_spans(parts, sealing()));
  EXPECT_EQ(check_seal(*merged, parts, knows), ok());
  EXPECT_TRUE(same_rows(must(read_all_rows(merged)), stably_sorted(rows)));
}

// Between them they borrow clocks and ticks, share clocks within a block, and hold grades, damped
// predictions and residuals in pieces.
TEST(Span, LiveAndSealedSpansOfVersion2Open) {
  const Chain live = make_chain({.ticks = 1});
  EXPECT_TRUE(
      same_rows(must(read_all_rows(golden_span("span-2-live.bin"))), stably_sorted(live.rows)));
  EXPECT_EQ(golden_span("span-2-sealed.bin")->header().row_count, 15851);
}

// It holds Huffman codes, and the times of two forecasts that a retention rule has taken out.
TEST(Span, AThinnedSpanOfVersion2Opens) {
  const SpanPtr span = golden_span("span-2-thinned.bin");
  EXPECT_EQ(span->header().row_count, 3614);
  std::vector<StampedAhead> erased;
  ASSERT_EQ(add_erased_ahead(erased, *span), ok());
  const std::vector<StampedAhead> forecasts = {
      {0, 4'000'000'000'000'000'000, 4'000'000'000'000'000'005}};
  EXPECT_EQ(erased, forecasts);
}

}  // namespace
}  // namespace weir::test_spans

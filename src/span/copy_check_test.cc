#include "span/copy_check.h"

#include "span/test_spans.h"

namespace weir::test_spans {
namespace {

bool knows(const NamedSeries& named) { return named.name == name_of(named.id); }

Status check_copy_of(const Rows& copied, const Rows& own) {
  const SpanPtr copy = must(encode_span(contents(0, 1, 50), copied));
  return check_encoding(*copy, must(proofread(*copy)), contents(0, 1, 50), own);
}

Rows writes_at_one_time(std::initializer_list<uint64_t> values) {
  Rows rows;
  for (const uint64_t value : values) append_row(rows, 4, 9, ValueType::integer, value, {3});
  return rows;
}

TEST(CopyCheck, PassesAnyTickAndNoChangeToOneOfItsRows) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    const Rows own = History(seed, 50).tick(1, 1 + seed * 20);
    EXPECT_EQ(check_copy_of(own, own), ok());

    Rows changed = own;
    const size_t row = seed * 7 % own.size();
    if (seed % 4 == 0) {
      changed.series[row] ^= 1;
    } else if (seed % 4 == 1) {
      changed.time_ns[row] ^= 1;
    } else if (seed % 4 == 2) {
      append_rows(changed, own, row, row + 1);
    } else if (own.type[row] == ValueType::string) {
      changed.texts[own.bits[row]] += "!";
    } else {
      changed.bits[row] ^= 1;
    }
    EXPECT_TRUE(absl::IsFailedPrecondition(check_copy_of(changed, own)));
  }
}

TEST(CopyCheck, RewritesMustAllBeThereAndInOrder) {
  const Rows own = writes_at_one_time({1, 2, 2});
  EXPECT_EQ(check_copy_of(own, own), ok());
  EXPECT_NE(check_copy_of(writes_at_one_time({2, 2, 1}), own), ok());
  EXPECT_NE(check_copy_of(writes_at_one_time({1, 2}), own), ok());
  EXPECT_NE(check_copy_of(writes_at_one_time({2}), own), ok());
}

TEST(CopyCheck, AMakerCannotHideARewrite) {
  const SpanContents tick = contents(0, 1, 50);
  const SpanPtr copy = must(encode_span(tick, writes_at_one_time({1, 2})));
  EXPECT_NE(check_encoding(*copy, {}, tick, writes_at_one_time({2, 1})), ok());
}

TEST(CopyCheck, FindsAnyByteThatChangedAfterTheProofreading) {
  const SpanContents tick = contents(0, 1, 50);
  const Rows rows = History(1, 50).tick(1, 100);
  const SpanPtr right = must(encode_span(tick, rows));
  const Rewrites rewrites = must(proofread(*right));
  for (size_t at = 0; at < right->size_bytes(); ++at) {
    std::string bytes = *must(right->bytes());
    bytes[at] ^= 1;
    const Result<SpanPtr> copy = Span::open(share(std::move(bytes)));
    EXPECT_FALSE(copy.ok() && check_encoding(**copy, rewrites, tick, rows).ok()) << at;
  }
}

TEST(CopyCheck, ComparesAllThatIsNotARow) {
  const SpanContents own = contents(0, 1, 3);
  const auto check_changed = [&](const std::function<void(SpanContents&)>& change) {
    SpanContents changed = own;
    change(changed);
    return check_encoding(*must(encode_span(changed, {})), {}, own, {}).code();
  };
  constexpr auto kRefused = absl::StatusCode::kFailedPrecondition;
  EXPECT_EQ(check_changed([](auto& copy) { copy.names[1].name.field = "other"; }), kRefused);
  EXPECT_EQ(check_changed([](auto& copy) { copy.header.seals_after = 1; }), kRefused);
  EXPECT_EQ(check_changed([](auto& copy) { copy.notes.deletions = {{{3}, {1}, 0, 9}}; }), kRefused);
  EXPECT_EQ(check_changed([](auto& copy) { ++copy.header.last.hash; }),
            absl::StatusCode::kInvalidArgument);
}

TEST(CopyCheck, ASealMustHoldItsPartsAndNameThemRightly) {
  const Chain chain = make_chain(1, 40, 30, 300);
  const auto parts = std::span(chain.spans).last(20);
  EXPECT_EQ(check_seal(*must(merge_spans(parts, sealing())), parts, knows), ok());
  EXPECT_NE(check_seal(*must(merge_spans(parts.first(19), sealing())), parts, knows), ok());

  const Chain other = make_chain(2, 40, 30, 300);
  EXPECT_NE(
      check_seal(*must(merge_spans(std::span(other.spans).last(20), sealing())), parts, knows),
      ok());
  const MergeOptions misnaming{
      .name_of = [](SeriesId id) -> Result<SeriesName> { return name_of(id + 1); }};
  EXPECT_NE(check_seal(*must(merge_spans(parts, misnaming)), parts, knows), ok());
}

}  // namespace
}  // namespace weir::test_spans

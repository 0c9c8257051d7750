#include "span/merge.h"

#include <set>

#include "fake/disk.h"
#include "span/layout.h"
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

// Blocks that gain no row keep their coded values. Late rows and rewrites fall inside the others,
// and on their first and last times.
TEST(Merge, LongSeriesKeepEveryRowWhetherOrNotTheirBlocksAreReused) {
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    std::vector<SpanPtr> inputs;
    Rows all;
    int64_t time_ns = 0;
    for (uint64_t tick = 1; tick <= 4; ++tick) {
      Rows rows;
      const auto add_line = [&](int64_t line_ns) {
        for (SeriesId id = 0; id < 2; ++id) {
          append_row(rows, id, line_ns, ValueType::integer, random() % 4096,
                     boundary(tick).position);
        }
      };
      const std::array<int64_t, 4> late_ns = {0, time_ns, time_ns / 2, -1};
      while (random() % 2 == 0) add_line(late_ns[random() % late_ns.size()]);
      for (size_t count = std::array{9, 4500, 8192, 13'000}[random() % 4]; count > 0; --count) {
        add_line(time_ns += static_cast<int64_t>(random() % (seed % 2 == 0 ? 3 : 3000)));
      }
      SpanContents sealed = contents(tick - 1, tick, 2);
      sealed.header.kind = SpanKind::sealed;
      sealed.names = contents(0, 1, 2).names;
      inputs.push_back(must(encode_span(sealed, rows)));
      append_rows(all, rows, 0, rows.size());
    }
    for (const bool copies_blocks : {false, true}) {
      const SpanPtr merged = must(merge_spans(inputs, {.copies_blocks = copies_blocks}));
      EXPECT_EQ(verify(*merged), ok());
      EXPECT_TRUE(same_rows(must(read_all_rows(merged)), stably_sorted(all)));
    }
  }
}

// Fields of one device borrow each other's clocks, and lie between slow series and texts.
std::vector<SpanPtr> seals_of_a_backlog(std::mt19937_64& random, Rows& all) {
  constexpr uint64_t kSeals = 20;
  constexpr int64_t kSealNs = 100'000'000'000;
  constexpr SeriesId kSeries = 8;
  const int64_t jitter_ns = random() % 2 == 0 ? 1 : 1000;
  std::vector<SpanPtr> seals;
  for (uint64_t seal = 0; seal < kSeals; ++seal) {
    Rows rows;
    const int64_t count = std::array{5, 2048, 2500, 3000, 9000}[random() % 5];
    for (int64_t line = 0; line < count; ++line) {
      const int64_t time_ns = static_cast<int64_t>(seal) * kSealNs + line * (kSealNs / count) +
                              static_cast<int64_t>(random() % jitter_ns);
      const Position position = boundary(4 * seal + 1 + 4 * line / count).position;
      for (const SeriesId id : {1, 2, 3, 6}) {
        if (id == 3 && random() % 50 == 0) continue;
        append_row(rows, id, time_ns, ValueType::integer, random() % 65536, position);
      }
      if (line % 500 == 0) append_row(rows, 0, time_ns, ValueType::integer, line, position);
      if (line % 700 == 0) append_text_row(rows, 4, time_ns, fmt::to_string(line), position);
      append_text_row(rows, 7, time_ns, fmt::to_string(random() % 5000), position);
    }
    if (random() % 3 == 0 && all.size() > 0) {
      const size_t row = random() % 2 == 0 ? all.size() - 2 : random() % all.size();
      append_row(rows, all.series[row], all.time_ns[row], ValueType::integer, 1,
                 boundary(4 * seal + 4).position);
    }
    SpanContents sealed = contents(4 * seal, 4 * seal + 4, kSeries);
    sealed.header.kind = SpanKind::sealed;
    sealed.header.seals_before = seal;
    sealed.header.seals_after = seal + 1;
    sealed.names = contents(0, 1, kSeries).names;
    seals.push_back(must(encode_span(sealed, rows)));
    append_rows(all, rows, 0, rows.size());
  }
  return seals;
}

size_t blocks_with_values_of(const SpanPtr& merged, std::span<const SpanPtr> inputs) {
  const auto for_each_block = [](const SpanPtr& span, const auto& visit) {
    SpanReader reader(span);
    while (const BlockInfo* block = must(reader.next_block())) {
      visit(std::tuple(block->first_series, block->min_time_ns, block->row_count));
    }
  };
  std::set<std::tuple<SeriesId, int64_t, uint32_t>> given;
  for (const SpanPtr& input : inputs) for_each_block(input, [&](auto one) { given.insert(one); });
  size_t count = 0;
  for_each_block(merged, [&](auto one) { count += given.count(one); });
  return count;
}

TEST(Merge, ABacklogsBlocksAreCopiedAndKeepEveryRowAndPosition) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    Rows all;
    const std::vector<SpanPtr> seals = seals_of_a_backlog(random, all);
    const SpanPtr merged = must(merge_spans(seals, {.copies_blocks = true}));
    EXPECT_EQ(verify(*merged), ok());
    EXPECT_TRUE(same_rows(must(read_all_rows(merged)), stably_sorted(all)));
    EXPECT_GT(blocks_with_values_of(merged, seals), 30);

    const auto is_even = [](SeriesId id) { return id % 2 == 0; };
    const SpanPtr thinned = must(merge_spans(seals, {.expired = is_even, .copies_blocks = true}));
    EXPECT_EQ(verify(*thinned), ok());
    EXPECT_TRUE(same_rows(must(read_all_rows(thinned)),
                          must(read_all_rows(must(merge_spans(seals, {.expired = is_even}))))));
  }
}

TEST(Merge, ABlockThatLosesOneRowAndGainsAnotherIsCodedAgain) {
  std::mt19937_64 random(1);
  Rows rows;
  for (int64_t i = 0; i < 5000; ++i) {
    append_row(rows, 0, 2 * i, ValueType::integer, random() % 4096, Position{3});
  }
  SpanContents sealed = contents(0, 1, 1);
  sealed.header.kind = SpanKind::sealed;
  Rows late;
  append_row(late, 0, 9, ValueType::integer, 7, Position{6});
  const std::vector inputs = {must(encode_span(sealed, rows)),
                              must(encode_span(contents(1, 2, 1), late))};
  const auto at_time_4000 = [](const Rows& some) -> Result<std::vector<size_t>> {
    const size_t row = std::ranges::find(some.time_ns, 4000) - some.time_ns.begin();
    return row < some.size() ? std::vector{row} : std::vector<size_t>();
  };
  EXPECT_EQ(verify(*must(merge_spans(inputs, {.left_out = at_time_4000, .copies_blocks = true}))),
            ok());
}

TEST(Merge, JoinsNotesAndBoundariesAndNamesWhatItUses) {
  SpanContents first = contents(4, 5, 9);
  first.notes.epochs = {{Position{13}, 77}};
  SpanContents second = contents(5, 7, 9);
  second.header.series_after = 10;
  second.header.seals_after = 1;
  second.names = {{9, {"", "new", "v"}}};
  second.notes.deletions = {{Position{18}, {1, 2, 9}, 0, 9}};
  Rows rows;
  append_row(rows, 2, 0, ValueType::integer, 1, Position{15});
  const std::vector inputs = {must(encode_span(first, rows)), must(encode_span(second, {}))};

  fake::Scheduler scheduler(1);
  fake::Disk disk(scheduler);
  ASSERT_EQ(disk.make_folder("/d"), ok());
  const auto file = must(disk.open("/d/span", OpenMode::replace));
  const SpanHeader header = must(merge_spans(inputs, sealing(), *file));
  const SpanPtr sealed = must(Span::open(file));
  EXPECT_EQ(sealed->header(), header);
  EXPECT_TRUE(header.closes_seal());
  EXPECT_EQ(must(sealed->inner_boundaries()), (std::vector{boundary(5), boundary(6)}));
  EXPECT_EQ(must(sealed->notes()), (SpanNotes{first.notes.epochs, second.notes.deletions}));
  EXPECT_EQ(must(sealed->names()),
            (std::vector<NamedSeries>{{1, name_of(1)}, {2, name_of(2)}, second.names[0]}));
  EXPECT_EQ(must(must(merge_spans(inputs, {.kind = SpanKind::live}))->names()), second.names);
}

TEST(Merge, CarriesMoreLongStringsThanABlockHolds) {
  std::vector<SpanPtr> inputs;
  Rows all;
  for (uint64_t tick = 1; tick <= 2; ++tick) {
    Rows rows;
    for (int i = 0; i < 90; ++i) {
      append_text_row(rows, i % 2, i / 20, fmt::format("{:65000}{}", i, tick),
                      boundary(tick).position);
    }
    inputs.push_back(must(encode_span(contents(tick - 1, tick, 2), rows)));
    append_rows(all, rows, 0, rows.size());
  }
  const SpanPtr merged = must(merge_spans(inputs, {}));
  EXPECT_EQ(verify(*merged), ok());
  EXPECT_TRUE(same_rows(must(read_all_rows(merged)), stably_sorted(all)));
}

TEST(Merge, ExpiredSeriesGoButTheRowChecksumStays) {
  const Chain chain = make_chain(2, 20, 30, 4000);
  const SpanPtr whole = must(merge_spans(chain.spans, {}));
  const std::vector thinned = {
      must(merge_spans(chain.spans, {.expired = [](SeriesId id) { return id % 2 == 0; }}))};
  const SpanPtr again =
      must(merge_spans(thinned, {.expired = [](SeriesId id) { return id == 1; }}));
  Rows kept;
  for (size_t i = 0; i < chain.rows.size(); ++i) {
    if (chain.rows.series[i] % 2 == 1 && chain.rows.series[i] != 1)
      append_rows(kept, chain.rows, i, i + 1);
  }
  EXPECT_EQ(verify(*again), ok());
  EXPECT_EQ(again->header().row_checksum, whole->header().row_checksum);
  EXPECT_TRUE(same_rows(must(read_all_rows(again)), stably_sorted(kept)));
}

TEST(Merge, RefusesAGapRowsThatFailTheirChecksumAndStopsWhenCancelled) {
  const Chain chain = make_chain(3, 5, 3, 100);
  EXPECT_TRUE(absl::IsInvalidArgument(
      merge_spans(std::vector{chain.spans[0], chain.spans[2]}, {}).status()));

  SpanLayout layout = chain.spans[0]->layout();
  ++layout.header.row_checksum;
  const std::string body = must(chain.spans[0]->read(0, layout.names.offset + layout.names.size));
  const std::vector wrong = {must(Span::open(share(body + codec::encode_trailer(layout))))};
  EXPECT_TRUE(absl::IsDataLoss(merge_spans(wrong, {}).status()));

  const std::atomic<bool> cancelled = true;
  EXPECT_TRUE(absl::IsUnavailable(merge_spans(chain.spans, {.cancelled = &cancelled}).status()));
}

}  // namespace
}  // namespace weir::test_spans

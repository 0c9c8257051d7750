#include "span/chapters.h"

#include "base/hash.h"
#include "fake/disk.h"
#include "span/test_spans.h"

namespace weir::test_spans {
namespace {

constexpr SeriesId kSeries = 17'000;

SpanPtr span_of_many_pages() {
  SpanContents contents{.header = {.source = "s01",
                                   .lineage = 1,
                                   .kind = SpanKind::sealed,
                                   .last = {Position{1}},
                                   .seals_after = 1,
                                   .series_after = kSeries}};
  Rows rows;
  for (SeriesId id = 0; id < kSeries; ++id) {
    contents.names.push_back({id, {"", fmt::format("m{}", id), "v"}});
  }
  append_row(rows, 0, 5, ValueType::integer, 1, Position{1});
  const SpanPtr plain = must(encode_span(contents, rows));

  // Each further page lists that one block again, under another series and time.
  SpanLayout layout = plain->layout();
  BlockInfo block = must(codec::read_page(*plain, layout.pages.front())).front();
  std::string bytes = *must(plain->bytes());
  for (SeriesId id = 50; id < kSeries; id += 50) {
    block.first_series = block.last_series = id;
    block.min_time_ns = block.max_time_ns = id;
    const std::string page = codec::encode_page({block});
    layout.pages.push_back({id, id, id, id, {bytes.size(), page.size(), checksum(page)}});
    bytes += page;
  }
  return must(Span::open(share(bytes + codec::encode_trailer(layout))));
}

Result<std::vector<BlockInfo>> blocks_of(const SpanPtr& span, const BlockFilter& filter) {
  SpanReader reader(span);
  reader.seek(filter);
  for (std::vector<BlockInfo> blocks;;) {
    WEIR_ASSIGN(const BlockInfo* block, reader.next_block());
    if (block == nullptr) return blocks;
    blocks.push_back(*block);
  }
}

class Chapters : public testing::Test {
 protected:
  Chapters() { EXPECT_EQ(file->write(0, *must(in_memory->bytes())), ok()); }

  fake::Scheduler scheduler{1};
  fake::Disk disk{scheduler};
  Status made = disk.make_folder("data");
  SpanPtr in_memory = span_of_many_pages();
  std::shared_ptr<File> file = must(disk.open("data/span", OpenMode::replace));
};

TEST_F(Chapters, AFileFindsTheSameBlocksWithoutItsPagesInMemory) {
  const SpanPtr span = Span::open(file, must(Span::open(file))->outline());
  EXPECT_TRUE(span->layout().pages.empty());
  EXPECT_EQ(span->outline().chapters.size(), 3);
  EXPECT_EQ(must(codec::read_whole_layout(*span)).pages, in_memory->layout().pages);
  EXPECT_EQ(must(blocks_of(span, {})).size(), kSeries / 50);
  std::mt19937 random(1);
  for (int round = 0; round < 200; ++round) {
    std::set<SeriesId> chosen;
    for (size_t count = random() % 20; count > 0; --count) chosen.insert(random() % 700 * 25);
    const std::vector<SeriesId> series(chosen.begin(), chosen.end());
    const auto from_ns = static_cast<int64_t>(random() % kSeries);
    const BlockFilter filter{series, from_ns, from_ns + 9000};
    EXPECT_EQ(must(blocks_of(span, filter)), must(blocks_of(in_memory, filter)));
  }
}

TEST_F(Chapters, DamageToOneFailsOnlyTheReadsThatNeedIt) {
  const SpanPtr span = must(Span::open(file));
  disk.flip_bit("data/span", 8 * span->outline().chapters.back().extent.offset);
  EXPECT_TRUE(absl::IsDataLoss(blocks_of(span, {}).status()));
  EXPECT_EQ(must(blocks_of(span, {.to_ns = 100})).size(), 3);
}

}  // namespace
}  // namespace weir::test_spans

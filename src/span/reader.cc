#include "span/reader.h"

#include <optional>

#include "span/block.h"
#include "span/chapters.h"
#include "span/rows.h"
#include "span/short_reads.h"

namespace weir {
namespace {

// For a block, a page or a chapter.
template <class Part>
bool may_match(const Part& part, const BlockFilter& filter) {
  if (part.max_time_ns < filter.from_ns || part.min_time_ns > filter.to_ns) return false;
  if (filter.series.empty()) return true;
  const auto wanted = std::ranges::lower_bound(filter.series, part.first_series);
  return wanted != filter.series.end() && *wanted <= part.last_series;
}

bool wants_all_of(const PageInfo& page, const BlockFilter& filter) {
  const auto first = std::ranges::lower_bound(filter.series, page.first_series);
  const auto count = std::upper_bound(first, filter.series.end(), page.last_series) - first;
  return page.min_time_ns >= filter.from_ns && page.max_time_ns <= filter.to_ns &&
         (filter.series.empty() || count > page.last_series - page.first_series);
}

// Takes the first page or chapter that may match off `rest`, with all before it. Null at the end.
const PageInfo* take_match(std::span<const PageInfo>& rest, const BlockFilter& filter) {
  const SeriesId first = filter.series.empty() ? 0 : filter.series.front();
  for (auto next = std::ranges::lower_bound(rest, first, {}, &PageInfo::last_series);
       next != rest.end(); ++next) {
    if (!filter.series.empty() && next->first_series > filter.series.back()) break;
    if (!may_match(*next, filter)) continue;
    rest = {next + 1, rest.end()};
    return &*next;
  }
  rest = {};
  return nullptr;
}

Result<SeriesCache::Blocks> blocks_of(const Span& span, const PageInfo& page) {
  const auto read = [&]() -> Result<SeriesCache::Blocks> {
    WEIR_ASSIGN(std::vector<BlockInfo> blocks, codec::read_page(span, page));
    return std::make_shared<const std::vector<BlockInfo>>(std::move(blocks));
  };
  SeriesCache* cache = ShortReads::cache();
  return cache != nullptr ? cache->page(span, page.extent.offset, read) : read();
}

}  // namespace

struct SpanReader::State {
  explicit State(SpanPtr of) : span(std::move(of)), timing(*span) {}

  SpanPtr span;
  codec::TimingDecoder timing;
  BlockFilter filter;
  // These two are what is left to look at.
  std::span<const PageInfo> chapters = span->outline().chapters;
  std::span<const PageInfo> pages = span->layout().pages;
  std::shared_ptr<const codec::Pages> chapter;  // owns `pages`, unless the span does
  SeriesCache::Blocks blocks;                   // of the last page
  size_t next_block = 0;
  std::optional<codec::TickTable> table;
  std::string buffer;
};

SpanReader::SpanReader(SpanPtr span) : state_(std::make_unique<State>(std::move(span))) {}
SpanReader::SpanReader(SpanReader&&) noexcept = default;
SpanReader& SpanReader::operator=(SpanReader&&) noexcept = default;
SpanReader::~SpanReader() = default;

const Span& SpanReader::span() const { return *state_->span; }

void SpanReader::seek(const BlockFilter& filter) {
  state_->filter = filter;
  state_->chapters = span().outline().chapters;
  state_->pages = span().layout().pages;
  state_->blocks.reset();
}

// A page or chapter is passed only once it has been read, so a call after a failure skips nothing.
Result<const BlockInfo*> SpanReader::next_block() {
  State& state = *state_;
  while (true) {
    while (state.blocks != nullptr && state.next_block < state.blocks->size()) {
      const BlockInfo& block = (*state.blocks)[state.next_block++];
      if (may_match(block, state.filter)) return &block;
    }
    std::span rest = state.pages;
    if (const PageInfo* page = take_match(rest, state.filter)) {
      WEIR_ASSIGN(state.blocks, blocks_of(span(), *page));
      state.next_block = 0;
      state.pages = rest;
      continue;
    }
    rest = state.chapters;
    const PageInfo* chapter = take_match(rest, state.filter);
    if (chapter == nullptr) return nullptr;
    WEIR_ASSIGN(state.chapter, codec::read_chapter(span(), *chapter));
    state.pages = *state.chapter;
    state.chapters = rest;
  }
}

uint64_t SpanReader::wanted_until() const {
  // Fetching these takes less time than a further request.
  constexpr uint64_t kGapBytesMax = 64 << 10;
  const State& state = *state_;
  const std::span<const BlockInfo> blocks = std::span(*state.blocks).subspan(state.next_block - 1);
  uint64_t end = blocks.front().offset;
  for (const BlockInfo& block : blocks) {
    if (block.offset > end + kGapBytesMax) return end;
    if (may_match(block, state.filter)) end = block.offset + block.size;
  }
  for (const PageInfo& page : state.pages) {
    if (!wants_all_of(page, state.filter)) break;
    end = page.extent.offset + page.extent.size;
  }
  return end;
}

Result<const codec::TickTable*> SpanReader::tick_table() {
  if (!state_->table) {
    WEIR_ASSIGN(auto ticks, codec::read_tick_section(span()));
    state_->table.emplace(std::move(ticks));
  }
  return &*state_->table;
}

Result<std::string_view> SpanReader::decode_columns(const BlockInfo& block, Columns columns,
                                                    Rows& rows) {
  const codec::TickTable* table = nullptr;
  if (columns.positions) {
    WEIR_ASSIGN(table, tick_table());
  }
  WEIR_ASSIGN(const std::string_view bytes,
              codec::read_extent(span(), codec::extent_of(block), state_->buffer));
  WEIR_TRY(codec::decode_block(bytes, block, columns, table, state_->timing, rows));
  return bytes;
}

Status SpanReader::decode_with_ticks(const BlockInfo& block, Rows& rows) {
  return decode_columns(block, {}, rows).status();
}

Result<std::string_view> SpanReader::decode_timing(const BlockInfo& block, Rows& rows) {
  return decode_columns(block, {.values = false}, rows);
}

Status SpanReader::decode(const BlockInfo& block, Columns columns, Rows& rows) {
  const auto decode_block = [&] { return decode_columns(block, columns, rows).status(); };
  SeriesCache* cache = ShortReads::cache();
  WEIR_TRY(cache != nullptr ? cache->decode(span(), block, columns, rows, decode_block)
                            : decode_block());
  if (!columns.positions) return ok();
  WEIR_ASSIGN(const codec::TickTable* table, tick_table());
  for (Position& position : rows.position) position = table->ticks()[position.value].position;
  if (rows.position.empty()) {
    rows.position.resize(rows.size());
    std::ranges::fill(rows.position, Position(span().header().last.position));
  }
  return ok();
}

Result<Rows> read_all_rows(const SpanPtr& span) {
  SpanReader reader(span);
  Rows all;
  Rows rows;
  while (true) {
    WEIR_ASSIGN(const BlockInfo* block, reader.next_block());
    if (block == nullptr) return all;
    WEIR_TRY(reader.decode(*block, {}, rows));
    append_rows(all, rows, 0, rows.size());
  }
}

}  // namespace weir

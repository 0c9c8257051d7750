#include "span/short_reads.h"

#include <algorithm>

#include "span/rows.h"

namespace weir {
namespace {

// With more of a block's series, decoding it costs each of them less than a look-up does.
constexpr size_t kSeriesOfBlockMax = 16;
constexpr size_t kEntryBytes = 400;  // with the list, the table and five allocations

thread_local ShortReads* of_thread = nullptr;

size_t bytes_of(const Rows& rows) {
  constexpr size_t kRowBytes = 21;
  size_t bytes = kEntryBytes + rows.size() * kRowBytes;
  for (const std::string& text : rows.texts) bytes += sizeof(std::string) + text.size();
  return bytes;
}

}  // namespace

auto SeriesCache::page(const Span& span, uint64_t offset, absl::FunctionRef<Result<Blocks>()> read)
    -> Result<Blocks> {
  const std::pair key(span.instance(), offset);
  if (Blocks known = pages_.find(key)) return known;
  WEIR_ASSIGN(Blocks blocks, read());
  pages_.keep(key, blocks, kEntryBytes + blocks->capacity() * sizeof(BlockInfo));
  return blocks;
}

Status SeriesCache::decode(const Span& span, const BlockInfo& block, const Columns& columns,
                           Rows& rows, absl::FunctionRef<Status()> decode_block) {
  const auto first = std::ranges::lower_bound(columns.series, block.first_series);
  const std::span wanted(first, std::upper_bound(first, columns.series.end(), block.last_series));
  // A block of one series is no quicker to copy than to decode.
  if (columns.positions || !columns.times || wanted.empty() || wanted.size() > kSeriesOfBlockMax ||
      block.first_series == block.last_series) {
    return decode_block();
  }
  const auto key_of = [&](SeriesId id) { return std::tuple(span.instance(), block.offset, id); };
  clear_rows(rows);
  const bool has_all = std::ranges::all_of(wanted, [&](SeriesId id) {
    const std::shared_ptr<const Rows> own = rows_.find(key_of(id));
    if (own != nullptr) append_rows(rows, *own, 0, own->size());
    return own != nullptr;
  });
  if (has_all) {
    if (!columns.values)
      rows = {.series = std::move(rows.series), .time_ns = std::move(rows.time_ns)};
    return ok();
  }
  WEIR_TRY(decode_block());
  for (const SeriesId id : columns.values ? wanted : wanted.first(0)) {
    const auto run = std::ranges::equal_range(rows.series, id);
    const auto own = std::make_shared<Rows>();
    append_rows(*own, rows, run.begin() - rows.series.begin(), run.end() - rows.series.begin());
    rows_.keep(key_of(id), own, bytes_of(*own));
  }
  return ok();
}

ShortReads::ShortReads(SeriesCache& cache, Reach reach)
    : cache_(cache), reach_(reach), before_(std::exchange(of_thread, this)) {}
ShortReads::~ShortReads() { of_thread = before_; }

SeriesCache* ShortReads::cache() { return of_thread != nullptr ? &of_thread->cache_ : nullptr; }

Status ShortReads::check_disk_is_in_reach() {
  if (of_thread == nullptr || of_thread->reach_ == Reach::disk) return ok();
  of_thread->fell_short_ = true;
  return unavailable("the scan needs the disk");
}

bool ShortReads::has_refused() { return of_thread != nullptr && of_thread->fell_short_; }

}  // namespace weir

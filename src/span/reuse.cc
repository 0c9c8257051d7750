#include "span/reuse.h"

#include <algorithm>

namespace weir::codec {
namespace {

// A block costs about 130 bytes of its own, so smaller ones are better joined.
constexpr size_t kRowsMin = 4096;
constexpr size_t kBytesMin = 4096;

}  // namespace

Status ReusableBlocks::offer(const Span& input, const BlockInfo& block) {
  // An older version's values would miss what the current one saves.
  if (input.version() != kSpanVersion || block.row_count < kRowsMin || block.size < kBytesMin ||
      !block.has_summary || block.summary.type == ValueType::string) {
    return ok();
  }
  std::string buffer;
  WEIR_ASSIGN(const std::string_view bytes, read_extent(input, extent_of(block), buffer));
  blocks_.try_emplace({block.first_series, block.min_time_ns},
                      Block{block.max_time_ns, block.row_count, std::string(bytes)});
  return ok();
}

std::string ReusableBlocks::take(Slice& slice, bool rewrites) {
  const Rows& rows = slice.rows;
  const auto key_of = [&](size_t row) { return std::pair(rows.series[row], rows.time_ns[row]); };
  const auto first = key_of(slice.begin);
  blocks_.erase(blocks_.begin(), blocks_.lower_bound(first));
  if (auto found = blocks_.extract(first); found && !rewrites) {
    // The merger has all of the block's rows. If it has no more between their times, these are
    // they.
    Block& block = found.mapped();
    const size_t end = slice.begin + block.row_count;
    const std::pair last(first.first, block.last_time_ns);
    if (end <= slice.end && key_of(end - 1) == last && (end == rows.size() || key_of(end) > last)) {
      slice.end = end;
      return std::move(block.bytes);
    }
  }
  if (!blocks_.empty() && blocks_.begin()->first.first == first.first) {
    const auto times_ns = slice.of(rows.time_ns);
    slice.end = slice.begin + (std::ranges::lower_bound(times_ns, blocks_.begin()->first.second) -
                               times_ns.begin());
  }
  return {};
}

}  // namespace weir::codec

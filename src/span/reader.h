// Finds and decodes a span's blocks.
#pragma once

#include <limits>
#include <memory>
#include <span>

#include "span/span.h"

namespace weir {

namespace codec {
class TickTable;
}

// `Rows::series` is always decoded. A column that is not asked for is left empty.
struct Columns {
  bool times = true;
  bool values = true;     // type, bits and texts
  bool positions = true;  // costs the times too, and once per reader the span's boundaries
  // Sorted; empty means all. A block with none of these gives no rows. Otherwise the rows of other
  // series are left out unless the span is live or positions are asked for: so expect some.
  std::span<const SeriesId> series;
};

// Bounds are inclusive.
struct BlockFilter {
  std::span<const SeriesId> series;  // sorted; empty means all
  int64_t from_ns = std::numeric_limits<int64_t>::min();
  int64_t to_ns = std::numeric_limits<int64_t>::max();
};

// Cheap to make. For one thread at a time.
class SpanReader {
 public:
  explicit SpanReader(SpanPtr span);
  SpanReader(SpanReader&&) noexcept;
  SpanReader& operator=(SpanReader&&) noexcept;
  ~SpanReader();

  const Span& span() const;

  // Starts again at the first block. The filter's series must outlive the walk.
  void seek(const BlockFilter& filter);
  // The next block that may hold rows that pass the filter (at first, any), or null at the end.
  // Reads only the index pages that can list one. Valid until the next call.
  Result<const BlockInfo*> next_block();
  // After a block: the offset up to which the filter is known to want the file from there on, but
  // for small gaps. Reads nothing.
  uint64_t wanted_until() const;

  // Replaces `rows` with the block's rows, reusing its memory.
  Status decode(const BlockInfo& block, Columns columns, Rows& rows);

  // For the rest of this module: all columns, with tick numbers for positions (see block.h).
  Status decode_with_ticks(const BlockInfo& block, Rows& rows);
  // The same without the values. Gives the block's bytes, which are valid until the next call.
  Result<std::string_view> decode_timing(const BlockInfo& block, Rows& rows);
  Result<const codec::TickTable*> tick_table();

 private:
  Result<std::string_view> decode_columns(const BlockInfo& block, Columns columns, Rows& rows);

  struct State;
  std::unique_ptr<State> state_;
};

// All rows in the span's order. For small spans, tools and tests.
Result<Rows> read_all_rows(const SpanPtr& span);

}  // namespace weir

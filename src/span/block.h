// One block's rows to bytes and back. The position column holds tick numbers (ticks.h); in a span
// of one tick it is not stored, and may be empty.
#pragma once

#include "span/columns.h"
#include "span/reader.h"
#include "span/timing.h"

namespace weir::codec {

// Rows [begin, end) of a table that outlives it.
struct Slice {
  const Rows& rows;
  size_t begin = 0;
  size_t end = 0;

  template <class T>
  std::span<const T> of(const std::vector<T>& column) const {
    return {column.data() + begin, end - begin};
  }
  Moments moments(const TickTable& table) const {
    return {of(rows.time_ns), table.size() > 1 ? of(rows.position) : std::span<const Position>()};
  }
};

// A block of one run that passes from one span to another. Its values stay as they are coded. Its
// times and ticks cannot, since they refer to the span's table of ticks and to its other blocks.
struct CopiedBlock {
  BlockInfo info;
  std::string_view bytes;
  Rows rows;  // without values
};

// Appends 1 to kBlockRowsMax sorted rows, and returns what `describe_block` would.
BlockInfo encode_block(Slice slice, SpanKind kind, const TickTable& table, const Loan& loan,
                       std::string& out);
void encode_copy(const CopiedBlock& copy, const TickTable& table, const Loan& loan,
                 std::string& out);

// `table` is needed only for positions.
Status decode_block(std::string_view bytes, const BlockInfo& block, Columns columns,
                    const TickTable* table, TimingDecoder& timing, Rows& rows);

// What the index says about these rows, except for `continues_time` and where they are stored.
BlockInfo describe_block(Slice slice);

}  // namespace weir::codec

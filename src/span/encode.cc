#include "span/encode.h"

#include "base/vectorized.h"
#include "span/order.h"
#include "span/rows.h"
#include "span/scan.h"
#include "span/writer.h"

namespace weir {
namespace {

using codec::Tick;

// The count of rows if there is none.
WEIR_VECTORIZED size_t first_invalid_value(const Rows& rows) {
  size_t first = rows.size();
  const auto check = [&](size_t i) {
    if (rows.type[i] != ValueType::string || rows.bits[i] >= rows.texts.size() ||
        rows.texts[rows.bits[i]].size() > kTextBytesMax) {
      first = std::min(first, i);
    }
  };
  codec::for_each_where(
      0, rows.size(),
      [types = rows.type.data()](size_t i) { return types[i] >= ValueType::string; }, check);
  return first;
}

Status check_columns(const Rows& rows) {
  if (rows.time_ns.size() != rows.size() || rows.type.size() != rows.size() ||
      rows.bits.size() != rows.size() ||
      (!rows.position.empty() && rows.position.size() != rows.size())) {
    return invalid("the columns differ in length");
  }
  const size_t row = first_invalid_value(rows);
  if (row < rows.size()) {
    return invalid("row {} has no valid value, or a string of more than {} bytes", row,
                   kTextBytesMax);
  }
  return ok();
}

Result<std::vector<Tick>> list_ticks(const SpanContents& contents) {
  std::vector<Tick> ticks;
  ticks.reserve(contents.inner_boundaries.size() + 1);
  for (const Boundary& boundary : contents.inner_boundaries) ticks.push_back({boundary.position});
  ticks.push_back({contents.header.last.position});
  if (ticks[0].position <= contents.header.after.position ||
      std::ranges::adjacent_find(ticks, std::greater_equal(), &Tick::position) != ticks.end()) {
    return invalid("the boundaries of span ({}, {}] do not rise", contents.header.after.position,
                   contents.header.last.position);
  }
  return ticks;
}

// The number of the tick that a boundary closes, or the count of ticks if none does.
size_t tick_closed_by(const std::vector<Tick>& ticks, Position position) {
  const auto tick = std::ranges::lower_bound(ticks, position, {}, &Tick::position);
  return tick != ticks.end() && tick->position == position ? tick - ticks.begin() : ticks.size();
}

// Also checks that every row's position is a boundary.
Status find_frontiers(const Rows& rows, std::vector<Tick>& ticks) {
  if (rows.position.empty()) ticks.back().frontier_ns = codec::frontier_of(rows.time_ns);
  for (size_t begin = 0, end = 1; begin < rows.position.size(); begin = end++) {
    while (end < rows.size() && rows.position[end] == rows.position[begin]) ++end;
    const size_t tick = tick_closed_by(ticks, rows.position[begin]);
    if (tick == ticks.size()) {
      return invalid("a row's position, {}, is not one of the span's boundaries",
                     rows.position[begin]);
    }
    const int64_t frontier_ns = codec::frontier_of({&rows.time_ns[begin], end - begin});
    ticks[tick].frontier_ns = std::max(ticks[tick].frontier_ns, frontier_ns);
  }
  return ok();
}

}  // namespace

Result<SpanPtr> encode_span(const SpanContents& contents, const Rows& rows) {
  WEIR_TRY(check_columns(rows));
  WEIR_ASSIGN(std::vector<Tick> ticks, list_ticks(contents));
  WEIR_TRY(find_frontiers(rows, ticks));

  // A tick's worth is kept for the next, since fresh memory costs a page fault for every 200 rows.
  constexpr size_t kKeptRowsMax = 1 << 16;
  thread_local Rows kept;
  Rows fresh;
  Rows& sorted = rows.size() <= kKeptRowsMax ? kept : fresh;
  clear_rows(sorted);
  const codec::Piece all{
      .rows = &rows,
      .end = rows.size(),
      .position_offset = rows.position.empty() ? ticks.back().position.value : 0};
  codec::RowSorter(ticks.size() > 1).append_sorted({&all, 1}, sorted);
  sorted.texts = rows.texts;
  for (Position& position : sorted.position) position = {tick_closed_by(ticks, position)};

  const codec::TickTable table(std::move(ticks));
  codec::SpanWriter writer(contents.header, table, nullptr);
  const Status written = writer.write(sorted, true).status();
  sorted.texts.clear();
  WEIR_TRY(written);
  WEIR_TRY(writer.finish({contents.inner_boundaries, contents.notes, contents.names}, 0).status());
  return writer.take_span();
}

}  // namespace weir

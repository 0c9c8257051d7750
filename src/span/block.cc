#include "span/block.h"

#include <cmath>

#include "span/numbers.h"
#include "span/rows.h"

namespace weir::codec {
namespace {

constexpr size_t kRunRowsMin = 16;

template <class Stream>
struct RunStreams {
  Stream series_steps;  // from the run before
  Stream sizes;         // less one
  Stream types;
};

void encode_runs(Slice slice, std::vector<Run>& runs, ByteWriter& out) {
  thread_local RunStreams<NumberWriter> thread_streams;
  auto& streams = thread_streams;
  const auto series = slice.of(slice.rows.series);
  const auto types = slice.of(slice.rows.type);
  SeriesId before = series[0];
  runs.clear();
  for (uint32_t begin = 0, end = 1; begin < series.size(); begin = end++) {
    while (end < series.size() && series[end] == series[begin] && types[end] == types[begin]) ++end;
    runs.push_back({begin, end - begin, types[begin]});
    streams.series_steps.put(series[begin] - before);
    streams.sizes.put(end - begin - 1);
    streams.types.put(static_cast<uint64_t>(types[begin]));
    before = series[begin];
  }
  flush_streams(streams, out);
}

bool decode_runs(std::string_view bytes, const BlockInfo& block, std::vector<Run>& runs,
                 std::span<SeriesId> series_column) {
  thread_local RunStreams<NumberReader> thread_streams;
  auto& streams = thread_streams;
  ByteReader in(bytes);
  load_streams(streams, in);
  SeriesId series = block.first_series;
  runs.clear();
  for (uint32_t begin = 0; begin < block.row_count; begin += runs.back().size) {
    const uint64_t step = streams.series_steps.get();
    const uint64_t more_rows = streams.sizes.get();
    const uint64_t type = streams.types.get();
    if (step > block.last_series - series || more_rows >= block.row_count - begin ||
        type > static_cast<uint64_t>(ValueType::string)) {
      return false;
    }
    series += static_cast<SeriesId>(step);
    runs.push_back({begin, static_cast<uint32_t>(more_rows + 1), static_cast<ValueType>(type)});
    std::ranges::fill(runs.back().of(series_column), series);
  }
  return in.finished() && streams_finished(streams);
}

bool decode_any_values(Runs runs, std::string_view bytes, Rows& rows) {
  ByteReader in(bytes);
  const bool by_row = in.fixed<uint8_t>() != 0;
  return by_row ? decode_values_by_row(rows.type, in.rest(), rows.bits, rows.texts)
                : decode_values(runs, in.rest(), rows.bits, rows.texts);
}

template <class Number>
bool summarize_values(std::span<const uint64_t> bits, BlockSummary& summary) {
  auto min = std::bit_cast<Number>(bits[0]);
  Number max = min;
  double sum = 0;
  for (const uint64_t value_bits : bits) {
    const auto value = std::bit_cast<Number>(value_bits);
    min = std::min(min, value);
    max = std::max(max, value);
    sum += static_cast<double>(value);
  }
  summary.min_bits = std::bit_cast<uint64_t>(min);
  summary.max_bits = std::bit_cast<uint64_t>(max);
  summary.sum = sum;
  return !std::isnan(sum);
}

bool summarize(Slice slice, BlockSummary& summary) {
  const auto types = slice.of(slice.rows.type);
  const auto bits = slice.of(slice.rows.bits);
  const auto times = slice.of(slice.rows.time_ns);
  if (types[0] == ValueType::string ||
      !std::ranges::equal(types.subspan(1), types.first(types.size() - 1))) {
    return false;
  }
  summary = {.times_rise = std::ranges::adjacent_find(times) == times.end(),
             .type = types[0],
             .first_bits = bits.front(),
             .last_bits = bits.back()};
  if (types[0] == ValueType::float64) return summarize_values<double>(bits, summary);
  if (types[0] == ValueType::integer) return summarize_values<int64_t>(bits, summary);
  return summarize_values<uint64_t>(bits, summary);
}

}  // namespace

void encode_block(Slice slice, SpanKind kind, const TickTable& table, std::string& out) {
  thread_local std::vector<Run> runs;
  thread_local std::string column;
  ByteWriter writer(column);
  const auto end_column = [&] {
    ByteWriter(out).sized(column);
    column.clear();
  };
  const Rows& rows = slice.rows;
  encode_runs(slice, runs, writer);
  end_column();
  encode_times(runs, slice.of(rows.time_ns), writer);
  end_column();
  // Choosing models for a run costs as much as coding a dozen rows, and a live span is soon sealed.
  const bool by_row = kind == SpanKind::live && runs.size() * kRunRowsMin > slice.end - slice.begin;
  writer.fixed(by_row);
  if (by_row) {
    encode_values_by_row(slice.of(rows.type), slice.of(rows.bits), rows.texts, writer);
  } else {
    encode_values(runs, slice.of(rows.bits), rows.texts, writer);
  }
  end_column();
  if (table.size() > 1) {
    encode_ticks(runs, slice.of(rows.time_ns), slice.of(rows.position), table, writer);
  }
  end_column();
}

Status decode_block(std::string_view bytes, const BlockInfo& block, Columns columns,
                    const TickTable* table, Rows& rows) {
  thread_local std::vector<Run> runs;
  ByteReader in(bytes);
  const std::string_view run_bytes = in.sized();
  const std::string_view time_bytes = in.sized();
  const std::string_view value_bytes = in.sized();
  const std::string_view tick_bytes = in.sized();
  const auto malformed = [&](std::string_view part) {
    clear_rows(rows);
    return corrupt("the block at offset {} has malformed {}", block.offset, part);
  };
  if (!in.finished() || block.row_count > kBlockRowsMax) return malformed("sizes");

  const bool has_ticks = columns.positions && table->size() > 1;
  rows.series.resize(block.row_count);
  rows.time_ns.resize(columns.times || has_ticks ? block.row_count : 0);
  rows.type.resize(columns.values ? block.row_count : 0);
  rows.bits.resize(rows.type.size());
  rows.position.resize(has_ticks ? block.row_count : 0);
  rows.texts.clear();

  if (!decode_runs(run_bytes, block, runs, rows.series)) return malformed("runs");
  if (!rows.time_ns.empty() && !decode_times(runs, time_bytes, rows.time_ns)) {
    return malformed("times");
  }
  if (has_ticks && !decode_ticks(runs, rows.time_ns, tick_bytes, *table, rows.position)) {
    return malformed("positions");
  }
  if (columns.values) {
    for (const Run& run : runs) std::ranges::fill(run.of(std::span(rows.type)), run.type);
    if (!decode_any_values(runs, value_bytes, rows)) return malformed("values");
  }
  if (!columns.times) rows.time_ns.clear();
  return ok();
}

BlockInfo describe_block(Slice slice) {
  const auto series = slice.of(slice.rows.series);
  int64_t min_time_ns = slice.rows.time_ns[slice.begin];
  int64_t max_time_ns = slice.rows.time_ns[slice.end - 1];
  if (series.front() != series.back()) {
    for (const int64_t time_ns : slice.of(slice.rows.time_ns)) {
      min_time_ns = std::min(min_time_ns, time_ns);
      max_time_ns = std::max(max_time_ns, time_ns);
    }
  }
  BlockInfo block{series.front(), series.back(), min_time_ns, max_time_ns,
                  static_cast<uint32_t>(series.size())};
  if (BlockSummary summary; series.front() == series.back() && summarize(slice, summary)) {
    block.has_summary = true;
    block.summary = summary;
  }
  return block;
}

}  // namespace weir::codec

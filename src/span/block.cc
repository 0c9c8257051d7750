#include "span/block.h"

#include <cmath>
#include <utility>

#include "base/all_equal.h"
#include "base/vectorized.h"
#include "span/numbers.h"
#include "span/order.h"
#include "span/rows.h"
#include "span/scan.h"

namespace weir::codec {
namespace {

constexpr size_t kRunRowsMin = 16;

template <class Stream>
struct RunStreams {
  Stream series_steps;  // from the run before
  Stream sizes;         // less one
  Stream types;
};

WEIR_VECTORIZED void find_runs(Slice slice, std::vector<Run>& runs) {
  const auto series = slice.of(slice.rows.series);
  const auto types = slice.of(slice.rows.type);
  runs.clear();
  uint32_t begin = 0;
  const auto end_run = [&](uint32_t end) {
    Run& run = runs.emplace_back();
    run.begin = begin;
    run.size = end - begin;
    run.series = series[begin];
    run.type = types[begin];
    begin = end;
  };
  if (series.front() != series.back() || !all_equal(types)) {
    const auto begins_run = [=](size_t i) {
      return either(series[i] != series[i - 1], types[i] != types[i - 1]);
    };
    for_each_where(1, series.size(), begins_run, end_run);
  }
  end_run(series.size());
}

void encode_runs(Runs runs, ByteWriter& out) {
  thread_local RunStreams<NumberWriter> streams;
  Scratch scratch;
  const auto put = [&](NumberWriter& stream, auto number_of) {
    std::ranges::transform(runs, &scratch[0], number_of);
    stream.put_all(scratch.first(runs.size()), 0);
  };
  SeriesId before = runs[0].series;
  put(streams.series_steps,
      [&](const Run& run) { return run.series - std::exchange(before, run.series); });
  put(streams.sizes, [](const Run& run) { return run.size - 1; });
  put(streams.types, [](const Run& run) { return static_cast<uint64_t>(run.type); });
  flush_streams(streams, out);
}

WEIR_VECTORIZED bool decode_runs(std::string_view bytes, const BlockInfo& block,
                                 std::vector<Run>& runs) {
  thread_local RunStreams<NumberReader> streams;
  ByteReader in(bytes);
  load_streams(streams, in);
  runs.resize(streams.types.size());
  Scratch steps;
  Scratch sizes;
  Scratch types;
  streams.series_steps.get_all(steps.first(runs.size()), 0);
  streams.sizes.get_all(sizes.first(runs.size()), 0);
  streams.types.get_all(types.first(runs.size()), 0);
  SeriesId series = block.first_series;
  uint32_t begin = 0;
  for (size_t i = 0; i < runs.size(); ++i) {
    if (steps[i] > block.last_series - series || sizes[i] >= block.row_count - begin ||
        types[i] > static_cast<uint64_t>(ValueType::string)) {
      return false;
    }
    series += static_cast<SeriesId>(steps[i]);
    runs[i] = {begin, static_cast<uint32_t>(sizes[i] + 1), series,
               static_cast<ValueType>(types[i])};
    begin += runs[i].size;
  }
  return begin == block.row_count && in.finished() && streams_finished(streams);
}

// Reads only the first stream. Most live blocks lack a given slow series, though it is in their
// range.
bool lacks_all(std::string_view bytes, const BlockInfo& block, std::span<const SeriesId> wanted) {
  struct FirstStream {
    NumberReader series_steps;
  };
  thread_local FirstStream streams;
  ByteReader in(bytes);
  load_streams(streams, in);
  Scratch scratch;
  const std::span<uint64_t> steps = scratch.first(streams.series_steps.size());
  streams.series_steps.get_all(steps, 0);
  uint64_t series = block.first_series;
  auto next = std::ranges::lower_bound(wanted, series);
  for (const uint64_t step : steps) {
    series += step;
    while (next != wanted.end() && *next < series) ++next;
    if (next == wanted.end()) break;
    if (*next == series) return false;
  }
  return !steps.empty();
}

// Returns how many rows are left.
uint32_t skip_unwanted(std::span<Run> runs, std::span<const SeriesId> wanted) {
  auto next = std::ranges::lower_bound(wanted, runs[0].series);
  uint32_t kept = 0;
  for (Run& run : runs) {
    while (next != wanted.end() && *next < run.series) ++next;
    run.skipped = next == wanted.end() || *next != run.series;
    run.begin = kept;
    kept += run.skipped ? 0 : run.size;
  }
  return kept;
}

uint32_t skip_none(std::span<Run> runs) {
  uint32_t kept = 0;
  for (Run& run : runs) {
    run.skipped = false;
    run.begin = std::exchange(kept, kept + run.size);
  }
  return kept;
}

template <class T>
void spread_over_rows(Runs runs, T Run::* member, std::span<T> column) {
  for (const Run& run : runs) {
    if (run.skipped) continue;
    const T value = run.*member;
    if (run.is_short_in(column)) {
      std::fill_n(&column[run.begin], kShortRunRows, value);
    } else {
      std::ranges::fill(run.of(column), value);
    }
  }
}

void encode_any_values(Runs runs, Slice slice, SpanKind kind, ByteWriter& out) {
  const Rows& rows = slice.rows;
  // Choosing models for a run costs as much as coding a dozen rows, and a live span is soon sealed.
  const bool by_row = kind == SpanKind::live && runs.size() * kRunRowsMin > slice.end - slice.begin;
  out.fixed(by_row);
  if (by_row) {
    encode_values_by_row(slice.of(rows.type), slice.of(rows.bits), rows.texts, out);
  } else {
    encode_values(runs, slice.of(rows.bits), rows.texts, out);
  }
}

bool decode_any_values(Runs runs, bool by_row, std::string_view bytes, Rows& rows) {
  spread_over_rows(runs, &Run::type, std::span(rows.type));
  return by_row ? decode_values_by_row(rows.type, bytes, rows.bits, rows.texts)
                : decode_values(runs, bytes, rows.bits, rows.texts);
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
  if (!all_equal(types)) return false;
  summary = {.times_rise = rise_strictly(times), .type = types[0]};
  if (types[0] == ValueType::string) return true;
  summary.first_bits = bits.front();
  summary.last_bits = bits.back();
  if (types[0] == ValueType::float64) return summarize_values<double>(bits, summary);
  if (types[0] == ValueType::integer) return summarize_values<int64_t>(bits, summary);
  return summarize_values<uint64_t>(bits, summary);
}

}  // namespace

BlockInfo encode_block(Slice slice, SpanKind kind, const TickTable& table, const Loan& loan,
                       std::string& out) {
  thread_local std::vector<Run> runs;
  thread_local TimingColumns timing;
  thread_local std::string run_column;
  thread_local std::string values;
  find_runs(slice, runs);
  const BlockInfo block = describe_block(slice);
  encode_timing(runs, block.min_time_ns, slice.moments(table), table, loan, timing);
  run_column.clear();
  ByteWriter run_writer(run_column);
  encode_runs(runs, run_writer);
  values.clear();
  ByteWriter value_writer(values);
  encode_any_values(runs, slice, kind, value_writer);
  BlockParts{run_column, timing.times, values, timing.ticks, timing.sharing}.join(out);
  return block;
}

void encode_copy(const CopiedBlock& copy, const TickTable& table, const Loan& loan,
                 std::string& out) {
  thread_local TimingColumns timing;
  const Run whole{.size = copy.info.row_count};
  encode_timing({&whole, 1}, copy.info.min_time_ns, Slice{copy.rows, 0, whole.size}.moments(table),
                table, loan, timing);
  BlockParts old;
  WEIR_CHECK(old.split(copy.bytes));  // it has been decoded
  BlockParts{old.runs, timing.times, old.values, timing.ticks, timing.sharing}.join(out);
}

Status decode_block(std::string_view bytes, const BlockInfo& block, Columns columns,
                    const TickTable* table, TimingDecoder& timing, Rows& rows) {
  thread_local std::vector<Run> runs;
  BlockParts parts;
  const auto malformed = [&](std::string_view part) {
    clear_rows(rows);
    return corrupt("the block at offset {} has malformed {}", block.offset, part);
  };
  if (!parts.split(bytes) || block.row_count == 0 || block.row_count > kBlockRowsMax) {
    return malformed("sizes");
  }

  const bool has_ticks = columns.positions && table->size() > 1;
  ByteReader values(parts.values);
  const bool by_row = values.fixed<uint8_t>() != 0;
  if (by_row && !columns.series.empty() && lacks_all(parts.runs, block, columns.series)) {
    clear_rows(rows);
    return ok();
  }
  if (!decode_runs(parts.runs, block, runs)) return malformed("runs");
  uint32_t kept = columns.series.empty() ? block.row_count : skip_unwanted(runs, columns.series);
  // Ticks, and values stored by row, are predicted from those of other series.
  if (kept > 0 && kept < block.row_count && (has_ticks || by_row)) kept = skip_none(runs);
  drop_skipped_tail(runs);
  rows.series.resize(kept);
  spread_over_rows(runs, &Run::series, std::span(rows.series));
  rows.time_ns.resize(columns.times || has_ticks ? rows.size() : 0);
  rows.type.resize(columns.values ? rows.size() : 0);
  rows.bits.resize(rows.type.size());
  rows.position.resize(has_ticks ? rows.size() : 0);
  rows.texts.clear();

  if (!rows.time_ns.empty()) {
    const Status timed = timing.decode(runs, parts, block.min_time_ns, has_ticks ? table : nullptr,
                                       rows.time_ns, rows.position);
    if (!timed.ok()) {
      clear_rows(rows);
      return at(fmt::format("the block at offset {}", block.offset), timed);
    }
  }
  if (!rows.type.empty() && !decode_any_values(runs, by_row, values.rest(), rows)) {
    return malformed("values");
  }
  if (!columns.times) rows.time_ns.clear();
  return ok();
}

WEIR_VECTORIZED BlockInfo describe_block(Slice slice) {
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

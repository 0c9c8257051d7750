#include "span/audit.h"

#include <algorithm>
#include <utility>

#include "base/all_equal.h"
#include "base/vectorized.h"
#include "span/numbers.h"
#include "span/order.h"
#include "span/row_hash.h"
#include "span/scan.h"

namespace weir::codec {
namespace {

template <class Note, class PositionOf>
bool lie_in_order(const SpanHeader& header, const std::vector<Note>& notes, PositionOf position) {
  return notes.empty() || (std::ranges::is_sorted(notes, {}, position) &&
                           notes.front().*position > header.after.position &&
                           notes.back().*position <= header.last.position);
}

Status audit_notes(const SpanHeader& header, const SpanNotes& notes) {
  if (!lie_in_order(header, notes.epochs, &Epoch::first) ||
      !lie_in_order(header, notes.deletions, &Deletion::position) ||
      !lie_in_order(header, notes.audit, &AuditEvent::position)) {
    return invalid("a note is out of order, or outside positions ({}, {}]", header.after.position,
                   header.last.position);
  }
  for (const Deletion& deletion : notes.deletions) {
    if (!std::ranges::is_sorted(deletion.series)) {
      return invalid("the series of the deletion at {} are not sorted", deletion.position);
    }
  }
  return ok();
}

Status audit_names(const SpanHeader& header, std::span<const SeriesId> names,
                   std::span<const SeriesId> used) {
  if (std::ranges::adjacent_find(names, std::greater_equal()) != names.end() ||
      (!names.empty() && names.back() >= header.series_after)) {
    return invalid("names must be sorted by id, and below {}", header.series_after);
  }
  const auto registered = std::ranges::lower_bound(names, header.series_before);
  if (names.end() - registered != header.series_after - header.series_before) {
    return invalid("the span does not name all of series [{}, {}), which it registers",
                   header.series_before, header.series_after);
  }
  if (header.kind == SpanKind::sealed && !std::ranges::includes(names, used)) {
    return invalid("a sealed span must name every series that it uses");
  }
  return ok();
}

// From the second row on, appends each series that begins, and each row that does not come strictly
// after the one before.
WEIR_VECTORIZED void scan_order(std::span<const SeriesId> series, std::span<const int64_t> times_ns,
                                std::vector<SeriesId>& begun, std::vector<uint32_t>& doubtful) {
  for_each_where(
      1, series.size(), [=](size_t i) { return series[i] != series[i - 1]; },
      [&](size_t i) { begun.push_back(series[i]); });
  for_each_where(
      1, series.size(),
      [=](size_t i) {
        return either(series[i] < series[i - 1],
                      both(series[i] == series[i - 1], times_ns[i] <= times_ns[i - 1]));
      },
      [&](size_t i) { doubtful.push_back(i); });
}

Status out_of_order(SeriesId series, int64_t time_ns) {
  return invalid("a row of series {} at time {} is out of order", series, time_ns);
}

}  // namespace

Status as_corrupt(const Status& status) {
  return absl::IsInvalidArgument(status) ? corrupt("{}", message_of(status)) : status;
}

Status audit_header(const SpanHeader& header) {
  if (header.kind > SpanKind::sealed) return invalid("the span is of no known kind");
  if (header.last.position <= header.after.position) {
    return invalid("a span cannot cover positions ({}, {}]", header.after.position,
                   header.last.position);
  }
  if (header.seals_after < header.seals_before || header.series_after < header.series_before) {
    return invalid("the span's count of seals or series falls");
  }
  return ok();
}

Status audit_sections(const SpanHeader& header, const SpanNotes& notes,
                      std::span<const SeriesId> named, std::span<const SeriesId> used) {
  if (!used.empty() && used.back() >= header.series_after) {
    return invalid("a row has series {}, but only {} are registered", used.back(),
                   header.series_after);
  }
  WEIR_TRY(audit_notes(header, notes));
  return audit_names(header, named, used);
}

// Tight passes are faster than one that does it all, whose state outgrows the registers.
Status RowAudit::add(Slice slice) {
  for (size_t begin = slice.begin; begin < slice.end; begin += kBlockRowsMax) {
    const Slice part{slice.rows, begin, std::min(slice.end, begin + kBlockRowsMax)};
    WEIR_TRY(add_order(part));
    WEIR_ASSIGN(const uint64_t sum, sum_row_hashes(part, table_.ticks()));
    row_checksum_ += sum;
    row_count_ += part.end - part.begin;
  }
  return ok();
}

Status RowAudit::add_unhashed(const Rows& rows) {
  const std::pair first(int64_t{rows.series.front()}, rows.time_ns.front());
  if (first <= std::pair(last_.series, last_.time_ns) || !all_equal<SeriesId>(rows.series) ||
      !rise_strictly(rows.time_ns)) {
    return out_of_order(rows.series.front(), rows.time_ns.front());
  }
  if (first.first != last_.series) used_series_.push_back(rows.series.front());
  const Position* ticks = ticks_of(rows);
  last_ = {first.first, rows.time_ns.back(), ticks != nullptr ? ticks[rows.size() - 1].value : 0};
  row_count_ += rows.size();
  return ok();
}

// Also lists the series.
Status RowAudit::add_order(Slice slice) {
  const auto series = slice.of(slice.rows.series);
  const auto times_ns = slice.of(slice.rows.time_ns);
  thread_local std::vector<uint32_t> doubtful;
  doubtful.clear();
  if (series[0] != last_.series) used_series_.push_back(series[0]);
  if (std::pair(int64_t{series[0]}, times_ns[0]) <= std::pair(last_.series, last_.time_ns)) {
    doubtful.push_back(0);
  }
  if (!all_equal(series) || !rise_strictly(times_ns)) {
    scan_order(series, times_ns, used_series_, doubtful);
  }
  for (const size_t i : doubtful) {
    const bool repeats = i > 0 ? series[i] == series[i - 1] && times_ns[i] == times_ns[i - 1]
                               : series[i] == last_.series && times_ns[i] == last_.time_ns;
    if (!repeats || !add_repeat(slice, slice.begin + i))
      return out_of_order(series[i], times_ns[i]);
  }
  const Position* ticks = ticks_of(slice.rows);
  last_ = {series.back(), times_ns.back(), ticks != nullptr ? ticks[slice.end - 1].value : 0};
  return ok();
}

// For a row with the series and time of the one before. False if its tick is an earlier one. Gives
// a rewrite its seed, by replacing the hash that `add` adds for it.
[[gnu::noinline]] bool RowAudit::add_repeat(const Slice& slice, size_t row) {
  const Position* ticks = ticks_of(slice.rows);
  const uint64_t tick = ticks != nullptr ? ticks[row].value : 0;
  const uint64_t tick_before =
      ticks == nullptr || row == slice.begin ? last_.tick : ticks[row - 1].value;
  if (tick != tick_before) return tick > tick_before;
  const uint64_t number = row_count_ + row - slice.begin;
  rewrites_ = number == last_rewrite_ + 1 ? rewrites_ + 1 : 1;
  last_rewrite_ = number;
  const Position position = table_.ticks()[tick].position;
  row_checksum_ +=
      row_hash(slice.rows, row, position, rewrites_) - row_hash(slice.rows, row, position, 0);
  if (on_rewrite_) on_rewrite_(slice.rows.series[row], slice.rows.time_ns[row]);
  return true;
}

}  // namespace weir::codec

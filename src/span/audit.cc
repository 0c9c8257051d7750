#include "span/audit.h"

#include <algorithm>
#include <utility>

#include "base/all_equal.h"
#include "span/numbers.h"
#include "span/order.h"
#include "span/row_hash.h"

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

Status audit_names(const SpanHeader& header, const std::vector<NamedSeries>& names,
                   std::span<const SeriesId> used) {
  if (std::ranges::adjacent_find(names, std::greater_equal(), &NamedSeries::id) != names.end() ||
      (!names.empty() && names.back().id >= header.series_after)) {
    return invalid("names must be sorted by id, and below {}", header.series_after);
  }
  const auto registered =
      std::ranges::lower_bound(names, header.series_before, {}, &NamedSeries::id);
  if (names.end() - registered != header.series_after - header.series_before) {
    return invalid("the span does not name all of series [{}, {}), which it registers",
                   header.series_before, header.series_after);
  }
  if (header.kind == SpanKind::sealed &&
      !std::ranges::includes(names, used, {}, &NamedSeries::id)) {
    return invalid("a sealed span must name every series that it uses");
  }
  return ok();
}

[[gnu::noinline]] Status out_of_order(SeriesId series, int64_t time_ns) {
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

Status audit_sections(const SpanHeader& header, const Sections& sections,
                      std::span<const SeriesId> used) {
  if (!used.empty() && used.back() >= header.series_after) {
    return invalid("a row has series {}, but only {} are registered", used.back(),
                   header.series_after);
  }
  WEIR_TRY(audit_notes(header, sections.notes));
  return audit_names(header, sections.names, used);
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

// Also lists the series.
Status RowAudit::add_order(Slice slice) {
  const auto series = slice.of(slice.rows.series);
  const auto times_ns = slice.of(slice.rows.time_ns);
  std::array<SeriesId, kBlockRowsMax> begun;  // NOLINT(*-member-init): written before it is read
  size_t count = 0;
  // In a long series' block, mostly only the first row can be out of order or a rewrite.
  const size_t end = all_equal(series) && rise_strictly(times_ns) ? 1 : series.size();
  int64_t series_before = last_.series;
  int64_t time_before_ns = last_.time_ns;
  for (size_t i = 0; i < end; ++i) {
    // No branch depends on where a series begins, which in a live span cannot be predicted.
    const int64_t rise = series[i] - std::exchange(series_before, series[i]);
    begun[count] = series[i];
    count += static_cast<size_t>(rise != 0);
    if (rise + static_cast<int64_t>(times_ns[i] > time_before_ns) <= 0) [[unlikely]] {
      if (rise < 0 || times_ns[i] < time_before_ns || !add_repeat(slice, slice.begin + i)) {
        return out_of_order(series[i], times_ns[i]);
      }
    }
    time_before_ns = times_ns[i];
  }
  used_series_.insert(used_series_.end(), begun.begin(), begun.begin() + count);
  const Position* ticks = ticks_of(slice.rows);
  last_ = {series.back(), times_ns.back(), ticks != nullptr ? ticks[slice.end - 1].value : 0};
  return ok();
}

// For a row with the series and time of the one before. False if its tick is an earlier one. Gives
// a rewrite its seed, by replacing the hash that `add_values` adds for it.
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

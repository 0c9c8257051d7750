#include "span/audit.h"

#include <algorithm>
#include <utility>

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

// Three tight passes are faster than one that does it all, whose state outgrows the registers.
Status RowAudit::add(Slice slice) {
  if (slice.begin == slice.end) return ok();
  add_series(slice.of(slice.rows.series));
  WEIR_TRY(add_order(slice));
  WEIR_TRY(add_values(slice));
  row_count_ += slice.end - slice.begin;
  return ok();
}

void RowAudit::add_series(std::span<const SeriesId> series) {
  if (series.front() == series.back()) series = series.first(1);
  // The loop has no branch on where a series begins, which in a live span cannot be predicted.
  size_t count = used_series_.size();
  used_series_.resize(count + series.size());
  SeriesId* const used = used_series_.data();
  int64_t before = last_.series;
  for (const SeriesId id : series) {
    used[count] = id;
    count += static_cast<size_t>(id != std::exchange(before, id));
  }
  used_series_.resize(count);
}

// Also gives rewrites their seeds, by replacing the hash that `add_values` adds for them.
Status RowAudit::add_order(Slice slice) {
  const SeriesId* series = slice.rows.series.data();
  const int64_t* times_ns = slice.rows.time_ns.data();
  const Position* ticks = ticks_of(slice.rows);
  const auto tick_of = [&](size_t row) { return ticks != nullptr ? ticks[row].value : 0; };
  int64_t series_before = last_.series;
  int64_t time_before_ns = last_.time_ns;
  uint64_t rewrites = last_.rewrites;
  size_t after_rewrite = slice.begin;
  for (size_t i = slice.begin; i < slice.end; ++i) {
    const int64_t rise = series[i] - std::exchange(series_before, series[i]);
    const int64_t time_ns = std::exchange(time_before_ns, times_ns[i]);
    if (rise + static_cast<int64_t>(times_ns[i] > time_ns) > 0) [[likely]]
      continue;
    const uint64_t tick = i == slice.begin ? last_.tick : tick_of(i - 1);
    if (rise < 0 || times_ns[i] < time_ns || tick_of(i) < tick) {
      return invalid("a row of series {} at time {} is out of order", series[i], times_ns[i]);
    }
    if (tick_of(i) > tick) continue;
    rewrites = after_rewrite == i ? rewrites + 1 : 1;
    after_rewrite = i + 1;
    const Position position = table_.ticks()[tick].position;
    row_checksum_ +=
        row_hash(slice.rows, i, position, rewrites) - row_hash(slice.rows, i, position, 0);
    if (on_rewrite_) on_rewrite_(series[i], time_ns);
  }
  last_ = {series_before, time_before_ns, tick_of(slice.end - 1),
           after_rewrite == slice.end ? rewrites : 0};
  return ok();
}

[[gnu::flatten]] Status RowAudit::add_values(Slice slice) {
  const Rows& rows = slice.rows;
  const Position* ticks = ticks_of(rows);
  const Tick* table = table_.ticks().data();
  uint64_t sum = 0;
  uint64_t text_index = rows.texts.size();
  uint64_t text_value = 0;
  for (size_t i = slice.begin; i < slice.end; ++i) {
    uint64_t value = rows.bits[i];
    if (rows.type[i] == ValueType::string) {
      if (std::exchange(text_index, value) != value) text_value = hashed_value(rows, i);
      value = text_value;
    } else if (rows.type[i] == ValueType::boolean && value > 1) {
      return invalid("a boolean of series {} is neither 0 nor 1", rows.series[i]);
    }
    sum += row_hash(rows, i, value, table[ticks != nullptr ? ticks[i].value : 0].position, 0);
  }
  row_checksum_ += sum;
  return ok();
}

}  // namespace weir::codec

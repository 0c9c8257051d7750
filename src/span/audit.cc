#include "span/audit.h"

#include <algorithm>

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

Status RowAudit::add(Slice slice) {
  const auto series = slice.of(slice.rows.series);
  const auto times_ns = slice.of(slice.rows.time_ns);
  const auto types = slice.of(slice.rows.type);
  const auto bits = slice.of(slice.rows.bits);
  const Position* ticks = table_.size() > 1 ? &slice.rows.position[slice.begin] : nullptr;
  const Tick* table = table_.ticks().data();

  // The loop has no branch on where a series begins, which in a live span cannot be predicted.
  size_t used_count = used_series_.size();
  used_series_.resize(used_count + series.size());
  SeriesId* const used = used_series_.data();
  LastRow last = last_;
  uint64_t sum = 0;
  for (size_t i = 0; i < series.size(); ++i) {
    LastRow row{series[i], times_ns[i], ticks != nullptr ? ticks[i].value : 0};
    used[used_count] = series[i];
    used_count += static_cast<size_t>(row.series != last.series);
    if (row.key() <= last.key()) [[unlikely]] {
      if (row.key() < last.key() || row.tick < last.tick) {
        return invalid("a row of series {} at time {} is out of order", row.series, row.time_ns);
      }
      if (row.tick == last.tick) row.rewrites = last.rewrites + 1;
      if (row.rewrites > 0 && on_rewrite_) on_rewrite_(series[i], row.time_ns);
    }
    last = row;

    if (types[i] == ValueType::boolean && bits[i] > 1) {
      return invalid("a boolean of series {} is neither 0 nor 1", row.series);
    }
    sum += row_hash(slice.rows, slice.begin + i, table[row.tick].position, row.rewrites);
  }
  used_series_.resize(used_count);
  last_ = last;
  row_count_ += series.size();
  row_checksum_ += sum;
  return ok();
}

}  // namespace weir::codec

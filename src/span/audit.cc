#include "span/audit.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <array>

#include "base/hash.h"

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
  const Rows& rows = slice.rows;
  const bool has_ticks = table_.size() > 1;
  uint64_t sum = 0;
  for (size_t i = slice.begin; i < slice.end; ++i) {
    const SeriesId series = rows.series[i];
    const int64_t time_ns = rows.time_ns[i];
    const uint64_t tick = has_ticks ? rows.position[i].value : 0;
    const ValueType type = rows.type[i];
    uint64_t value = rows.bits[i];

    if (used_series_.empty() || series > used_series_.back()) {
      used_series_.push_back(series);
      rewrites_ = 0;
    } else if (series == used_series_.back() && time_ns > time_ns_) {
      rewrites_ = 0;
    } else if (series == used_series_.back() && time_ns == time_ns_ && tick >= tick_) {
      rewrites_ = tick == tick_ ? rewrites_ + 1 : 0;
    } else {
      return invalid("a row of series {} at time {} is out of order", series, time_ns);
    }
    time_ns_ = time_ns;
    tick_ = tick;

    if (type == ValueType::string) {
      value = checksum(rows.texts[value]);
    } else if (type == ValueType::boolean && value > 1) {
      return invalid("a boolean of series {} is neither 0 nor 1", series);
    }
    const std::array<uint64_t, 4> record = {series | static_cast<uint64_t>(type) << 32,
                                            static_cast<uint64_t>(time_ns), value,
                                            table_.ticks()[tick].position.value};
    sum += XXH3_64bits_withSeed(record.data(), sizeof record, rewrites_);
  }
  row_count_ += slice.end - slice.begin;
  row_checksum_ += sum;
  return ok();
}

}  // namespace weir::codec

#include "span/ahead.h"

#include <algorithm>

#include "span/layout.h"
#include "span/reader.h"
#include "span/thinned.h"

namespace weir {

void add_ahead(std::vector<StampedAhead>& list, const StampedAhead& entry) {
  const auto key = [](const StampedAhead& one) { return std::pair(one.series, is_untimed(one)); };
  const auto known = std::ranges::lower_bound(list, key(entry), {}, key);
  if (known == list.end() || key(*known) != key(entry)) {
    list.insert(known, entry);
  } else {
    known->from_ns = std::min(known->from_ns, entry.from_ns);
    known->to_ns = std::max(known->to_ns, entry.to_ns);
  }
}

void add_ahead(std::vector<StampedAhead>& list, const Rows& rows, size_t begin, size_t end,
               int64_t after_ns) {
  for (size_t row = begin; row < end; ++row) {
    const int64_t time_ns = rows.time_ns[row];
    if (time_ns > after_ns) add_ahead(list, {rows.series[row], time_ns, time_ns});
  }
}

Status add_ahead(std::vector<StampedAhead>& list, const SpanPtr& span, int64_t after_ns) {
  if (span->header().max_time_ns <= after_ns) return ok();
  SpanReader reader(span);
  reader.seek({.from_ns = after_ns + 1});
  for (Rows rows;;) {
    WEIR_ASSIGN(const BlockInfo* block, reader.next_block());
    if (block == nullptr) return ok();
    WEIR_TRY(reader.decode(*block, {.values = false, .positions = false}, rows));
    add_ahead(list, rows, 0, rows.size(), after_ns);
  }
}

Status add_erased_ahead(std::vector<StampedAhead>& list, const Span& span) {
  if (span.header().expired_checksum == 0) return ok();
  WEIR_ASSIGN(const codec::NoteSection section, codec::read_note_section(span));
  for (const StampedAhead& entry : section.erased_ahead) add_ahead(list, entry);
  return ok();
}

Status add_untimed(std::vector<StampedAhead>& list, const SpanPtr& span) {
  const SpanHeader& header = span->header();
  if (span->version() > 1 || header.expired_checksum == 0 ||
      header.series_after == header.series_before) {
    return ok();
  }
  const auto is_new = [&](const NamedSeries& series) { return series.id >= header.series_before; };
  WEIR_ASSIGN(const ThinnedSeries thinned, thinned_series(span, is_new));
  for (const NamedSeries& series : thinned.lost) add_ahead(list, untimed(series.id));
  return ok();
}

}  // namespace weir

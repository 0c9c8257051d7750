#include "span/thinned.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "span/reader.h"

namespace weir {
namespace {

// Has at least those of `series` (sorted) that have rows.
Result<absl::flat_hash_set<SeriesId>> with_rows(const SpanPtr& span,
                                                std::span<const SeriesId> series) {
  absl::flat_hash_set<SeriesId> found;
  SpanReader reader(span);
  reader.seek({.series = series});
  for (Rows rows;;) {
    WEIR_ASSIGN(const BlockInfo* block, reader.next_block());
    if (block == nullptr) return found;
    found.insert({block->first_series, block->last_series});
    if (block->last_series - block->first_series < 2) continue;
    WEIR_TRY(reader.decode(*block, {.times = false, .values = false, .positions = false}, rows));
    found.insert(rows.series.begin(), rows.series.end());
  }
}

}  // namespace

Result<ThinnedSeries> thinned_series(const SpanPtr& span,
                                     absl::FunctionRef<bool(const NamedSeries&)> asked) {
  std::vector<NamedSeries> named;
  std::vector<SeriesId> ids;
  WEIR_TRY(span->for_each_name([&](const NamedSeries& series) {
    if (!asked(series)) return;
    named.push_back(series);
    ids.push_back(series.id);
  }));
  ThinnedSeries result;
  if (ids.empty()) return result;
  WEIR_ASSIGN(const auto kept, with_rows(span, ids));
  WEIR_ASSIGN(const SpanNotes notes, span->notes());
  for (NamedSeries& series : named) {
    const auto lists_it = [&](const Deletion& deletion) {
      return std::ranges::binary_search(deletion.series, series.id);
    };
    if (kept.contains(series.id)) {
      result.kept.push_back(std::move(series));
    } else if (series.id >= span->header().series_before ||
               std::ranges::none_of(notes.deletions, lists_it)) {
      result.lost.push_back(std::move(series));
    } else {
      result.doubted.push_back(std::move(series));
    }
  }
  return result;
}

Status LostSeries::look_at(const SpanPtr& span, absl::FunctionRef<bool(const SeriesName&)> asked) {
  const auto is_open = [&](const NamedSeries& series) {
    return asked(series.name) && !kept_.contains(series.name) && !lost_.contains(series.name);
  };
  WEIR_ASSIGN(ThinnedSeries thinned, thinned_series(span, is_open));
  for (NamedSeries& series : thinned.kept) kept_.insert(std::move(series.name));
  for (NamedSeries& series : thinned.lost) lost_.insert(std::move(series.name));
  doubted_ = std::move(thinned.doubted);
  return ok();
}

}  // namespace weir

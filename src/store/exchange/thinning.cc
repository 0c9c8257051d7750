#include "store/exchange/thinning.h"

namespace weir::storage::exchange {

bool has_thinned_file(const History& history) {
  return std::ranges::any_of(history.ingesters(), [](const auto& ingester) {
    return std::ranges::any_of(ingester->era().entries(), [](const auto& entry) {
      return entry.second.stored.header().expired_checksum != 0;
    });
  });
}

std::vector<RowsLeft> rows_before_thinned(const History& history, EraPosition through) {
  std::vector<RowsLeft> files;
  size_t before_thinned = 0;
  for (size_t era = 0; era <= through.era; ++era) {
    const Era& spans = history.ingesters()[era]->era();
    for (const auto& [last, entry] : spans.entries()) {
      if (last > spans.sealed().position() || (era == through.era && last > through.position))
        break;
      const SpanHeader& header = entry.stored.header();
      if (header.expired_checksum != 0) before_thinned = files.size();
      files.push_back({era, range_of(header), header.row_count});
    }
  }
  files.resize(before_thinned);
  return files;
}

// Either side may have compacted more, so rows are summed up to each end that the two share.
std::optional<RowsLeft> first_less_thinned(const History& history,
                                           std::span<const RowsLeft> theirs) {
  std::optional<RowsLeft> run;
  for (const RowsLeft& file : theirs) {
    if (file.era >= history.ingesters().size()) break;
    const Era& era = history.ingesters()[file.era]->era();
    const Era::Entries& entries = era.entries();
    if (!run || run->era != file.era) run = RowsLeft{file.era, file.range};
    run->range.last = file.range.last;
    run->row_count += file.row_count;
    if (file.range.last > era.applied().position()) continue;
    if (file.range.last > era.floor().position() && !entries.contains(file.range.last)) continue;

    uint64_t row_count = 0;
    for (auto next = entries.upper_bound(run->range.after);
         next != entries.end() && next->first <= run->range.last; ++next) {
      // A file that begins below the peer's floor has no counterpart to take its place.
      if (next->second.stored.range().after < run->range.after) break;
      row_count += next->second.stored.header().row_count;
    }
    if (row_count > run->row_count) return run;
    run.reset();
  }
  return std::nullopt;
}

}  // namespace weir::storage::exchange

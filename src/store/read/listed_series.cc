#include "store/read/listed_series.h"

#include <algorithm>
#include <set>

#include "span/reader.h"

namespace weir::storage {
namespace {

bool is_in_earlier_era(const SnapshotParts& parts, SeriesId store_id) {
  return std::any_of(parts.eras.begin(), parts.eras.end() - 1,
                     [&](const EraView& era) { return era.used_ids->to_lineage(store_id); });
}

// `unused` are lineage ids of the last era.
void list_without(SnapshotParts& parts, const std::set<SeriesId>& unused) {
  const auto has = [&](SeriesId store_id) {
    const std::optional<SeriesId> id = parts.eras.back().used_ids->to_lineage(store_id);
    return (id && *id < parts.registered && !unused.contains(*id)) ||
           is_in_earlier_era(parts, store_id);
  };
  while (parts.series_count > 0 && !has(parts.series_count - 1)) --parts.series_count;
  std::vector<SeriesId> absent;
  for (SeriesId id = 0; id < parts.series_count; ++id) {
    if (!has(id)) absent.push_back(id);
  }
  parts.absent = std::make_shared<const std::vector<SeriesId>>(std::move(absent));
}

Status erase_written(const Stored& stored, Position limit, const std::vector<SeriesId>& ids,
                     std::set<SeriesId>& unused) {
  SpanReader reader(stored.span);
  reader.seek({.series = ids});
  for (Rows rows;;) {
    WEIR_ASSIGN(const BlockInfo* block, reader.next_block());
    if (block == nullptr) return ok();
    WEIR_TRY(reader.decode(*block, {.values = false, .series = ids}, rows));
    for (size_t row = 0; row < rows.size(); ++row) {
      if (rows.position[row] <= limit) unused.erase(rows.series[row]);
    }
  }
}

// Of the series that the last era uses at some time, those that it had not used by its limit.
Result<std::set<SeriesId>> find_unused(const SnapshotParts& parts) {
  const EraView& era = parts.eras.back();
  std::set<SeriesId> unused;
  std::vector<SeriesId> doubtful;
  Position since = era.limit;
  for (const auto& [id, within] : *era.first_uses) {
    const std::optional<SeriesId> store_id = era.used_ids->to_store(id);
    if (within.last <= era.limit || !store_id || is_in_earlier_era(parts, *store_id)) continue;
    unused.insert(id);
    if (within.after < era.limit) doubtful.push_back(id);
    since = std::min(since, within.after);
  }
  if (doubtful.empty()) return unused;
  std::ranges::sort(doubtful);
  for (const Deletion& deletion : deletions_in(era)) {
    if (deletion.position <= since) continue;
    for (const SeriesId id : deletion.series) {
      if (std::ranges::binary_search(doubtful, id)) unused.erase(id);
    }
  }
  for (auto piece = piece_at(parts, parts.eras.size() - 1, since + 1); piece != parts.pieces.end();
       ++piece) {
    const Status read = erase_written(piece->stored, era.limit, doubtful, unused);
    if (!read.ok()) return piece->stored.blame(read);
  }
  return unused;
}

}  // namespace

void list_series(SnapshotParts& parts) { list_without(parts, {}); }

Status list_earlier_series(SnapshotParts& parts) {
  WEIR_ASSIGN(const std::set<SeriesId> unused, find_unused(parts));
  list_without(parts, unused);
  return ok();
}

}  // namespace weir::storage

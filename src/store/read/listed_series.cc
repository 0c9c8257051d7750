#include "store/read/listed_series.h"

#include <algorithm>
#include <set>

#include "span/reader.h"
#include "store/read/erased_rows.h"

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

// Takes out of `unused` those of `ids` that the span has written by `limit`. Gives those of which
// it has no row at all.
Result<std::set<SeriesId>> erase_written(const Stored& stored, Position limit,
                                         const std::vector<SeriesId>& ids,
                                         std::set<SeriesId>& unused) {
  std::set<SeriesId> without_rows(ids.begin(), ids.end());
  SpanReader reader(stored.span);
  reader.seek({.series = ids});
  for (Rows rows;;) {
    WEIR_ASSIGN(const BlockInfo* block, reader.next_block());
    if (block == nullptr) return without_rows;
    WEIR_TRY(reader.decode(*block, {.values = false, .series = ids}, rows));
    for (size_t row = 0; row < rows.size(); ++row) {
      without_rows.erase(rows.series[row]);
      if (rows.position[row] <= limit) unused.erase(rows.series[row]);
    }
  }
}

// Of the series that the last era uses at some time, those that it had not used by its limit.
// `unsure` gets those whose first row retention may have erased.
Result<std::set<SeriesId>> find_unused(const SnapshotParts& parts, std::set<SeriesId>& unsure) {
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
  for (const AppliedDeletion& deletion : deletions_in(era)) {
    if (deletion.position <= since) continue;
    for (const SeriesId id : deletion.series) {
      if (std::ranges::binary_search(doubtful, id)) unused.erase(id);
    }
  }
  for (auto piece = piece_at(parts, parts.eras.size() - 1, since + 1); piece != parts.pieces.end();
       ++piece) {
    Result<std::set<SeriesId>> without_rows =
        erase_written(piece->stored, era.limit, doubtful, unused);
    if (!without_rows.ok()) return piece->stored.blame(without_rows.status());
    if (piece->stored.header().expired_checksum != 0) unsure.merge(*without_rows);
  }
  if (since < era.floor.position) unsure.insert(doubtful.begin(), doubtful.end());
  return unused;
}

}  // namespace

void list_series(SnapshotParts& parts) { list_without(parts, {}); }

Status list_earlier_series(SnapshotParts& parts) {
  std::set<SeriesId> unsure;
  WEIR_ASSIGN(std::set<SeriesId> unused, find_unused(parts, unsure));
  std::vector<SeriesId> refused;
  for (const SeriesId id : unsure) {
    if (unused.erase(id) > 0) refused.push_back(*parts.eras.back().used_ids->to_store(id));
  }
  list_without(parts, unused);
  if (!refused.empty()) parts.guard = ErasedRows::of_whole_series(parts, refused);
  return ok();
}

}  // namespace weir::storage

#include "store/read/erased_rows.h"

#include "base/time.h"
#include "span/ahead.h"

namespace weir::storage {
namespace {

// In the ids of the era's lineage.
Result<std::vector<StampedAhead>> read_ahead(const SnapshotParts& parts, size_t era) {
  std::vector<StampedAhead> list = *parts.eras[era].erased_ahead;
  for (const Piece& piece : parts.pieces) {
    if (piece.era != era) continue;
    const Status read = add_erased_ahead(list, *piece.stored.span);
    if (!read.ok()) return piece.stored.blame(read);
  }
  for (const HiddenAhead& hidden : parts.hidden_ahead) {
    if (hidden.piece.era != era) continue;
    const Stored& stored = hidden.piece.stored;
    Status read = add_ahead(list, stored.span, hidden.after_ns);
    read.Update(add_erased_ahead(list, *stored.span));
    if (!read.ok()) return stored.blame(read);
  }
  return list;
}

}  // namespace

Result<std::shared_ptr<const ErasedRows>> ErasedRows::of(const SnapshotParts& parts, Status lack,
                                                         std::string remedy) {
  auto rows = std::make_shared<ErasedRows>();
  rows->lack_ = std::move(lack);
  rows->remedy_ = std::move(remedy);
  rows->catalog_ = parts.catalog;
  rows->erased_ = parts.erased;
  for (size_t era = 0; era < parts.eras.size(); ++era) {
    WEIR_ASSIGN(const std::vector<StampedAhead> list, read_ahead(parts, era));
    for (const StampedAhead& entry : list) {
      const std::optional<SeriesId> series = parts.eras[era].ids->to_store(entry.series);
      if (series) rows->ahead_[*series].push_back(entry);
    }
  }
  return rows;
}

Status ErasedRows::check(const Selection& selection) const {
  for (const SeriesId series : selection.series) {
    WEIR_TRY(check(series, selection.from_ns, selection.to_ns));
  }
  return ok();
}

Status ErasedRows::check_newest(const Selection& selection, const Rows& newest) const {
  for (size_t row = 0; const SeriesId series : selection.series) {
    const bool found = row < newest.size() && newest.series[row] == series;
    WEIR_TRY(check(series, found ? newest.time_ns[row++] : selection.from_ns, selection.to_ns));
  }
  return ok();
}

Status ErasedRows::check(SeriesId series, int64_t from_ns, int64_t to_ns) const {
  if (from_ns > to_ns) return ok();
  const SeriesView name = catalog_->name(series);
  const auto refuse = [&](const std::string& times) {
    return Status(lack_.code(),
                  fmt::format("{}, and this query may need some: those of '{} {}' {}. Leave that "
                              "series or those times out, or {}",
                              message_of(lack_), name.key, name.field, times, remedy_));
  };
  for (const Erased& erased : erased_) {
    if (from_ns <= erased.through_ns && series < erased.series_end &&
        (!erased.expired || erased.expired(name))) {
      return refuse("up to " + format_wall(erased.through_ns));
    }
  }
  const auto found = ahead_.find(series);
  if (found == ahead_.end()) return ok();
  for (const StampedAhead& ahead : found->second) {
    if (from_ns <= ahead.to_ns && to_ns >= ahead.from_ns) {
      return refuse(
          fmt::format("from {} to {}", format_wall(ahead.from_ns), format_wall(ahead.to_ns)));
    }
  }
  return ok();
}

}  // namespace weir::storage

#include "store/read/changes.h"

#include <algorithm>
#include <numeric>

#include "span/ahead.h"
#include "span/rows.h"
#include "span/thinned.h"
#include "store/read/deleted_samples.h"
#include "store/read/erased_rows.h"
#include "store/read/versions.h"

namespace weir {

using namespace storage;

namespace {

constexpr size_t kBatchRows = 8192;
// They are counted before the stride is given, which must not take long.
constexpr uint64_t kDeletedInStrideMax = 2'000'000;
constexpr uint64_t kLastWritePlace = kPlacesInTick - 2;

PieceList::Iterator first_piece_after(const SnapshotParts& parts, Position since) {
  return std::ranges::partition_point(parts.pieces, [&](const Piece& piece) {
    const EraView& era = parts.eras[piece.era];
    return era.shown(std::min(piece.stored.range().last, era.limit)) <= since;
  });
}

std::shared_ptr<const SnapshotParts> parts_after(const SnapshotParts& whole, Position since) {
  auto parts = std::make_shared<SnapshotParts>(with_writes_deleted_after(whole, since));
  parts->pieces = {std::make_shared<std::vector<Piece>>(),
                   {first_piece_after(whole, since), whole.pieces.end()}};
  return parts;
}

class WriteScan final : public Scan {
 public:
  WriteScan(const Snapshot& snapshot, Position since, const Selection& selection, bool values)
      : since_(since),
        versions_(parts_after(snapshot.parts(), since), selection,
                  {.positions = true, .values = values, .written_after = since},
                  DeletionIndex::of_expired(snapshot.parts(), selection), snapshot.progress()) {}

  Result<bool> next(Rows& rows) override {
    clear_rows(rows);
    while (rows.size() == 0) {
      if (versions_.finished()) return false;
      WEIR_TRY(versions_.fill(rows, no_summaries_));
      earlier_.clear();
      for (size_t row = 0; row < rows.size(); ++row) {
        if (rows.position[row] <= since_) earlier_.push_back(row);
      }
      earlier_.size() == rows.size() ? clear_rows(rows) : drop_rows(rows, earlier_);
    }
    return true;
  }

  const std::vector<RunSummary>& summaries() const override { return no_summaries_; }

 private:
  const Position since_;
  Versions versions_;
  std::vector<size_t> earlier_;
  std::vector<RunSummary> no_summaries_;
};

// Gives writes their sequence numbers.
class NumberedWrites {
 public:
  explicit NumberedWrites(std::unique_ptr<Scan> writes) : writes_(std::move(writes)) {}

  // `changes` is empty only at the end.
  Status next(Changes& changes) {
    for (bool more = true; more;) {
      WEIR_ASSIGN(more, writes_->next(changes.rows));
      if (held_.size() > 0) {
        append_rows(held_, changes.rows, 0, changes.rows.size());
        changes.rows = std::exchange(held_, {});
      }
      number(changes, more);
      if (changes.rows.size() > 0) break;
    }
    return ok();
  }

 private:
  void number(Changes& changes, bool more_may_come) {
    Rows& rows = changes.rows;
    changes.sequence.clear();
    std::vector<size_t> crowded_out;
    for (size_t row = 0; row < rows.size(); ++row) {
      const std::tuple tick(rows.series[row], rows.time_ns[row], rows.position[row]);
      place_ = std::exchange(last_, tick) == tick ? place_ + 1 : 0;
      if (place_ > kLastWritePlace && row > 0) {
        crowded_out.push_back(row - 1);
        continue;
      }
      changes.sequence.push_back(rows.position[row].value * kPlacesInTick +
                                 std::min(place_, kLastWritePlace));
    }
    if (more_may_come && place_ >= kLastWritePlace) {
      append_rows(held_, rows, rows.size() - 1, rows.size());
      crowded_out.push_back(rows.size() - 1);
      changes.sequence.pop_back();
    }
    drop_rows(rows, crowded_out);
  }

  std::unique_ptr<Scan> writes_;
  std::tuple<SeriesId, int64_t, Position> last_;
  uint64_t place_ = 0;
  Rows held_;  // a write in the last place, which the next may take from it
};

class MergedFeed final : public ChangeFeed {
 public:
  MergedFeed(const Snapshot& snapshot, Position since, const Selection& selection)
      : writes_(writes_after(snapshot, since, selection)), deleted_(snapshot, since, selection) {}

  Result<bool> next(Changes& changes) override {
    WEIR_ASSIGN(const DeletedSample* deleted, deleted_.peek());
    if (deleted == nullptr && row_ == waiting_.rows.size()) {
      WEIR_TRY(writes_.next(changes));
      return changes.rows.size() > 0;
    }
    clear_rows(changes.rows);
    changes.sequence.clear();
    if (row_ == waiting_.rows.size()) {
      WEIR_TRY(writes_.next(waiting_));
      row_ = 0;
    }
    while (changes.rows.size() < kBatchRows) {
      take_writes_before(deleted, changes);
      const bool needs_writes = row_ > 0 && row_ == waiting_.rows.size();
      if (deleted == nullptr || needs_writes) break;
      append_row(changes.rows, deleted->series, deleted->time_ns, {}, deleted->reach_ns,
                 deleted->position);
      changes.sequence.push_back((deleted->position.value + 1) * kPlacesInTick - 1);
      deleted_.pop();
      WEIR_ASSIGN(deleted, deleted_.peek());
    }
    return changes.rows.size() > 0;
  }

 private:
  void take_writes_before(const DeletedSample* deleted, Changes& changes) {
    const Rows& rows = waiting_.rows;
    const size_t begin = row_;
    while (row_ < rows.size() &&
           (deleted == nullptr || DeletedSample{rows.series[row_], rows.time_ns[row_],
                                                rows.position[row_]} <= *deleted)) {
      changes.sequence.push_back(waiting_.sequence[row_++]);
    }
    append_rows(changes.rows, rows, begin, row_);
  }

  NumberedWrites writes_;
  DeletedSamples deleted_;
  Changes waiting_;
  size_t row_ = 0;  // the first of those that has not been given
};

// A selected series of which the lapse hides rows that were written after `since`.
Result<std::optional<SeriesId>> find_hidden(const Snapshot& snapshot, const Lapse& lapse,
                                            Position since, Selection selection) {
  std::erase_if(selection.series,
                [&](SeriesId series) { return !lapse.expired(snapshot.catalog().name(series)); });
  const Position through = std::min(lapse.through, snapshot.position());
  if (selection.series.empty() || through <= since) return std::nullopt;
  WEIR_ASSIGN(const SnapshotPtr hidden, snapshot.as_of(through));
  auto parts = std::make_shared<SnapshotParts>(hidden->parts());
  // A stretch's copy does not tell which expired rows it had.
  for (const EraView& era : parts->eras) {
    if (era.stretch && era.shown(std::min(era.stretch->through, era.limit)) > since) {
      return selection.series.front();
    }
  }
  parts->lapses.clear();
  Rows rows;
  WriteScan scan(Snapshot(parts, snapshot.progress()), since, selection, false);
  WEIR_ASSIGN(const bool has_rows, scan.next(rows));
  return has_rows ? std::optional(rows.series.front()) : std::nullopt;
}

// Whether a rule that has thinned the file may be one for this series.
bool may_have_erased(const SnapshotParts& parts, const Stored& stored, const SeriesName& name) {
  if (!stored.file || std::ranges::count(parts.known_stages, stored.file->name().thinned) == 0)
    return true;
  return std::ranges::any_of(parts.erased, [&](const Erased& rows) {
    return rows.expired && rows.through_ns >= plausible_until(stored.header().last.wall_ns) &&
           rows.expired(SeriesView::of(name));
  });
}

// The same for any rule, and for rows that it has erased too.
Result<std::optional<SeriesName>> find_expired(const Snapshot& snapshot, Position since,
                                               const Selection& selection) {
  const SnapshotParts& parts = snapshot.parts();
  for (const Lapse& lapse : parts.lapses) {
    if (lapse.through <= since) continue;
    WEIR_ASSIGN(const auto series, find_hidden(snapshot, lapse, since, selection));
    if (series) return parts.catalog->name(*series).copy();
  }
  const auto is_selected = [&](const SeriesName& name) {
    const std::optional<SeriesId> id = parts.catalog->find(SeriesView::of(name));
    return id && std::ranges::binary_search(selection.series, *id);
  };
  LostSeries search;
  for (auto piece = first_piece_after(parts, since); piece != parts.pieces.end(); ++piece) {
    if (piece->stored.header().expired_checksum == 0) continue;
    const Status read = search.look_at(piece->stored.span, is_selected);
    if (!read.ok()) return piece->stored.blame(read);
    if (!search.lost().empty()) return *search.lost().begin();
    for (const NamedSeries& series : search.doubted()) {
      if (may_have_erased(parts, piece->stored, series.name)) return series.name;
    }
  }
  return std::nullopt;
}

Status check_floors(const SnapshotParts& parts, Position since) {
  for (size_t index = 0; const EraView& era : parts.eras) {
    const Position origin = index > 0 ? parts.breaks[index - 1].position : Position{};
    if (era.shown(era.floor.position) > std::max(since, origin)) return has_expired("some changes");
    ++index;
  }
  return ok();
}

// Names never expire, so series that began after the files that are gone had nothing in them.
bool began_after_floor(const SnapshotParts& parts, std::span<const SeriesId> series) {
  if (!parts.has_plant_ids) return false;
  const auto floor =
      std::ranges::find_if(parts.erased, [](const Erased& rows) { return !rows.expired; });
  return series.empty() || (floor != parts.erased.end() && series.front() >= floor->series_end);
}

Result<Stride> stride_of_writes(const Snapshot& snapshot, Position since, uint64_t rows) {
  const SnapshotParts& parts = snapshot.parts();
  double taken = 0;
  for (auto piece = first_piece_after(parts, since); piece != parts.pieces.end(); ++piece) {
    const EraView& era = parts.eras[piece->era];
    const SpanHeader& header = piece->stored.header();
    const Range range = piece->stored.range();
    const double density =
        static_cast<double>(header.row_count) / static_cast<double>(range.last - range.after);
    const Position from = std::max(since, era.shown(range.after));
    const auto rows_to = [&](Position position) {
      return taken + density * static_cast<double>(era.shown(position) - from);
    };
    Position end = std::min(range.last, era.limit);
    if (rows_to(end) <= static_cast<double>(rows)) {
      taken = rows_to(end);
      continue;
    }
    // A span that is cut is read twice, so it is cut only if it is much too long.
    if (rows_to(end) > 2 * static_cast<double>(rows)) {
      const auto positions = static_cast<uint64_t>((static_cast<double>(rows) - taken) / density);
      WEIR_ASSIGN(end, end_of_tick(piece->stored, from - era.offset + positions + 1));
    }
    return Stride{era.shown(end), header.series_after, static_cast<uint64_t>(rows_to(end))};
  }
  return Stride{snapshot.position(), snapshot.registered(), static_cast<uint64_t>(taken)};
}

// Stops once it has passed `enough`.
Result<uint64_t> count_samples(const Snapshot& before, const Deletion& deletion, uint64_t enough) {
  const auto scan =
      before.scan({deletion.series, deletion.from_ns, deletion.to_ns}, {.values = false});
  uint64_t count = 0;
  for (Rows rows; count <= enough; count += rows.size()) {
    WEIR_ASSIGN(const bool more, scan->next(rows));
    if (!more) break;
  }
  return count;
}

}  // namespace

std::unique_ptr<Scan> writes_after(const Snapshot& snapshot, Position since,
                                   const Selection& selection, bool values) {
  return std::make_unique<WriteScan>(snapshot, since, selection, values);
}

Result<std::unique_ptr<ChangeFeed>> ChangeFeed::open(const Snapshot& snapshot, Position since,
                                                     const Selection& selection) {
  const SnapshotParts& parts = snapshot.parts();
  if (!began_after_floor(parts, selection.series)) WEIR_TRY(check_floors(parts, since));
  if (parts.guard) WEIR_TRY(parts.guard->check_confirmed(selection));
  WEIR_ASSIGN(const std::optional<SeriesName> expired, find_expired(snapshot, since, selection));
  if (expired) return has_expired(fmt::format("changes of '{} {}'", expired->key, expired->field));
  return std::make_unique<MergedFeed>(snapshot, since, selection);
}

bool has_all_changes_after(const Snapshot& snapshot, Position since) {
  return check_floors(snapshot.parts(), since).ok();
}

Result<Stride> stride_from(const Snapshot& snapshot, Position since, uint64_t rows) {
  if (!has_all_changes_after(snapshot, since)) {
    return Stride{snapshot.position(), snapshot.registered()};
  }
  WEIR_ASSIGN(Stride stride, stride_of_writes(snapshot, since, rows));
  WEIR_ASSIGN(const SnapshotPtr reached, snapshot.as_of(stride.position));
  if (deletions_of(reached->parts(), {}, since).empty()) return stride;
  std::vector<SeriesId> all(snapshot.series_count());
  std::iota(all.begin(), all.end(), 0);
  uint64_t room = std::min(rows, kDeletedInStrideMax);
  for (const Deletion& deletion : deletions_of(reached->parts(), all, since)) {
    WEIR_ASSIGN(const SnapshotPtr before, snapshot.as_of(deletion.position - 1));
    // If they cannot be read, that is for a reader who wants them to find out.
    const uint64_t count = count_samples(*before, deletion, room).value_or(room + 1);
    if (count > room) {
      const bool is_first = before->position() <= since;
      const Piece& piece = *first_piece_after(snapshot.parts(), before->position());
      return Stride{is_first ? deletion.position : before->position(),
                    piece.stored.header().series_after, rows};
    }
    room -= count;
    stride.rows += count;
  }
  return stride;
}

}  // namespace weir

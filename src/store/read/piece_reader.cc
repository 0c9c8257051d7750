#include "store/read/piece_reader.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "span/short_reads.h"
#include "store/cold/cold_file.h"
#include "store/read/block_positions.h"

namespace weir::storage {

bool may_hold(const SpanHeader& header, const Slice& slice) {
  return header.row_count > 0 && header.min_time_ns <= slice.to_ns &&
         header.max_time_ns >= slice.from_ns && !slice.lineage_ids.empty() &&
         slice.lineage_ids.front() < header.series_after;
}

bool is_ruled_out(const Stored& stored, const Slice& slice) {
  return stored.cold && TimeMap::is_needed(stored.header()) &&
         stored.cold->rules_out(slice.lineage_ids, slice.from_ns, slice.to_ns);
}

void drop_rows(Rows& rows, std::span<const size_t> dropped) {
  const auto close_up = [&](auto& column) {
    if (column.empty() || dropped.empty()) return;
    auto end = column.begin() + dropped.front();
    for (size_t i = 0; i < dropped.size(); ++i) {
      const size_t next = i + 1 < dropped.size() ? dropped[i + 1] : column.size();
      end = std::copy(column.begin() + dropped[i] + 1, column.begin() + next, end);
    }
    column.erase(end, column.end());
  };
  close_up(rows.series);
  close_up(rows.time_ns);
  close_up(rows.type);
  close_up(rows.bits);
  close_up(rows.position);
}

PieceReader::PieceReader(const Piece& piece, const EraView& era, const Slice& slice)
    : stored_(piece.stored), era_(era), slice_(slice), reader_(piece.stored.span) {}

Status PieceReader::resolve() {
  const std::optional<Stretch>& stretch = era_.stretch;
  if (resolved_ || !stretch || stored_.range().after >= stretch->through) return ok();
  WEIR_ASSIGN(stored_, stretch->resolve(stored_, era_.limit, *slice_.progress));
  reader_ = SpanReader(stored_.span);
  resolved_ = true;
  return ok();
}

void PieceReader::release_memory() {
  reader_ = SpanReader(stored_.span);
  positioned_ = false;
  forget_ticks();
}

Result<const BlockInfo*> PieceReader::next_block() {
  if (stored_.range().last <= era_.repeated) return nullptr;
  if (!positioned_ && is_ruled_out(stored_, slice_)) return nullptr;
  if (stored_.cold && ShortReads::cache() != nullptr)
    return too_large("the scan needs the cold store");
  if (!std::exchange(positioned_, true)) {
    WEIR_TRY(report_progress());
    WEIR_TRY(resolve());
    const auto series = std::span(slice_.lineage_ids).subspan(first_choice(given_series_));
    reader_.seek({series, slice_.from_ns, slice_.to_ns});
    if (slice_.written_after && stored_.file && wanted_writes() != stored_.range()) {
      block_positions_ = BlockPositions::of(stored_.span);
    }
  }
  const ColdReach reach(wanted_until_);
  for (;;) {
    const Result<const BlockInfo*> block = reader_.next_block();
    if (!block.ok()) return stored_.blame(block.status());
    if (*block == nullptr) return nullptr;
    if ((*block)->offset <= given_offset_) continue;
    if (block_positions_ && !block_positions_->may_hold((*block)->offset, wanted_writes()))
      continue;
    given_series_ = (*block)->first_series;
    given_offset_ = (*block)->offset;
    if (stored_.cold && given_offset_ >= wanted_until_) wanted_until_ = reader_.wanted_until();
    return *block;
  }
}

size_t PieceReader::first_choice(SeriesId lineage_id, size_t choice) const {
  return gallop(slice_.lineage_ids, choice, slice_.lineage_ids.size(), lineage_id);
}

Status PieceReader::report_progress() const {
  return *slice_.progress ? (*slice_.progress)() : ok();
}

bool PieceReader::may_hide(const DeletedRange& range) const {
  return range.position > era_.shown(stored_.range().after) &&
         range.spares < era_.shown(era_.limit);
}

auto PieceReader::reach_of(const Timeline& timeline, const BlockInfo& block) const -> Reach {
  Reach reach = Reach::none;
  for (const DeletedRange& range : overlapping(timeline, block.min_time_ns, block.max_time_ns)) {
    if (!may_hide(range)) continue;
    if (range.position < era_.shown(stored_.range().last)) return Reach::by_position;
    reach = Reach::by_time;
  }
  return reach;
}

auto PieceReader::reach_of_deletions(const BlockInfo& block) const -> Reach {
  Reach reach = Reach::none;
  if (reach_of(slice_.deletions->of_any_series(), block) == Reach::none) return reach;
  absl::flat_hash_set<const Timeline*> seen;
  for (size_t choice = first_choice(block.first_series);
       choice < slice_.lineage_ids.size() && slice_.lineage_ids[choice] <= block.last_series &&
       reach != Reach::by_position;
       ++choice) {
    for (const Timeline* timeline : slice_.deletions->of(slice_.store_ids[choice])) {
      if (seen.insert(timeline).second) reach = std::max(reach, reach_of(*timeline, block));
    }
  }
  return reach;
}

bool PieceReader::has_repeats() const {
  return !resolved_ && stored_.range().after < era_.repeated;
}

bool PieceReader::is_cut() const { return has_repeats() || stored_.range().last > era_.limit; }

Range PieceReader::wanted_writes() const {
  const Position after = std::max(*slice_.written_after, era_.shown(stored_.range().after));
  return {after - era_.offset, std::min(stored_.range().last, era_.limit)};
}

bool PieceReader::may_hide(const BlockInfo& block) const {
  return is_cut() || reach_of_deletions(block) != Reach::none;
}

Status PieceReader::decode(const BlockInfo& block, Columns columns, Rows& rows) {
  WEIR_TRY(report_progress());
  const Reach reach = is_cut() ? Reach::by_position : reach_of_deletions(block);
  const bool positions = columns.positions;
  columns.series = slice_.lineage_ids;
  columns.positions = positions || reach == Reach::by_position;
  if (columns.positions && !tick_reader_) tick_reader_.emplace(stored_.span);
  SpanReader& reader = columns.positions ? *tick_reader_ : reader_;
  const ColdReach cold_reach(wanted_until_);
  const Status decoded = reader.decode(block, columns, rows);
  if (!decoded.ok()) return stored_.blame(decoded);
  if (block_positions_ && rows.position.size() == block.row_count && block.row_count > 0) {
    block_positions_->note(block.offset, rows.position);
  }
  if (era_.offset != 0) {
    for (Position& position : rows.position) position = era_.shown(position);
  }
  if (reach != Reach::none) WEIR_TRY(hide(rows));
  if (!positions) rows.position.clear();
  return ok();
}

Status PieceReader::hide_repeats(const Rows& rows, std::vector<bool>& hidden) {
  if (!has_repeats()) return ok();
  if (!new_after_) {
    WEIR_ASSIGN(new_after_, end_of_tick(stored_, era_.repeated));
  }
  for (size_t row = 0; row < rows.size(); ++row) {
    if (rows.position[row] <= era_.shown(*new_after_)) hidden[row] = true;
  }
  return ok();
}

// Rows and ranges leap over each other, so the cost follows whichever are fewer.
void PieceReader::hide_deleted(const Timeline& timeline, const Rows& rows, Run run,
                               std::vector<bool>& hidden) const {
  auto range = timeline.begin();
  for (size_t row = run.begin; row < run.end;) {
    range = std::ranges::lower_bound(range, timeline.end(), rows.time_ns[row], {},
                                     &DeletedRange::to_ns);
    if (range == timeline.end()) return;
    row = gallop(rows.time_ns, row, run.end, range->from_ns);
    for (; row < run.end && rows.time_ns[row] <= range->to_ns; ++row) {
      if (!may_hide(*range)) continue;
      if (rows.position.empty() || rows.position[row] <= range->position) hidden[row] = true;
    }
  }
}

Status PieceReader::hide(Rows& rows) {
  std::vector<bool> hidden(rows.size());
  WEIR_TRY(hide_repeats(rows, hidden));
  for (auto run = find_run(rows, 0, 0); run; run = find_run(rows, run->choice + 1, run->end)) {
    for (const Timeline* timeline : slice_.deletions->of(slice_.store_ids[run->choice])) {
      hide_deleted(*timeline, rows, *run, hidden);
    }
  }
  const Position limit = era_.shown(era_.limit);
  std::vector<size_t> dropped;
  for (size_t row = 0; row < rows.size(); ++row) {
    if (hidden[row] || (!rows.position.empty() && rows.position[row] > limit))
      dropped.push_back(row);
  }
  drop_rows(rows, dropped);
  return ok();
}

std::optional<Run> PieceReader::find_run(const Rows& rows, size_t choice, size_t row) const {
  const std::vector<SeriesId>& ids = slice_.lineage_ids;
  while (row < rows.size()) {
    choice = first_choice(rows.series[row], choice);
    if (choice >= ids.size()) break;
    Run run{.choice = choice, .begin = gallop(rows.series, row, rows.size(), ids[choice])};
    run.end = row = gallop(rows.series, run.begin, rows.size(), ids[choice] + 1);
    run.begin = gallop(rows.time_ns, run.begin, run.end, slice_.from_ns);
    if (run.begin < run.end && rows.time_ns[run.end - 1] > slice_.to_ns) {
      run.end = gallop(rows.time_ns, run.begin, run.end, slice_.to_ns + 1);
    }
    if (run.begin < run.end) return run;
  }
  return std::nullopt;
}

}  // namespace weir::storage

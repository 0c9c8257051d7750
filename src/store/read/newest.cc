// Finds each series' latest row by reading spans from the newest back, until no older span can hold
// a later one.
#include <algorithm>
#include <map>

#include "span/rows.h"
#include "store/read/cover.h"
#include "store/read/erased_rows.h"
#include "store/read/read_ahead.h"
#include "store/read/scan_memory.h"
#include "store/read/write_times.h"

namespace weir {

using namespace storage;

namespace {

constexpr int64_t kTimeMin = std::numeric_limits<int64_t>::min();
constexpr int64_t kTimeMax = std::numeric_limits<int64_t>::max();

// `implausible` is for series known to have no other rows, and only lets the search skip spans.
enum class Counted { all, plausible, implausible };

struct Seeker {
  SeriesId series = 0;
  Position known_through;  // `sample` is the answer among the rows up to here
  bool found_now = false;  // in this search, and so later in write order than all that is left
  Sample sample;
  int64_t least_left_out_ns = kTimeMax;  // among the implausible rows that were met
  int64_t passed_over_ns = kTimeMin;     // the latest of them

  void take(Sample later) {
    found_now = true;
    sample = std::move(later);
  }

  bool beaten_by(int64_t time_ns) const {
    return !sample.found || time_ns > sample.time_ns || (!found_now && time_ns == sample.time_ns);
  }
};

class Search {
 public:
  Search(const SnapshotParts& parts, const Selection& selection, Counted counted,
         const Progress& progress)
      : parts_(parts),
        counted_(counted),
        selection_(selection),
        slice_{.from_ns = selection.from_ns,
               .to_ns = selection.to_ns,
               .deletions = &deletions_,
               .progress = &progress} {}

  Status run(std::span<Seeker* const> seekers) {
    const PieceList& pieces = parts_.pieces;
    const size_t first = first_unknown(seekers);
    if (first == pieces.size()) return ok();
    WEIR_ASSIGN(deletions_, DeletionIndex::of_all(parts_, selection_, *slice_.progress));
    const std::vector<int64_t> sure_until =
        counted_ == Counted::all ? std::vector<int64_t>() : surely_plausible_until(parts_);
    std::vector<int64_t> latest_through(pieces.size());  // in this piece or an older one
    for (size_t i = first; i < pieces.size(); ++i) {
      latest_through[i] = std::max(i > first ? latest_through[i - 1] : kTimeMin,
                                   std::min(pieces[i].stored.header().max_time_ns, slice_.to_ns));
    }
    ReadAhead ahead;
    std::vector<const Cover*> covers = covers_of(parts_, slice_.from_ns, slice_.to_ns);
    size_t cover_begin = 0;  // of the last one
    for (size_t i = pieces.size(); i-- > first;) {
      if (latest_through[i] < selection_.from_ns) break;
      const Piece& piece = pieces[i];
      if (i + 1 == pieces.size() || piece.era != pieces[i + 1].era) {
        open_era(piece.era, seekers);
      } else if (i + 1 == cover_begin) {
        resting_.insert(resting_.end(), open_.begin(), open_.end());
        open_era(piece.era, resting_);
      }
      if (!covers.empty() && covers.back()->end == i + 1) {
        cover_begin = covers.back()->begin;
        close_settled(piece, latest_through[i]);
        consult(*covers.back());
        covers.pop_back();
      }
      const SpanHeader& header = piece.stored.header();
      if (!may_hold(header, slice_)) continue;
      sure_until_ns_ = sure_until.empty() ? kTimeMax : sure_until[i];
      if (counted_ == Counted::implausible && header.max_time_ns <= sure_until_ns_) continue;
      if (unpruned_rows_ >= open_.size()) close_settled(piece, latest_through[i]);
      if (open_.empty()) continue;
      if (piece.stored.cold) {
        ahead.advance(pieces.size() - i, slice_, 0, ReadAhead::Part::blocks, [&](size_t back) {
          const Piece* older = back <= pieces.size() ? &pieces[pieces.size() - back] : nullptr;
          return older && older->era == piece.era ? older : nullptr;
        });
      }
      WEIR_TRY(read(piece));
    }
    return ok();
  }

 private:
  // A span may go on past its lineage's end, where the shown positions are the next one's.
  Position last_read_of(const Piece& piece) const {
    const EraView& era = parts_.eras[piece.era];
    return era.shown(std::min(piece.stored.range().last, era.limit));
  }

  // The pieces before it hold nothing that some seeker does not know of.
  size_t first_unknown(std::span<Seeker* const> seekers) const {
    Position known{UINT64_MAX};
    for (const Seeker* seeker : seekers) known = std::min(known, seeker->known_through);
    if (known == Position{}) return 0;
    size_t first = parts_.pieces.size();
    while (first > 0 && last_read_of(parts_.pieces[first - 1]) > known) --first;
    return first;
  }

  void open_era(size_t era, std::span<Seeker* const> seekers) {
    std::vector<std::pair<SeriesId, Seeker*>> by_id;
    for (Seeker* seeker : seekers) {
      if (const auto id = parts_.eras[era].ids->to_lineage(seeker->series)) {
        by_id.emplace_back(*id, seeker);
      }
    }
    if (!std::ranges::is_sorted(by_id)) std::ranges::sort(by_id);
    open_.clear();
    slice_.lineage_ids.clear();
    slice_.store_ids.clear();
    for (const auto& [id, seeker] : by_id) {
      open_.push_back(seeker);
      slice_.lineage_ids.push_back(id);
      slice_.store_ids.push_back(seeker->series);
    }
    unpruned_rows_ = open_.size();
    narrow_times();
  }

  // No row from before every open series' best one matters. One series that is stamped far ahead
  // keeps all others open, and their files are then passed over by this.
  void narrow_times() {
    int64_t least_ns = kTimeMax;
    for (const Seeker* seeker : open_)
      least_ns = std::min(least_ns, seeker->sample.found ? seeker->sample.time_ns : kTimeMin);
    slice_.from_ns = std::max(selection_.from_ns, least_ns);
  }

  // Costs a step per open series, so it waits until reading has cost as much.
  void close_settled(const Piece& piece, int64_t latest_ns) {
    const SpanHeader& header = piece.stored.header();
    const Position last = last_read_of(piece);
    size_t kept = 0;
    for (size_t i = 0; i < open_.size(); ++i) {
      if (slice_.lineage_ids[i] >= header.series_after || open_[i]->known_through >= last ||
          !open_[i]->beaten_by(latest_ns)) {
        continue;
      }
      open_[kept] = open_[i];
      slice_.lineage_ids[kept] = slice_.lineage_ids[i];
      slice_.store_ids[kept++] = slice_.store_ids[i];
    }
    open_.resize(kept);
    slice_.lineage_ids.resize(kept);
    slice_.store_ids.resize(kept);
    unpruned_rows_ = 0;
    narrow_times();
  }

  // Those seekers for which the rollup can answer rest while its pieces are read.
  void consult(const Cover& cover) {
    RollupReader reader(cover.rollup);
    std::vector<Seeker*> reading;
    resting_.clear();
    for (size_t i = 0; i < open_.size(); ++i) {
      const Result<const RollupEntry*> entry = reader.find(slice_.lineage_ids[i]);
      const bool is_answered =
          entry.ok() &&
          (*entry == nullptr || answer(*open_[i], reader, **entry, cover.shown_in(parts_)));
      (is_answered ? resting_ : reading).push_back(open_[i]);
    }
    open_era(cover.era, reading);
  }

  bool answer(Seeker& seeker, const RollupReader& reader, const RollupEntry& entry,
              Range written) const {
    // A busier series has rows in most files.
    constexpr uint64_t kRowsMax = 1000;
    if (entry.kept != RollupEntry::Kept::none) return entry.kept == RollupEntry::Kept::all;
    const Summary* last = &entry.whole;
    if (last->first_ns > slice_.to_ns) return true;
    Result<Track> track = Track{};
    if (last->last_ns > slice_.to_ns) {
      if (entry.whole.count > kRowsMax) return false;
      track = reader.track(entry);
      if (!track.ok()) return false;
      last = &*--std::ranges::upper_bound(track->summaries, slice_.to_ns, {}, &Summary::first_ns);
    }
    const int64_t time_ns = last->last_ns;
    if (time_ns < slice_.from_ns || !seeker.beaten_by(time_ns)) return true;
    const bool counts =
        counted_ != Counted::plausible || (last == &entry.whole && entry.ends_plausibly);
    if (!counts || time_ns > slice_.to_ns || last->kind == Summary::Kind::blind_hole ||
        deletions_.hidden(seeker.series, time_ns, time_ns, written) !=
            DeletionIndex::Hidden::none) {
      return false;
    }
    seeker.take({true, last->type, time_ns, last->last_bits, last->text});
    return true;
  }

  Status read(const Piece& piece) {
    PieceReader reader(piece, parts_.eras[piece.era], slice_);
    std::vector<BlockInfo> blocks;
    for (;;) {
      WEIR_ASSIGN(const BlockInfo* block, reader.next_block());
      if (!block) break;
      blocks.push_back(*block);
    }
    boundaries_.clear();
    const Position last = last_read_of(piece);
    for (auto block = blocks.rbegin(); block != blocks.rend(); ++block) {
      if (!may_improve(*block, reader.first_choice(block->first_series), last)) continue;
      const bool doubtful = counted_ == Counted::plausible && block->max_time_ns > sure_until_ns_;
      if (block->has_summary && block->summary.type != ValueType::string && !doubtful &&
          block->max_time_ns <= slice_.to_ns && !reader.may_hide(*block)) {
        open_[reader.first_choice(block->first_series)]->take(
            {true, block->summary.type, block->max_time_ns, block->summary.last_bits});
        continue;
      }
      WEIR_TRY(reader.decode(*block, {.positions = doubtful}, rows_));
      for (auto run = reader.find_run(rows_, 0, 0); run;
           run = reader.find_run(rows_, run->choice + 1, run->end)) {
        if (open_[run->choice]->known_through < last) WEIR_TRY(consider(piece, *run));
      }
    }
    unpruned_rows_ += piece.stored.header().row_count;
    return ok();
  }

  bool may_improve(const BlockInfo& block, size_t choice, Position last) const {
    const int64_t latest_ns = std::min(block.max_time_ns, slice_.to_ns);
    for (; choice < open_.size() && slice_.lineage_ids[choice] <= block.last_series; ++choice) {
      if (open_[choice]->known_through < last && open_[choice]->beaten_by(latest_ns)) return true;
    }
    return false;
  }

  Status consider(const Piece& piece, const Run& run) {
    Seeker& seeker = *open_[run.choice];
    for (size_t row = run.end; row-- > run.begin;) {
      if (!seeker.beaten_by(rows_.time_ns[row])) break;
      WEIR_ASSIGN(const bool counts, plausible(piece, row));
      if (!counts) {
        seeker.least_left_out_ns = std::min(seeker.least_left_out_ns, rows_.time_ns[row]);
        seeker.passed_over_ns = std::max(seeker.passed_over_ns, rows_.time_ns[row]);
        continue;
      }
      seeker.take({true, rows_.type[row], rows_.time_ns[row], rows_.bits[row]});
      if (rows_.type[row] != ValueType::string) continue;
      seeker.sample.text = rows_.texts[rows_.bits[row]];
      WEIR_TRY(texts_.keep(2 * seeker.sample.text.size()));  // the answer has a copy
    }
    return ok();
  }

  Result<bool> plausible(const Piece& piece, size_t row) {
    const int64_t time_ns = rows_.time_ns[row];
    if (counted_ != Counted::plausible || time_ns <= sure_until_ns_) return true;
    if (boundaries_.empty()) {
      WEIR_ASSIGN(boundaries_, all_boundaries(piece.stored));
    }
    const Position written = rows_.position[row] - parts_.eras[piece.era].offset;
    const auto boundary = std::ranges::lower_bound(boundaries_, written, {}, &Boundary::position);
    return boundary != boundaries_.end() && time_ns <= plausible_until(boundary->wall_ns);
  }

  const SnapshotParts& parts_;
  Counted counted_;
  const Selection& selection_;
  DeletionIndex deletions_;
  Slice slice_;
  std::vector<Seeker*> open_;     // in the slice's order
  std::vector<Seeker*> resting_;  // through the pieces of one rollup
  size_t unpruned_rows_ = 0;
  Rows rows_;
  int64_t sure_until_ns_ = 0;         // of the piece being read
  std::vector<Boundary> boundaries_;  // of the piece being read, once needed
  ScanMemory texts_;
};

// Once the plant's clock has stepped back, a row that was left out may be a correction of the one
// that was found.
Status heed_corrections(const SnapshotParts& parts, std::vector<Seeker>& seekers,
                        const Progress& progress) {
  std::map<int64_t, std::vector<Seeker*>> by_time;
  for (Seeker& seeker : seekers) {
    if (!seeker.sample.found || seeker.least_left_out_ns > seeker.sample.time_ns) continue;
    by_time[seeker.sample.time_ns].push_back(&seeker);
    seeker = {.series = seeker.series, .passed_over_ns = seeker.passed_over_ns};
  }
  for (const auto& [time_ns, doubted] : by_time) {
    Selection instant{.from_ns = time_ns, .to_ns = time_ns};
    for (const Seeker* seeker : doubted) instant.series.push_back(seeker->series);
    WEIR_TRY(Search(parts, instant, Counted::all, progress).run(doubted));
  }
  return ok();
}

void recall(const SnapshotParts& parts, std::vector<Seeker>& seekers) {
  const std::lock_guard lock(parts.memo->mutex);
  for (Seeker& seeker : seekers) {
    if (seeker.series >= parts.memo->by_series.size()) break;
    const NewestMemo::Entry& entry = parts.memo->by_series[seeker.series];
    if (entry.through > parts.last.position) continue;
    seeker.known_through = entry.through;
    seeker.sample = entry.sample;
    seeker.passed_over_ns = entry.passed_over_ns;
  }
}

void remember(const SnapshotParts& parts, const std::vector<Seeker>& seekers) {
  constexpr size_t kTextBytesMax = 256;
  const std::lock_guard lock(parts.memo->mutex);
  std::vector<NewestMemo::Entry>& entries = parts.memo->by_series;
  entries.resize(std::max<size_t>(entries.size(), parts.series_count));
  for (const Seeker& seeker : seekers) {
    if (seeker.series < entries.size() && entries[seeker.series].through < parts.last.position &&
        seeker.sample.text.size() <= kTextBytesMax) {
      entries[seeker.series] = {parts.last.position, seeker.sample, seeker.passed_over_ns};
    }
  }
}

PlausibleRows rows_of(const std::vector<Seeker>& seekers) {
  PlausibleRows found;
  Rows& rows = found.rows;
  for (const Seeker& seeker : seekers) {
    const Sample& sample = seeker.sample;
    if (!sample.found) continue;
    if (seeker.passed_over_ns > sample.time_ns) {
      found.passed_over_ns[seeker.series] = seeker.passed_over_ns;
    }
    if (sample.type == ValueType::string) {
      append_text_row(rows, seeker.series, sample.time_ns, sample.text, Position{});
    } else {
      append_row(rows, seeker.series, sample.time_ns, sample.type, sample.bits, Position{});
    }
  }
  rows.position.clear();
  return found;
}

// Fills `seekers`, and points to each.
std::vector<Seeker*> seek_all(const Selection& selection, std::vector<Seeker>& seekers) {
  seekers.reserve(selection.series.size());
  std::vector<Seeker*> all;
  all.reserve(selection.series.size());
  for (const SeriesId series : selection.series)
    all.push_back(&seekers.emplace_back(Seeker{series}));
  return all;
}

}  // namespace

Result<std::vector<std::optional<int64_t>>> storage::latest_plausible_ns(
    const Snapshot& snapshot, const Selection& selection) {
  std::vector<Seeker> seekers;
  WEIR_TRY(Search(snapshot.parts(), selection, Counted::plausible, snapshot.progress())
               .run(seek_all(selection, seekers)));
  std::vector<std::optional<int64_t>> times_ns(seekers.size());
  for (size_t i = 0; i < seekers.size(); ++i) {
    if (seekers[i].sample.found) times_ns[i] = seekers[i].sample.time_ns;
  }
  return times_ns;
}

Result<PlausibleRows> Snapshot::find_newest(const Selection& selection,
                                            bool plausible_first) const {
  *parts_->was_read = true;
  std::vector<Seeker> seekers;
  std::vector<Seeker*> wanted = seek_all(selection, seekers);
  const bool open_ended = selection.to_ns == kTimeMax;
  const bool memorable = open_ended && selection.from_ns == kTimeMin && parts_->memo;
  if (memorable) recall(*parts_, seekers);
  WEIR_TRY(
      Search(*parts_, selection, plausible_first ? Counted::plausible : Counted::all, progress_)
          .run(wanted));
  WEIR_TRY(heed_corrections(*parts_, seekers, progress_));
  if (memorable) remember(*parts_, seekers);

  std::erase_if(wanted, [](const Seeker* seeker) { return seeker->sample.found; });
  if (plausible_first && !wanted.empty()) {
    for (Seeker* seeker : wanted) seeker->known_through = {};
    WEIR_TRY(Search(*parts_, selection, Counted::implausible, progress_).run(wanted));
  }
  PlausibleRows found = rows_of(seekers);
  if (parts_->guard) WEIR_TRY(parts_->guard->check_newest(selection, found.rows));
  return found;
}

}  // namespace weir

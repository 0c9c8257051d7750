#include "store/read/versions.h"

#include <algorithm>

#include "span/rows.h"
#include "store/read/scan_memory.h"

namespace weir::storage {
namespace {

// A batch ends once it has cost this much: a row counts 1, and so do 512 bytes of text.
constexpr size_t kBatchCost = 8192;
constexpr size_t kTextBytesPerCost = 512;
constexpr size_t kSummaryCost = 8;
constexpr size_t kPassedPerCost = 8;
// Beyond this many files, a cursor that must wait is parked: it lets go of its index page and of
// most of its block, and reads them again when it needs them. 512 at about 150 kB are 77 MB.
constexpr size_t kOpenFilesMax = 512;
// What the parked cursors keep of their blocks, in equal shares: at 29 bytes a row, 116 MB.
constexpr size_t kParkedRowsMax = 4'000'000;
constexpr size_t kSpareRowsMax = 16;
// Roughly, for ScanMemory.
constexpr size_t kRowBytes = 29;
constexpr size_t kIndexPageBytes = 16 << 10;
constexpr size_t kPositionBytes = 16;
// A bound for tables of ticks. A tick has at least two positions and takes 32 bytes: 128 MB.
constexpr uint64_t kPositionsHeldMax = 8'000'000;

size_t text_bytes(const Rows& rows) {
  size_t bytes = 0;
  for (const std::string& text : rows.texts) bytes += sizeof(std::string) + text.size();
  return bytes;
}

size_t row_cost(const Rows& rows) {
  size_t longest = 0;
  for (const std::string& text : rows.texts) longest = std::max(longest, text.size());
  return 1 + longest / kTextBytesPerCost;
}

}  // namespace

struct Versions::Cursor {
  PieceReader reader;
  const Piece* piece = nullptr;
  const Slice* slice = nullptr;
  bool open = false;  // counted among the open files
  bool ended = false;
  uint64_t positions = 0;
  bool within_budget = false;  // for its table of ticks
  BlockInfo block;
  bool continues = false;  // the block begins by rewriting the last row of the one before
  bool decoded = false;
  Run run;  // until decoded, only the choice
  Rows rows;
  size_t rows_dropped = 0;  // by parking, from the block's start
  bool cut_short = false;   // by parking, so the block has rows after these
  size_t row_cost = 1;
  size_t text_bytes = 0;
  ScanMemory memory;

  void account() {
    memory.hold(rows.time_ns.capacity() * kRowBytes + (decoded ? text_bytes : 0) +
                (open ? kIndexPageBytes : 0) + (within_budget ? positions * kPositionBytes : 0));
  }

  Key key(uint32_t index) const {
    const int64_t time_ns =
        decoded ? rows.time_ns[run.begin] : std::max(block.min_time_ns, slice->from_ns);
    return {slice->store_ids[run.choice], index, time_ns, decoded};
  }
};

Versions::Versions(std::shared_ptr<const SnapshotParts> parts, Selection selection,
                   ScanOptions options, DeletionIndex deletions, Progress progress,
                   Needless needless)
    : parts_(std::move(parts)),
      selection_(std::move(selection)),
      options_(std::move(options)),
      deletions_(std::move(deletions)),
      progress_(std::move(progress)),
      needless_(needless) {
  *parts_->was_read = true;
}

Versions::~Versions() = default;

Status Versions::fill(Rows& rows, std::vector<RunSummary>& summaries) {
  for (size_t cost = 0; cost < kBatchCost && !finished();) {
    if (heap_.empty()) {
      WEIR_TRY(begin_group());
      continue;
    }
    Cursor& cursor = cursors_[heap_.front().cursor];
    if (cursor.decoded) {
      prefetch(heap_.front().cursor + 2);
      const size_t passed = pass_needless(cursor);
      cost += passed > 0 ? 1 + passed / kPassedPerCost : take_rows(cursor, rows) * cursor.row_cost;
      if (cursor.run.begin == cursor.run.end) {
        WEIR_TRY(begin_run(cursor, cursor.run.choice + 1, cursor.run.end));
      }
    } else if (summarize(cursor, summaries)) {
      cost += kSummaryCost;
      WEIR_TRY(next_block(cursor));
    } else {
      if (cursor.piece->stored.cold) read_ahead(heap_.front().cursor);
      WEIR_TRY(decode(cursor, 0));
    }
    reorder_top();
    if (!heap_.empty() && &cursors_[heap_.front().cursor] != &cursor) park_if_crowded(cursor);
  }
  return ok();
}

bool Versions::may_rewrite(SeriesId series, int64_t time_ns) const {
  return !heap_.empty() && heap_.front().series == series && heap_.front().time_ns <= time_ns;
}

// A group is the next series that every lineage stores in the same order: all of them, unless a
// rebuilt plant numbered its series differently.
void Versions::choose_group() {
  const std::vector<EraView>& eras = parts_->eras;
  slices_.assign(eras.size(), {.from_ns = selection_.from_ns,
                               .to_ns = selection_.to_ns,
                               .deletions = &deletions_,
                               .progress = &progress_,
                               .written_after = options_.written_after});
  for (; next_series_ < selection_.series.size(); ++next_series_) {
    const SeriesId series = selection_.series[next_series_];
    for (size_t era = 0; era < eras.size(); ++era) {
      const std::optional<SeriesId> id = eras[era].ids->to_lineage(series);
      const std::vector<SeriesId>& ids = slices_[era].lineage_ids;
      if (id && !ids.empty() && *id < ids.back()) return;
    }
    for (size_t era = 0; era < eras.size(); ++era) {
      if (const std::optional<SeriesId> id = eras[era].ids->to_lineage(series)) {
        slices_[era].lineage_ids.push_back(*id);
        slices_[era].store_ids.push_back(series);
      }
    }
  }
}

Status Versions::begin_group() {
  cursors_.clear();
  over_budget_ = {};
  choose_group();
  const PieceList& pieces = parts_->pieces;
  ReadAhead ahead;
  for (size_t index = 0; index < pieces.size(); ++index) {
    const Piece& piece = pieces[index];
    const Slice& slice = slices_[piece.era];
    if (!may_hold(piece.stored.header(), slice)) continue;
    if (piece.stored.cold) {
      ahead.advance(index, slice, 0, ReadAhead::Part::index, [&](size_t later) {
        return later < pieces.size() && pieces[later].era == piece.era ? &pieces[later] : nullptr;
      });
    }
    Cursor& cursor =
        cursors_.emplace_back(Cursor{{piece, parts_->eras[piece.era], slice}, &piece, &slice});
    cursor.positions = piece.stored.range().last - piece.stored.range().after;
    WEIR_TRY(next_block(cursor));
    if (!cursor.ended) heap_.push_back(cursor.key(cursors_.size() - 1));
    park_if_crowded(cursor);
  }
  std::sort(heap_.begin(), heap_.end());
  return ok();
}

void Versions::read_ahead(size_t index) {
  const Cursor& cursor = cursors_[index];
  blocks_ahead_.advance(
      index, *cursor.slice, cursor.run.choice, ReadAhead::Part::blocks, [&](size_t later) {
        const Cursor* next = later < cursors_.size() ? &cursors_[later] : nullptr;
        const bool waits = next && next->slice == cursor.slice && !next->decoded && !next->ended;
        return waits ? next->piece : nullptr;
      });
}

const Versions::Key* Versions::runner_up() const {
  if (heap_.size() < 2) return nullptr;
  return heap_.size() > 2 && heap_[2] < heap_[1] ? &heap_[2] : &heap_[1];
}

bool Versions::summarize(const Cursor& cursor, std::vector<RunSummary>& summaries) const {
  const BlockInfo& block = cursor.block;
  if (!options_.summarizes || !block.has_summary || !block.summary.times_rise ||
      block.continues_time || cursor.continues || block.min_time_ns < selection_.from_ns ||
      block.max_time_ns > selection_.to_ns) {
    return false;
  }
  const SeriesId series = heap_.front().series;
  const Key* other = runner_up();
  if (other && other->series == series && other->time_ns <= block.max_time_ns) return false;
  if (cursor.reader.may_hide(block)) return false;
  const RunSummary run{series, block.min_time_ns, block.max_time_ns, block.row_count,
                       block.summary};
  if (!options_.summarizes(run)) return false;
  summaries.push_back(run);
  return true;
}

// A collector that sends a stretch again sends the same times in the same order. The heap would
// hand each of those rows over by itself, once for every copy. Returns how many rows it has passed
// over.
size_t Versions::pass_needless(Cursor& cursor) const {
  const Key& own = heap_.front();
  const Key* other = runner_up();
  if (needless_ == Needless::none || other == nullptr || other->series != own.series ||
      other->time_ns != own.time_ns) {
    return 0;
  }
  const Cursor& later = cursors_[other->cursor];
  WEIR_CHECK(later.decoded && other->cursor > own.cursor);
  size_t count = std::min(cursor.run.end - cursor.run.begin, later.run.end - later.run.begin);
  const auto keep_while_equal = [&](auto column) {
    const auto* first = (cursor.rows.*column).data() + cursor.run.begin;
    count =
        std::mismatch(first, first + count, (later.rows.*column).data() + later.run.begin).first -
        first;
  };
  keep_while_equal(&Rows::time_ns);
  if (needless_ == Needless::repeated) {
    keep_while_equal(&Rows::type);
    keep_while_equal(&Rows::bits);
    // The bits of a string are its place among its own block's.
    const ValueType* types = cursor.rows.type.data() + cursor.run.begin;
    if (!cursor.rows.texts.empty())
      count = std::find(types, types + count, ValueType::string) - types;
  }
  cursor.run.begin += count;
  return count;
}

size_t Versions::take_rows(Cursor& cursor, Rows& rows) {
  const SeriesId series = heap_.front().series;
  Run& run = cursor.run;
  size_t end = std::min(run.end, run.begin + 1 + kBatchCost / cursor.row_cost);
  const Key* other = runner_up();
  if (other && other->series == series && other->time_ns <= cursor.rows.time_ns[end - 1]) {
    end = gallop(cursor.rows.time_ns, run.begin + 1, end, other->time_ns);
  }
  const size_t count = end - run.begin;
  append_rows(rows, cursor.rows, run.begin, end);
  if (rows.series.back() != series) std::fill(rows.series.end() - count, rows.series.end(), series);
  run.begin = end;
  return count;
}

// One series after another passes through the cursors in order, and hundreds of decoded blocks fit
// no cache. So the next run of a later cursor is fetched early, with what finding the one after
// needs.
void Versions::prefetch(size_t index) const {
  constexpr size_t kRowsMax = 128;
  if (index >= cursors_.size() || !cursors_[index].decoded) return;
  const Cursor& cursor = cursors_[index];
  const size_t count = std::min(cursor.run.end - cursor.run.begin, kRowsMax);
  const auto fetch = [&]<class T>(const std::vector<T>& column, size_t rows) {
    const size_t end = std::min(cursor.run.begin + rows, column.size());
    for (size_t row = cursor.run.begin; row < end; row += 64 / sizeof(T)) {
      __builtin_prefetch(&column[row]);
      asm volatile("");  // or g++ drops the whole function, as one without effects
    }
  };
  fetch(cursor.rows.series, 3 * count);
  fetch(cursor.rows.time_ns, 2 * count + 8);
  fetch(cursor.rows.type, count + 64);
  fetch(cursor.rows.bits, count + 8);
}

void Versions::set_open(Cursor& cursor, bool open) {
  if (std::exchange(cursor.open, open) == open) return;
  if (cursor.piece->stored.file) open ? ++open_files_ : --open_files_;
  if (open) return;
  if (std::exchange(cursor.within_budget, false)) positions_held_ -= cursor.positions;
  cursor.reader.release_memory();
}

void Versions::park_if_crowded(Cursor& cursor) {
  if (!cursor.open) return;
  const bool tight = ScanMemory::is_tight();
  if (!tight && (!cursor.piece->stored.file || open_files_ <= kOpenFilesMax)) return;
  set_open(cursor, false);
  if (!cursor.decoded) return cursor.account();
  size_t share = kParkedRowsMax / std::max(heap_.size(), kOpenFilesMax);
  if (tight) share = std::min(share, ScanMemory::share_bytes() / kRowBytes);
  share = 1 + share / cursor.row_cost;
  const size_t begin = cursor.run.begin;
  const size_t end = std::min(cursor.rows.size(), begin + share);
  cursor.rows_dropped += begin;
  cursor.cut_short = cursor.cut_short || end < cursor.rows.size();
  cursor.run = {cursor.run.choice, 0, std::min(cursor.run.end, end) - begin};
  Rows kept;
  append_rows(kept, cursor.rows, begin, end);
  Rows whole = std::exchange(cursor.rows, std::move(kept));
  if (spare_rows_.empty()) spare_rows_.push_back(std::move(whole));
  cursor.text_bytes = text_bytes(cursor.rows);
  cursor.account();
}

// Goes on from the block's row number `row`.
Status Versions::decode(Cursor& cursor, size_t row) {
  set_open(cursor, true);
  if (!spare_rows_.empty()) {
    cursor.rows = std::move(spare_rows_.back());
    spare_rows_.pop_back();
  }
  const bool held_ticks = cursor.reader.holds_ticks();
  const Columns columns{.values = options_.values, .positions = options_.positions};
  WEIR_TRY(cursor.reader.decode(cursor.block, columns, cursor.rows));
  if (!held_ticks && cursor.reader.holds_ticks()) account_for_ticks(cursor);
  cursor.decoded = true;
  cursor.rows_dropped = 0;
  cursor.cut_short = false;
  cursor.row_cost = row_cost(cursor.rows);
  cursor.text_bytes = text_bytes(cursor.rows);
  cursor.account();
  return begin_run(cursor, cursor.run.choice, row);
}

// The first cursors keep their tables. Once those fill the budget, the others take turns.
void Versions::account_for_ticks(Cursor& cursor) {
  if (positions_held_ + cursor.positions <= kPositionsHeldMax && !ScanMemory::is_tight()) {
    positions_held_ += cursor.positions;
    cursor.within_budget = true;
    return;
  }
  Cursor* const oldest = std::exchange(over_budget_[turns_++ % over_budget_.size()], &cursor);
  if (oldest) oldest->reader.forget_ticks();
}

Status Versions::begin_run(Cursor& cursor, size_t choice, size_t row) {
  const std::optional<Run> run = cursor.reader.find_run(cursor.rows, choice, row);
  if (!run && cursor.cut_short) return decode(cursor, cursor.rows_dropped + cursor.rows.size());
  if (!run) return next_block(cursor);
  cursor.run = *run;
  return ok();
}

Status Versions::next_block(Cursor& cursor) {
  Rows used = std::exchange(cursor.rows, {});
  if (std::exchange(cursor.decoded, false) && cursor.open && spare_rows_.size() < kSpareRowsMax) {
    spare_rows_.push_back(std::move(used));
  }
  set_open(cursor, true);
  cursor.account();
  const std::vector<SeriesId>& ids = cursor.slice->lineage_ids;
  do {
    WEIR_ASSIGN(const BlockInfo* block, cursor.reader.next_block());
    if (!block) {
      cursor.ended = true;
      set_open(cursor, false);
      cursor.account();
      return ok();
    }
    cursor.continues = cursor.block.continues_time;
    cursor.block = *block;
    cursor.run.choice = cursor.reader.first_choice(block->first_series);
  } while (cursor.run.choice == ids.size() || ids[cursor.run.choice] > cursor.block.last_series);
  return ok();
}

void Versions::reorder_top() {
  const uint32_t index = heap_.front().cursor;
  const Key key = cursors_[index].ended ? heap_.back() : cursors_[index].key(index);
  if (cursors_[index].ended) heap_.pop_back();
  size_t place = 0;
  for (size_t child = 1; child < heap_.size(); child = 2 * place + 1) {
    if (child + 1 < heap_.size() && heap_[child + 1] < heap_[child]) ++child;
    if (!(heap_[child] < key)) break;
    heap_[place] = heap_[child];
    place = child;
  }
  if (!heap_.empty()) heap_[place] = key;
}

}  // namespace weir::storage

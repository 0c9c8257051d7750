#pragma once

#include "span/reader.h"
#include "store/common/gallop.h"
#include "store/read/deletion_index.h"

namespace weir::storage {

class BlockPositions;

// What to read from the spans of one era.
struct Slice {
  std::vector<SeriesId> lineage_ids;  // sorted, not empty
  std::vector<SeriesId> store_ids;    // of the same series
  int64_t from_ns = 0;
  int64_t to_ns = 0;
  const DeletionIndex* deletions = nullptr;
  const Progress* progress = nullptr;
  std::optional<Position> written_after;  // as in ScanOptions
};

// Rows [begin, end) of a decoded block: those of one series that lie in the slice's time range.
struct Run {
  size_t choice = 0;  // an index into the slice's ids
  size_t begin = 0;
  size_t end = 0;
};

bool may_hold(const SpanHeader& header, const Slice& slice);
// Whether a cold file's stub shows that it has none of the slice's rows. May block.
bool is_ruled_out(const Stored& stored, const Slice& slice);

// Reads one span as its snapshot sees it. The era and the slice must outlive it.
class PieceReader {
 public:
  PieceReader(const Piece& piece, const EraView& era, const Slice& slice);

  // Frees its buffers, index page and ticks. It keeps its place, and reads them again as needed.
  void release_memory();

  // Null at the end. Valid until the next call.
  Result<const BlockInfo*> next_block();
  // The first of the slice's series, from `choice` on, that is not before `lineage_id`.
  size_t first_choice(SeriesId lineage_id, size_t choice = 0) const;
  // Whether a deletion or either end of the era may hide some of the block's rows.
  bool may_hide(const BlockInfo& block) const;

  // The rows that are not hidden, with lineage ids and (if asked) shown positions. Some may be of
  // series outside the slice.
  Status decode(const BlockInfo& block, Columns columns, Rows& rows);
  // Decoding positions loads a table of the span's ticks, which stays until `forget_ticks`.
  bool holds_ticks() const { return tick_reader_.has_value(); }
  void forget_ticks() { tick_reader_.reset(); }
  // The first run of a series from `choice` on, in the rows from `row` on.
  std::optional<Run> find_run(const Rows& rows, size_t choice, size_t row) const;

 private:
  // What deletions do to a block. One later than the whole span hides rows by their times alone.
  enum class Reach : uint8_t { none, by_time, by_position };

  Status report_progress() const;
  Status resolve();
  bool has_repeats() const;
  bool is_cut() const;
  Range wanted_writes() const;
  bool may_hide(const DeletedRange& range) const;
  Reach reach_of(const Timeline& timeline, const BlockInfo& block) const;
  Reach reach_of_deletions(const BlockInfo& block) const;
  void hide_deleted(const Timeline& timeline, const Rows& rows, Run run,
                    std::vector<bool>& hidden) const;
  Status hide_repeats(const Rows& rows, std::vector<bool>& hidden);
  Status hide(Rows& rows);

  Stored stored_;
  bool resolved_ = false;  // whether that is the copy that Stretch::resolve gave
  const EraView& era_;
  const Slice& slice_;
  SpanReader reader_;
  bool positioned_ = false;    // whether `reader_` goes on after the last block given
  SeriesId given_series_ = 0;  // the first series and the offset of that block
  uint64_t given_offset_ = 0;
  uint64_t wanted_until_ = 0;  // in a cold file: as SpanReader gives it for that block
  std::optional<SpanReader> tick_reader_;
  std::shared_ptr<BlockPositions> block_positions_;  // if only some of a file's writes are wanted
  std::optional<Position> new_after_;  // in a span that repeats: the end of the last such tick
};

// Removes the rows at these rising indexes; their texts stay.
void drop_rows(Rows& rows, std::span<const size_t> dropped);

}  // namespace weir::storage

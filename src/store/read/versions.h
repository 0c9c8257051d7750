#pragma once

#include <array>

#include "store/read/piece_reader.h"
#include "store/read/read_ahead.h"

namespace weir::storage {

// Every write to a selection, in order of series, time and writing: a merge of one cursor a span.
// A cursor decodes a block only when the merge reaches it, and hands over whole runs of rows.
class Versions {
 public:
  // Which versions it may leave out, where whole runs of them are written again. The second are
  // those that a later one repeats, so that each sample still shows every value that it has had.
  enum class Needless : uint8_t { none, repeated, overwritten };

  Versions(std::shared_ptr<const SnapshotParts> parts, Selection selection, ScanOptions options,
           DeletionIndex deletions, Progress progress = {}, Needless needless = Needless::none);
  ~Versions();

  // Appends a few thousand rows and summaries. A summary stands only for rows written once.
  Status fill(Rows& rows, std::vector<RunSummary>& summaries);
  bool finished() const { return heap_.empty() && next_series_ == selection_.series.size(); }
  // Whether the next row may be a later write of this one.
  bool may_rewrite(SeriesId series, int64_t time_ns) const;

 private:
  struct Cursor;
  // No row of the cursor comes before this, and if it has a decoded block this is its next row.
  struct Key {
    SeriesId series = 0;
    uint32_t cursor = 0;  // in write order
    int64_t time_ns = 0;
    bool decoded = false;

    // A block that may tie is decoded before any tying row is taken.
    bool operator<(const Key& other) const {
      return std::tie(series, time_ns, decoded, cursor) <
             std::tie(other.series, other.time_ns, other.decoded, other.cursor);
    }
  };

  Status begin_group();
  void choose_group();
  const Key* runner_up() const;
  bool summarize(const Cursor& cursor, std::vector<RunSummary>& summaries) const;
  size_t pass_needless(Cursor& cursor) const;
  size_t take_rows(Cursor& cursor, Rows& rows);
  void read_ahead(size_t index);
  void prefetch(size_t cursor) const;
  void set_open(Cursor& cursor, bool open);
  void park_if_crowded(Cursor& cursor);
  Status decode(Cursor& cursor, size_t row);
  void account_for_ticks(Cursor& cursor);
  Status begin_run(Cursor& cursor, size_t choice, size_t row);
  Status next_block(Cursor& cursor);

  void reorder_top();

  std::shared_ptr<const SnapshotParts> parts_;
  Selection selection_;
  ScanOptions options_;
  DeletionIndex deletions_;
  Progress progress_;
  Needless needless_;
  ReadAhead blocks_ahead_;
  size_t next_series_ = 0;     // in the selection: the first after this group
  std::vector<Slice> slices_;  // by era
  std::vector<Cursor> cursors_;
  std::vector<Key> heap_;
  std::vector<Rows> spare_rows_;
  size_t open_files_ = 0;
  uint64_t positions_held_ = 0;  // of the spans whose ticks stay loaded
  std::array<Cursor*, 4> over_budget_{};
  size_t turns_ = 0;
};

}  // namespace weir::storage

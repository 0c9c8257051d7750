#pragma once

#include <deque>
#include <vector>

#include "consensus/entry.h"

namespace weir::raft {

// A node's log in memory: every entry after `base`, the newer ones with their payloads.
class EntryLog {
 public:
  // All of it is on disk.
  EntryLog(const Point& base, const std::vector<EntryHead>& heads);

  const Point& base() const { return base_; }
  const Point& last() const { return point(base_.position + slots_.size()); }
  // Of the entry that was appended last, even if that is gone.
  int64_t last_wall_ns() const { return last_wall_ns_; }
  // `position` is in [base, last].
  const Point& point(Position position) const;
  bool holds(LogMark mark) const;
  // The newest point at or before `position` with a term of at most `term`; else the base.
  const Point& newest_within(Position position, Term term) const;
  // Entries in (after, through]: at least one, then as many as fit `bytes_max`.
  std::vector<Entry> slice(Position after, Position through, size_t bytes_max) const;
  // The size of the entries in (after, through] that are in the log.
  uint64_t bytes_between(Position after, Position through) const;

  Position committed() const { return committed_; }
  void commit(Position position);

  void append(Entry entry);
  // `position` is after `committed()`.
  void truncate_from(Position position);
  // `position` is committed and synced.
  void trim(Position position);
  // Drops everything, to continue after a committed point that this log does not hold.
  void restart_after(const Point& base);
  // Forgets synced payloads up to `through`, oldest first, while more than `kept_bytes` are held.
  void evict(Position through, uint64_t kept_bytes);

  // Before the base, after `restart_after`, until that is on disk too.
  Position synced() const { return synced_; }
  // The entries that the disk lacks. `finish_write` says that it has them.
  std::vector<Entry> begin_write();
  void finish_write() { synced_ = writing_; }

 private:
  struct Slot {
    Entry entry;
    uint64_t end_offset = 0;  // the sizes of all entries up to this one, summed
  };

  size_t index_of(Position position) const { return position - base_.position - 1; }
  uint64_t offset_after(Position position) const;

  Point base_;
  uint64_t base_offset_ = 0;
  std::deque<Slot> slots_;
  int64_t last_wall_ns_ = 0;
  Position committed_;
  Position synced_;
  Position writing_;
  Position evicted_;
};

}  // namespace weir::raft

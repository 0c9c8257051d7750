// One of a spool's two logs, with what is known of each record that it still holds.
#pragma once

#include <deque>
#include <map>

#include "base/record_log.h"
#include "base/time.h"

namespace weir::spool {

// Lines of one db, which are sent together (docs/internals/formats/spool.md).
struct Parcel {
  bool is_promised = false;  // a writer was told that some of it is safe
  uint64_t after = 0;        // every parcel of new lines below this number must be saved first
  int64_t oldest_ns = INT64_MAX;
  int64_t newest_ns = INT64_MIN;
  uint64_t text_bytes = 0;
  uint64_t line_count = 0;
  std::string db;
  Duration added_at{};  // by a steady clock, and not stored
};

// Which parcels are done with: all below `first`, and some runs after it.
struct Progress {
  uint64_t first = 1;
  std::map<uint64_t, uint64_t> ends_by_first;
};

class RecordLane {
 public:
  // Damage costs the rest of its file, and raises `damaged` by one. The other files are kept.
  static Result<RecordLane> open(FileSystem& fs, const RecordLog::Options& options,
                                 Progress progress, uint64_t& damaged);

  uint64_t first() const { return progress_.first; }
  uint64_t end() const { return first() + parcels_.size(); }
  const Parcel& at(uint64_t number) const { return parcels_.at(number - first()); }
  const Progress& progress() const { return progress_; }
  // Of the parcels from `first` on, since a log gives up room only at its start.
  uint64_t held_bytes() const { return held_bytes_; }
  uint64_t waiting_bytes() const { return waiting_bytes_; }
  // The first from there on that is not done with, or `end`.
  uint64_t next_waiting(uint64_t number) const;

  // After a failure of either, the lane must be opened again.
  Status append(Parcel parcel, std::string_view text);
  Status sync() { return log_->sync(); }

  Status read_text(uint64_t number, std::string& out) const;
  void finish(uint64_t number);
  // Gives up the room of what is done with.
  Status trim();

 private:
  Status recover(FileSystem& fs, const RecordLog::Options& options);
  void index(Parcel parcel);

  std::unique_ptr<RecordLog> log_;
  Progress progress_;
  std::deque<Parcel> parcels_;
  uint64_t held_bytes_ = 0;
  uint64_t waiting_bytes_ = 0;
};

}  // namespace weir::spool

// An append-only log of numbered, checksummed records in files (docs/internals/formats/log.md).
//
// Every call blocks on the disk, and none is thread-safe: keep a log on one lane. After any failed
// change the log refuses further ones; `open` it again, which recovers all that was synced.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/file_system.h"

namespace weir {

class RecordLog {
 public:
  static constexpr size_t kRecordBytesMax = size_t{1} << 30;

  struct Options {
    std::string folder;  // the log's own; created if missing
    uint64_t segment_bytes = uint64_t{16} << 20;
    // For a caller that can get the records again elsewhere: instead of failing on damage, drop
    // the damaged record and all after it, and report it in `damage()`.
    bool cut_at_damage = false;
    // Closing a removed segment frees its blocks, which takes about 0.4 ms a megabyte. If set, this
    // gets each trimmed one, to let go of it where no append waits.
    std::function<void(std::shared_ptr<File>)> retire;
    // With `cut_at_damage`: a segment with a bad sector is damaged from its start.
    bool cut_at_bad_sector = false;
  };

  // `record` is valid during the call only. An error ends `open` with that error.
  using Visitor = absl::FunctionRef<Status(uint64_t number, std::string_view record)>;

  // Visits every record in order; all of them are durable once this returns. A torn tail, which
  // was never synced, is dropped. Damage to a synced record is `corrupt`. A new log begins at 1.
  static Result<std::unique_ptr<RecordLog>> open(FileSystem& fs, Options options, Visitor visit);

  // Visits the intact records in a log's folder, and changes nothing. So the log may be in use.
  static Status peek(FileSystem& fs, const std::string& folder, Visitor visit);

  // The log holds the numbers in [first, next).
  uint64_t first() const { return segments_.front().first; }
  uint64_t next() const { return segments_.back().first + segments_.back().offsets.size(); }
  const Status& damage() const { return damage_; }

  // Adds record `next()`, made of `head` and then `body`. A crash keeps some prefix of the records
  // that are not yet synced.
  Status append(std::string_view head, std::string_view body = {});
  Status sync();
  // `number` must be in the log, and synced.
  Result<std::string> read(uint64_t number) const;

  // These three are durable on return. A crash within one leaves a run of the former records.
  // Drops `number`, which is at least `first()`, and all after it.
  Status truncate_from(uint64_t number);
  // Drops whole segments that end before `number`, so some earlier records may stay.
  Status trim_before(uint64_t number);
  // Drops everything; the next record will be `number`.
  Status restart_at(uint64_t number);

 private:
  struct Segment {
    uint64_t first = 0;
    std::shared_ptr<File> file;
    std::vector<uint64_t> offsets;  // of each record
    uint64_t end = 0;               // of the last record
  };

  // A trimmed segment, kept to be written over: a sync then need not record that a file has grown.
  struct Spare {
    std::string path;
    std::shared_ptr<File> file;
  };

  RecordLog(FileSystem& fs, Options options) : fs_(fs), options_(std::move(options)) {}

  Status recover(Visitor visit);
  Result<std::vector<uint64_t>> list_segments();
  Status recover_segment(uint64_t first, bool newest, Visitor visit);
  bool has_free(uint64_t bytes) const;
  Status begin_segment(uint64_t first);
  Status remove_segment(uint64_t first);
  Status retire_oldest_segment();
  Status drop_spares();
  Status write_buffer();
  Status sync_newest();
  Status cut_newest();
  // Runs `change` unless an earlier one failed, and remembers its failure.
  Status attempt(absl::FunctionRef<Status()> change);
  std::string path_of(uint64_t first) const;

  FileSystem& fs_;
  Options options_;
  std::deque<Segment> segments_;  // never empty
  std::vector<Spare> spares_;
  std::string buffer_;       // the unwritten end of the newest segment
  uint64_t synced_end_ = 0;  // in the newest segment
  Status failure_;
  Status damage_;
};

}  // namespace weir

#pragma once

#include "base/environment.h"
#include "base/record_log.h"
#include "consensus/core.h"

namespace weir::raft {

// A node's term and log on disk (docs/internals/formats/log.md). Blocks, so keep it on one lane.
class Storage {
 public:
  struct Opened {
    Stored stored;
    Status damage;  // if there was any, `stored` is what lay before it
  };

  Storage(Environment environment, std::string folder, uint64_t segment_bytes)
      : runtime_(environment.runtime),
        fs_(environment.fs),
        folder_(std::move(folder)),
        segment_bytes_(segment_bytes) {}

  // Damage is `corrupt`, unless `cut_at_damage`. What is left after a cut is simply an old disk.
  // A bad sector counts as damage only with `cut_at_bad_sector` too.
  // With no peer to ask, the log must reach `floor`. That stands in for a base that is lost.
  Result<Opened> open(bool cut_at_damage, bool cut_at_bad_sector = false, const Point& floor = {});
  // Visits the entries in such a folder, committed or not, and changes nothing.
  static Status peek(FileSystem& fs, const std::string& folder,
                     absl::FunctionRef<void(const EntryHead&, std::string_view payload)> visit);
  // Durable on return. May be tried again after an error; after `corrupt`, `open` first.
  Status write(const Write& write);
  // Reads the payloads that are null.
  Status fill(std::vector<Entry>& entries) const;

 private:
  struct State {
    Term term;
    Point base;

    bool operator==(const State&) const = default;
  };

  Result<State> read_state() const;
  Status write_state(const State& state);
  Status open_records(bool cut_at_damage, bool cut_at_bad_sector, Opened& opened);
  Status try_write(const Write& write);

  Runtime& runtime_;
  FileSystem& fs_;
  std::string folder_;
  uint64_t segment_bytes_;
  State state_;
  std::unique_ptr<RecordLog> records_;  // numbered by position
  bool failed_ = false;
};

}  // namespace weir::raft

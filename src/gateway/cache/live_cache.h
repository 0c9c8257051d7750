// One chain's live spans that some office has yet to confirm. Nearly all are confirmed within a
// second, and never touch the disk. The others go to a spool. Lives on the loop.
#pragma once

#include <set>

#include "base/environment.h"
#include "gateway/door.h"
#include "link/receive/spool.h"

namespace weir::gateway {

class LiveCache {
 public:
  struct Entry {
    SpanProof proof;
    SharedBytes bytes;  // until they are on the disk
    Duration came_at{};
    std::optional<Spool::Place> place;
    bool is_compared = false;  // with a sealed span of the same positions, which did not have it
  };

  LiveCache(Environment environment, const std::string& folder, Lane lane);

  // Call it first.
  void recover(Task done);

  const std::map<SpanId, Entry>& spans() const { return spans_; }
  uint64_t disk_bytes() const { return disk_bytes_; }
  uint64_t memory_bytes() const { return memory_bytes_; }
  // Those that found no room on the disk, and then none in memory.
  uint64_t dropped_bytes() const { return dropped_bytes_; }

  void add(SpanProof proof, SharedBytes bytes);
  void remove(const SpanId& span);
  void note_compared(const SpanId& span);
  // A span that proves damaged is removed.
  void read(const SpanId& span, Callback<Result<LiveSpan>> done);

  // `done` runs once all that is here now has been synced.
  void save(Callback<Status> done);
  // Saves all, if one has been in memory for this long.
  void save_after(Duration age);

 private:
  using Places = std::map<SpanId, Spool::Place>;

  void write();
  void written(const Places& places);
  void release(const Spool::Place& place);

  Runtime& runtime_;
  Lane lane_;
  std::shared_ptr<Spool> spool_;  // used on the lane alone
  std::map<SpanId, Entry> spans_;
  std::set<SpanId> unsaved_;
  uint64_t memory_bytes_ = 0;
  uint64_t disk_bytes_ = 0;
  uint64_t dropped_bytes_ = 0;
  bool writing_ = false;
  std::vector<Callback<Status>> waiting_;  // for the next write
};

}  // namespace weir::gateway

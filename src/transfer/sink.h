// The file into which one item is fetched. Several threads write their pieces to it at once.
//
// Each byte is written once, by whoever brings it first. So a piece may be asked of two holders,
// and one that comes late changes nothing in a file that has already been checked. A sink outlives
// a fetch that fails, and the next fetch asks only for what is missing.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>

#include "base/file_system.h"
#include "base/runtime.h"

namespace weir::transfer {

struct Extent {
  uint64_t offset = 0;
  uint64_t bytes = 0;

  uint64_t end() const { return offset + bytes; }
  bool operator==(const Extent&) const = default;
};

// Any thread may call. Only `write` and `discard` block.
class Sink {
 public:
  // Sees exactly the bytes that the file gets, while they are in the processor's cache. It is
  // called from many threads, and in no order.
  using Observer = std::function<void(uint64_t offset, std::string_view bytes)>;

  // The file and its folder are made at the first write. It is not synced. `lane` does the disk
  // work for which no connection has a thread.
  Sink(FileSystem& fs, std::string path, uint64_t size, Lane lane, Observer observer = {});
  // For a file that the caller has made, and removes. Such a sink has no path.
  Sink(std::shared_ptr<File> file, uint64_t size, Lane lane);

  const std::string& path() const { return path_; }
  uint64_t size() const { return size_; }
  const Lane& lane() const { return lane_; }

  // After a failure the sink is of no more use.
  Status write(uint64_t offset, std::string_view bytes);
  // Removes the file's name, and refuses later writes.
  void discard();

  uint64_t written_bytes() const { return written_bytes_; }
  // From then on the file never changes.
  bool is_whole() const { return written_bytes_ == size_; }
  Status failure() const;
  // The first bytes at or after `from` that nobody has begun to write. Empty if there are none.
  Extent first_missing(uint64_t from) const;

 private:
  Extent first_missing_locked(uint64_t from) const;
  std::vector<Extent> claim(Extent extent);
  Result<std::shared_ptr<File>> file();
  Status write_claimed(uint64_t offset, std::string_view bytes);

  FileSystem* const fs_ = nullptr;
  const std::string path_;
  const uint64_t size_;
  const Lane lane_;
  const Observer observer_;

  mutable std::mutex mutex_;              // never held while the disk works
  std::map<uint64_t, uint64_t> claimed_;  // the start and end of each run
  Status failure_;
  std::atomic<uint64_t> written_bytes_ = 0;

  std::mutex file_mutex_;
  std::shared_ptr<File> file_;  // from the first write until it is whole
  bool is_discarded_ = false;
};

}  // namespace weir::transfer

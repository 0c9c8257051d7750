// Keeps, for each span of one era's stretch, a copy without the rows that are overruled
// (stretch.h). Readers take that copy in its place, and so need know nothing of the doubt.
//
// The spans themselves stay as the plant sent them, for peers and backups. A copy is made once, by
// whoever needs it first, and that of a file is stored. One that is lost is simply made again.
// Any thread may call.
#pragma once

#include <condition_variable>
#include <map>
#include <mutex>

#include "store/disk/segment_folder.h"
#include "store/read/snapshot.h"

namespace weir::storage {

class ResolvedSpans {
 public:
  // Merges the one span without its overruled rows: to the file, or without one to memory.
  using Maker = absl::FunctionRef<Result<SpanPtr>(File*)>;

  // Blocks on the disk.
  static Result<std::shared_ptr<ResolvedSpans>> open(FileSystem& fs, const std::string& folder);
  ResolvedSpans(FileSystem& fs, const std::string& folder) : folder_(fs, folder) {}

  // Blocks. `key` is a hash of the span and of all else that the copy depends on.
  Result<Stored> get(const Stored& span, uint64_t key, Maker make, const Progress& progress);
  bool has(uint64_t key) const;
  // Blocks. Removes the copies that have none of these keys, once nobody reads them.
  void keep_only(const std::vector<uint64_t>& keys);

  // As SegmentFolder::abandoned.
  void abandon() { folder_.abandoned = true; }

 private:
  Result<Stored> make_copy(const Stored& span, uint64_t key, Maker make);

  SegmentFolder folder_;
  mutable std::mutex mutex_;
  std::condition_variable made_;
  std::map<uint64_t, std::optional<Stored>> copies_;  // by key; empty while it is being made
  std::vector<Stored> retired_;
};

}  // namespace weir::storage

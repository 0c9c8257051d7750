// The files that a plant node had when it found that its peers had dropped more than it ever had.
// On the loop.
//
// Say it was away with positions up to 100, and its peers now begin after 150. Its history then
// goes on from 150, and no query may read the older files: any of their rows may have been
// corrected between 100 and 150. But they may be the plant's last copies, and an office that lacks
// them can use them. So they stay in a folder of their own until they expire, or nothing else
// can make room.
#pragma once

#include <map>

#include "base/runtime.h"
#include "span/span.h"
#include "store/disk/span_file.h"

namespace weir {

namespace storage {
class History;
}

class StrandedFiles {
 public:
  explicit StrandedFiles(storage::History& history);
  StrandedFiles(const StrandedFiles&) = delete;

  // Blocks on the disk.
  Status recover();

  // Those that can be read, oldest first. All end by the store's floor, and need not join up.
  std::vector<SpanPtr> spans() const;
  uint64_t bytes() const { return bytes_; }

  // Leaves a file that could not be read out of `spans`, until the next start.
  void pass_over(Range range);
  // Removes the oldest, until this much is free or none is left.
  void drop_oldest(uint64_t bytes);

 private:
  struct File {
    std::string path;
    uint64_t bytes = 0;
    SpanPtr span;  // null if it cannot be read
  };
  using Files = std::map<Position, File>;  // by their ends

  static Result<Files> open_all(FileSystem& fs, const std::string& folder);
  void keep(Range range, Callback<Status> done);
  void put_to_use(Files files);
  void expire();
  void drop_before(Files::iterator end);

  storage::History& history_;
  std::string folder_;
  Files files_;
  uint64_t bytes_ = 0;
  int keeps_under_way_ = 0;
  Lifetime lifetime_;
};

}  // namespace weir

// A keeper's state on its disk (docs/internals/formats/board.md). Every call blocks on the disk,
// and none is thread-safe.
#pragma once

#include "base/record_log.h"
#include "board/keeper.h"

namespace weir::board {

class Storage {
 public:
  Storage(FileSystem& fs, std::string folder) : fs_(fs), folder_(std::move(folder)) {}

  // Damage is `corrupt`, unless `may_forget`: then it gives what came before, as an old disk would.
  Result<Kept> open(bool may_forget);
  // Durable on return. After a crash or a failure the disk has this state or the one before.
  Status save(const Kept& kept);

 private:
  Status append(const Kept& kept);

  FileSystem& fs_;
  std::string folder_;
  std::unique_ptr<RecordLog> log_;  // null after a failure
  Kept last_;
  uint64_t whole_bytes_ = 0;  // of the last whole board
  uint64_t delta_bytes_ = 0;  // since then
};

}  // namespace weir::board

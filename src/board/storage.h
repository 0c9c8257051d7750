// A keeper's state on its disk (docs/internals/formats/board.md). Every call blocks on the disk,
// and none is thread-safe.
//
// It writes over two files in turn, and so needs no new room. A keeper whose disk is full must go
// on voting for the points of other nodes' chains, and for the command that makes room.
#pragma once

#include <array>

#include "base/file_system.h"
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
  std::string path_of(size_t side) const;
  Status secure_found();
  Status open_files();
  Status begin_run(const Kept& kept);
  Status write(File& file, uint64_t offset, const std::string& record);
  void hold_room(uint64_t whole_bytes);

  FileSystem& fs_;
  std::string folder_;
  std::array<std::shared_ptr<File>, 2> files_;  // null until the first save
  Kept last_;
  size_t side_ = 1;   // of the file that has `last_`
  uint64_t run_ = 0;  // the highest number that either file may have
  // Where the next record goes. Empty after `open` and after a failure, which end the run.
  std::optional<uint64_t> end_;
  // The last record that `open` has found, by its offset, until it is known to be durable.
  std::optional<std::pair<uint64_t, std::string>> doubtful_;
};

}  // namespace weir::board

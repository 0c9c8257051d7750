// Writing one chain to an office's backup (backup_folder.h).
#pragma once

#include "office/backup_folder.h"
#include "office/office.h"

namespace weir::office {

// One chain, and the directory, at one moment.
class ChainBackup {
 public:
  // On the loop. It reads as a query does, so it has all that any query has shown. `unavailable`
  // if this node could answer none.
  static void prepare(Office& office, const std::string& source,
                      Callback<Result<ChainBackup>> done);

  // Blocks, and stops as soon as the folder has another word than `word`. Returns what it did, for
  // the operator. With `prune`, the backup forgets the rows that retention has erased, unless the
  // cold store has a fault. It calls `on_step` before it first changes the folder, and at each use
  // of a file there.
  Result<std::string> write(
      FileSystem& fs, const std::string& folder, const std::string& word, bool prune,
      const std::function<void()>& on_step = [] {});
  // The backup then relies on the cold store for the files that it has no copy of yet.
  void leave_out_cold_files() { copies_cold_files_ = false; }
  // What tells the office, once this is written, that its amendments are safe. Empty if it knows.
  std::optional<OfficeCommand> note() const;

 private:
  // `directory` has the identity that this node goes by.
  ChainBackup(Replica& replica, Directory directory)
      : source_(replica.store().source()),
        store_(replica.store(), replica.histories().left_out()),
        directory_(std::move(directory)),
        through_(replica.complete_through()),
        heads_(replica.histories().memory()) {}

  Status check_writer(const BackupFolder& folder, const Directory& saved) const;
  Status check_directory(FileSystem& fs, const BackupFolder& folder, const Directory& saved);
  Status save_directory(FileSystem& fs, const BackupFolder& folder);
  Status split_asides(FileSystem& fs, const BackupFolder& folder,
                      const Backup::NewFolder& aside) const;

  std::string source_;
  Backup store_;
  Directory directory_;
  CompleteThrough::Saved through_;
  PoolMemory heads_;
  bool copies_cold_files_ = true;
};

}  // namespace weir::office

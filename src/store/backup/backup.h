// Online, incremental backup of one chain. A backup is a store's folder, so at every moment of the
// copying it is a valid, if older, store.
//
// A backup keeps the rows that retention has since erased from the store. Sometimes those cannot
// stay in one history with the newer ones, because the store erased what lay between, corrections
// included, before any backup had it. They are then *set aside* in a folder that is a backup of its
// own.
#pragma once

#include "store/office_store.h"

namespace weir {

struct BackupReport {
  Position position;  // shown; zero from a restore
  uint64_t files_copied = 0;
  uint64_t files_kept = 0;  // that were there already
  uint64_t bytes_copied = 0;
  std::vector<std::string> set_aside;  // the folders that were made for that
  std::vector<std::string> damaged;    // files that a restore left out; each becomes a gap
};

// Everything that a store has applied or holds in files at one moment. Keeps those files from
// being removed.
class Backup {
 public:
  // Gives a path that is not there yet, in a folder that is, on the backup's volume.
  using NewFolder = std::function<Result<std::string>()>;

  // On the loop, and quick.
  explicit Backup(OfficeStore& store);
  Backup(Backup&&) noexcept;
  ~Backup();

  // Durably brings `folder` up to date, checking all that it copies. Blocks, on any thread. The
  // folder may come from any replica of the chain; one with another history is `refused`. Only one
  // writer at a time may use a folder.
  Result<BackupReport> write(FileSystem& fs, const std::string& folder, const NewFolder& aside);
  // The same, but the backup forgets whatever the store has.
  Result<BackupReport> write_and_prune(FileSystem& fs, const std::string& folder) {
    return write(fs, folder, nullptr);
  }

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// Copies a backup, which it only reads, to the folder of a stopped store, checking every span.
// `refused` if that folder holds anything but a part of this backup, so it is safe to repeat.
Result<BackupReport> restore_backup(FileSystem& fs, const std::string& backup,
                                    const std::string& folder);

struct BackupCheck {
  uint64_t file_count = 0;
  uint64_t row_count = 0;
  std::vector<std::string> faults;  // each names a file or a range
};

// Decodes every row of a backup, and checks that none is missing. Writes only in `scratch`.
Result<BackupCheck> verify_backup(FileSystem& fs, const std::string& backup,
                                  const std::string& scratch);

}  // namespace weir

// Online, incremental backup. A backup is a store's folder, so that at every moment of the copying
// it is a valid, if older, store. Like the store, it forgets what has expired.
#pragma once

#include "store/store.h"

namespace weir {

struct BackupReport {
  Position position;  // shown; zero from a restore
  uint64_t files_copied = 0;
  uint64_t files_kept = 0;  // that were there already
  uint64_t bytes_copied = 0;
  std::vector<std::string> damaged;  // files that a restore left out; each becomes a gap
};

// Everything that a store has applied or holds in files at one moment. Keeps those files from
// being removed.
class Backup {
 public:
  // On the loop, and quick.
  explicit Backup(Store& store);
  Backup(Backup&&) noexcept;
  ~Backup();

  // Durably brings `folder` up to date, checking all that it copies. Blocks, on any thread. The
  // folder may come from any replica of the chain; one with another history is `refused`. Only one
  // writer at a time may use a folder.
  Result<BackupReport> write(FileSystem& fs, const std::string& folder);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// Copies a backup, which it only reads, to the folder of a stopped store, checking every span.
// `refused` if that folder holds anything but a part of this backup, so it is safe to repeat.
Result<BackupReport> restore_backup(FileSystem& fs, const std::string& backup,
                                    const std::string& folder);

}  // namespace weir

// An office's backup is a folder that holds the directory, and a store's backup for each chain.
// Office nodes write it themselves, so they must all see it at one path.
//
// What a chain's backup sets aside goes to earlier/SOURCE/NUMBER, as an office's backup of that one
// chain.
#pragma once

#include "office/office.h"
#include "store/backup/backup.h"
#include "store/office_store.h"

namespace weir::office {

// Makes `folder` if need be, and leaves a fresh word in it. A node writes only where it finds that
// word, which proves that it sees the same folder as the caller.
Result<std::string> mark_backup_folder(FileSystem& fs, const std::string& folder);
Status check_backup_folder(FileSystem& fs, const std::string& folder, const std::string& word);

// One chain, and the directory, at one moment.
class ChainBackup {
 public:
  // On the loop. `unavailable` unless this node has an open replica.
  static Result<ChainBackup> prepare(const Office& office, const std::string& source);

  // Blocks. Only one at a time may write to a folder. Returns what it did, for the operator. With
  // `prune`, the backup forgets the rows that the store has erased, and those set aside.
  Result<std::string> write(FileSystem& fs, const std::string& folder, bool prune);

 private:
  ChainBackup(OfficeStore& store, Directory directory)
      : source_(store.source()), store_(store), directory_(std::move(directory)) {}

  std::string source_;
  Backup store_;
  Directory directory_;
};

// Reads all of a backup, and of what it has set aside, several chains at a time. By chain folder.
Result<std::map<std::string, BackupCheck>> verify_office_backup(FileSystem& fs,
                                                                const std::string& folder,
                                                                const std::string& scratch);

// The directory in a backup, which must know of `node`.
Result<Directory> directory_in_backup(FileSystem& fs, const std::string& folder,
                                      const NodeName& node);

// Fills a stopped node's data folder with `directory` and the chains that it gives that node.
// Safe to repeat; `refused` if the folder holds other data. Says what it did, by source.
Result<std::map<std::string, BackupReport>> restore_node(FileSystem& fs, const std::string& folder,
                                                         const Directory& directory,
                                                         const NodeName& node,
                                                         const std::string& data_folder);

}  // namespace weir::office

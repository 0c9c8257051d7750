// Verifying an office's backup (backup_folder.h), and restoring a node from it. Both only read it,
// and block.
#pragma once

#include "office/backup_folder.h"
#include "office/cluster/directory_copy.h"

namespace weir::office {

// Reads all of a backup, and of what it has set aside, several chains at a time. By chain folder.
Result<std::map<std::string, BackupCheck>> verify_office_backup(FileSystem& fs,
                                                                const std::string& folder,
                                                                const std::string& scratch,
                                                                size_t thread_count);

// The directory in a backup, which must know of `node`, made to agree with the backup's chains.
Result<Directory> directory_in_backup(FileSystem& fs, const std::string& folder,
                                      const NodeName& node);

// For an office that is restored at other addresses: makes every node that the settings in `seed`
// name take its address from them. Returns the members that they do not name.
std::vector<NodeName> move_office(Directory& directory, const Directory& seed);

// Fills a stopped node's data folder with a directory and the chains that it gives that node.
// Safe to repeat; `refused` if the folder holds other data. Says what it did, by source.
Result<std::map<std::string, BackupReport>> restore_node(FileSystem& fs, const std::string& folder,
                                                         const DirectoryCopy::Opened& restored,
                                                         const NodeName& node,
                                                         const std::string& data_folder);

}  // namespace weir::office

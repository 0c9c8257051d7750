// A backup's copy of a store's pool.
#pragma once

#include "store/backup/backup.h"
#include "store/backup/era_copy.h"
#include "store/pool/pool_folder.h"

namespace weir::storage {

// Copies what `to` lacks. Removes from it what has left the pool, if `eras` have that now or if it
// `prunes`. Blocks.
Status copy_pool(const PoolFolder& from, PoolFolder& to, FileSystem& fs,
                 std::span<const EraCopy> eras, bool prunes, BackupReport& report);

// In a backup's pool: the files that have been set aside, a name a line.
inline constexpr std::string_view kSetAsideFileName = "set-aside";

// Makes a backup of its own of each unbroken run among `left_out`, so that a spare office can show
// it. Leaves out the files for which it has done so before. Blocks.
Status set_runs_aside(const PoolFolder& pool, FileSystem& fs, std::span<const PoolName> left_out,
                      const Backup::NewFolder& aside, BackupReport& report);

}  // namespace weir::storage

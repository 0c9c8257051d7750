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

}  // namespace weir::storage

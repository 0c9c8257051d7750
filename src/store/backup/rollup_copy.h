// A backup's rollups. They spare a restored store days of work, but nothing depends on them.
#pragma once

#include "store/backup/backup.h"
#include "store/rollup/rollup.h"

namespace weir::storage {

// Blocks. Copies those that the backup lacks, and removes those that they replace. If the backup
// `forgets` expired rows, it keeps no others at all. One that fails its check is left out.
Status copy_rollups(std::span<const RollupPtr> rollups, FileSystem& fs, const std::string& backup,
                    bool forgets, BackupReport& report);

}  // namespace weir::storage

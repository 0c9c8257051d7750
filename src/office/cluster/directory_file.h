// The directory on disk, in a node's data folder or in a backup (docs/internals/formats/office.md).
#pragma once

#include "base/file_system.h"
#include "office/cluster/directory.h"

namespace weir::office {

// Reads either version. Gives `fallback` if the file is missing or damaged.
Result<Directory> load_directory(FileSystem& fs, const std::string& path, Directory fallback);
Status save_directory(FileSystem& fs, const std::string& path, const Directory& directory);

}  // namespace weir::office

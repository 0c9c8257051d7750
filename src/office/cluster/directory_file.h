// The directory on disk, in a node's data folder or in a backup (docs/internals/formats/office.md).
#pragma once

#include "base/file_system.h"
#include "office/cluster/directory.h"

namespace weir::office {

// Reads any version. Gives `fallback` if the file is missing or damaged.
Result<Directory> load_directory(FileSystem& fs, const std::string& path,
                                 const Directory& fallback);
// The bytes of such a file.
std::string frame_directory(const Directory& directory);

// Entries that earlier releases wrote to the log are upgraded as they are read.
std::string encode_entry(const DirectoryEntry& entry);
Result<DirectoryEntry> decode_entry(std::string_view bytes);

}  // namespace weir::office

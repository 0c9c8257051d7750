// Room that is held on a disk, and the spares in which a small file is written while its disk is
// full (docs/internals/formats/store.md).
//
// Every function blocks on the disk.
#pragma once

#include "base/file_system.h"

namespace weir::storage {

// Lengthens the file with zeros, if it is shorter. Not durably.
Status hold_room(FileSystem& fs, const std::string& path, uint64_t bytes);
// As publish_file, and holds two spares beside the file. A full disk writes over one of those.
Status publish_with_spares(FileSystem& fs, const std::string& path, std::string_view contents);

// As read_replicated_file, but gives the contents that were written last.
Result<std::string> read_with_spares(FileSystem& fs, const std::string& path);
// The same for a caller that has read `bytes` from the file itself.
Result<std::string> or_later_spare(FileSystem& fs, const std::string& path, std::string bytes);

}  // namespace weir::storage

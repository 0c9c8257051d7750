// Lets a small file get new contents on a full disk (docs/internals/formats/store.md).
//
// The file has two spares beside it, whose room is taken beforehand. They are written over in turn,
// so a power cut spoils only the one that was being written. Each names the bytes of the file that
// it stands in for, and so stops counting once that file is replaced.
//
// Every function blocks on the disk.
#pragma once

#include "base/file_system.h"

namespace weir::storage {

// Lengthens the file with zeros, if it is shorter. Not durably.
Status hold_room(FileSystem& fs, const std::string& path, uint64_t bytes);

// Each then has room for contents of this size.
Status make_spares(FileSystem& fs, const std::string& path, uint64_t bytes);
// Durably and atomically. `no_space` if there is no spare, or no file to stand in for.
Status write_to_spare(FileSystem& fs, const std::string& path, std::string_view contents);
// As read_replicated_file, but gives the contents that were written last.
Result<std::string> read_with_spares(FileSystem& fs, const std::string& path);

}  // namespace weir::storage

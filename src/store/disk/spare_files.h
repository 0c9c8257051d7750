// Room that is held on a disk, and the spares in which release 0.3.0 wrote a small file while its
// disk was full (docs/internals/formats/store.md).
//
// Every function blocks on the disk.
#pragma once

#include <absl/functional/function_ref.h>

#include "base/file_system.h"

namespace weir::storage {

// Lengthens the file with zeros, if it is shorter. Not durably.
Status hold_room(FileSystem& fs, const std::string& path, uint64_t bytes);
// Runs `replace`, which publishes the file at `path`. Holds room beside it for the next time, so
// that the file can also be replaced on a full disk.
Status replace_in_held_room(FileSystem& fs, const std::string& path,
                            absl::FunctionRef<Status()> replace);

// As read_replicated_file, but gives the contents that were written last.
Result<std::string> read_with_spares(FileSystem& fs, const std::string& path);

}  // namespace weir::storage

// Tells a disk that cannot give back a file's bytes from a process that cannot read just now.
#pragma once

#include "base/file_system.h"

namespace weir {

// Marks the error of a read that the device failed (EIO) while the rest of the disk works.
Status as_bad_sector(Status error);

// Unlike wrong bytes, a bad sector may be readable later. So a copy may be fetched in its place,
// but the last copy is not given up for it.
bool is_bad_sector(const Status& error);

inline bool is_damage(const Status& error) {
  return absl::IsDataLoss(error) || is_bad_sector(error);
}

// For a small file with a checksum, whose contents a peer can supply. With a bad sector it reads as
// empty, and so fails that checksum as any damaged file does.
Result<std::string> read_replicated_file(FileSystem& fs, const std::string& path);

}  // namespace weir

// Tells a disk that cannot give back a file's bytes from a process that cannot read just now.
#pragma once

#include "base/status.h"

namespace weir {

// Marks the error of a read that the device failed (EIO), as on a bad sector.
Status as_bad_sector(Status error);

// Unlike wrong bytes, a bad sector may be readable later. So a copy may be fetched in its place,
// but the last copy is not given up for it.
bool is_bad_sector(const Status& error);

inline bool is_damage(const Status& error) {
  return absl::IsDataLoss(error) || is_bad_sector(error);
}

}  // namespace weir

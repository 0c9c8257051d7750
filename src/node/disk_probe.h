// A node may read nothing from its disk for hours, and must still find out that reads hang.
#pragma once

#include <string>

#include "base/runtime.h"

namespace weir {

// From now on, reads a block from the device under `folder` each second, for data_disk() to time.
// Does nothing where the folder has no room or cannot hold a nameless file.
void start_read_probe(Runtime& runtime, const std::string& folder);
// The same with a sync, for a node that has too few of its own to judge the disk by.
void start_sync_probe(Runtime& runtime, const std::string& folder);

}  // namespace weir

// Shows whether a file has been read by any means, even by a mapping that leaves no access time:
// put it out of memory, and see whether it comes back. Both functions open the file, and block.
#pragma once

#include <string>

namespace weir {

// Syncs the file first. False if any of it stays, as on tmpfs.
bool drop_from_memory(const std::string& path);

bool is_all_in_memory(const std::string& path);

}  // namespace weir

// Keeps a few large buffers for the next use. Memory that the kernel hands out anew costs more than
// filling it does, and a full link brings a file of 9 MB every 72 ms. Thread-safe.
#pragma once

#include "base/bytes.h"

namespace weir {

// A string with room for `size` bytes. It may have up to that many already, of any value.
std::string take_buffer(size_t size);
// As `share`. The string is kept for `take_buffer` once nobody has it.
SharedBytes share_and_reuse(std::string bytes);

}  // namespace weir

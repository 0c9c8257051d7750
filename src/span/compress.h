// zstd, with one context per thread.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "base/status.h"

namespace weir {

enum class Content {
  tokens,  // few distinct bytes, where short matches are chance and only slow things down
  text,
};

// One zstd frame, valid until this thread's next call, or `bytes` themselves if they are too few to
// shrink. So use the result only if it is smaller.
std::string_view compress_frame(std::string_view bytes, Content content);

// False unless the frame holds exactly as many bytes as `out`.
bool expand_frame(std::string_view frame, std::span<char> out);

}  // namespace weir

#pragma once

#include <string>
#include <string_view>

namespace weir {

// Text for one line of a terminal. Control characters, which could move the cursor or hide other
// lines, are spelt out, as in "\x1b".
std::string printable(std::string_view text);

}  // namespace weir

#include "base/printable.h"

#include <fmt/format.h>

namespace weir {

std::string printable(std::string_view text) {
  std::string shown;
  for (size_t at = 0; at < text.size(); ++at) {
    // UTF-8 writes the second range of controls, from 0x80 to 0x9f, after a 0xc2.
    const bool is_high =
        text[at] == '\xc2' && at + 1 < text.size() && (text[at + 1] & 0xe0) == 0x80;
    const auto byte = static_cast<unsigned char>(text[is_high ? ++at : at]);
    if (is_high || byte < ' ' || byte == 0x7f) {
      shown += fmt::format("\\x{:02x}", byte);
    } else {
      shown += text[at];
    }
  }
  return shown;
}

}  // namespace weir

// A Huffman code for one stream's tokens (docs/internals/formats/span.md). Most streams are noise
// of a few thousand tokens, on which zstd spends more time in setting up than in coding.
#pragma once

#include <span>
#include <string_view>

namespace weir::codec {

// At most kBlockRowsMax tokens, not all alike. The result is valid until this thread's next call.
std::string_view encode_huffman(std::string_view tokens);

// Tells its result from a zstd frame, by the first byte.
bool is_huffman(std::string_view bytes);

// Takes any bytes. False unless they hold exactly as many tokens as `tokens` has room for, which is
// at most kBlockRowsMax.
bool decode_huffman(std::string_view bytes, std::span<char> tokens);

}  // namespace weir::codec

// A plain code for bytes that mostly repeat, such as the sizes and types of a live block's runs.
// zstd takes several µs to begin a frame, which for those is nearly all of its time.
//
// The bytes are stored as alternate literals (a string) and copies (a length and a distance back,
// both varints). A copy may overlap itself.
#pragma once

#include <span>

#include "base/bytes.h"

namespace weir::codec {

// Replaces `out`. Gives up, and is false, as soon as it would take more than `size_max` bytes.
bool encode_repeats(std::string_view bytes, size_t size_max, std::string& out);

// Reads until `out` is full. Fails `in` on anything else.
void decode_repeats(ByteReader& in, std::span<char> out);

// Judging by a sample of up to 64 KiB, whether enough of them repeat earlier ones for zstd to be
// worth a try.
bool has_long_matches(std::string_view bytes);

}  // namespace weir::codec

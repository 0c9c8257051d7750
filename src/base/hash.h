#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/status.h"

namespace weir {

// XXH3, 64 bits: detects damage, not forgery.
uint64_t checksum(std::string_view bytes, uint64_t seed = 0);
// The same, of all that `next` gives until it gives nothing.
Result<uint64_t> checksum_of_parts(absl::FunctionRef<Result<std::string>()> next);

using Digest = std::array<uint8_t, 32>;
Digest sha256(std::string_view bytes);
Digest hmac_sha256(const Digest& key, std::string_view bytes);

template <size_t Size>
std::string_view view_of(const std::array<uint8_t, Size>& bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), Size};
}

std::string to_hex(std::string_view bytes);
Result<std::string> from_hex(std::string_view text);

// From the operating system, fit for keys. Logic that must replay uses Runtime::random().
std::string secure_random(size_t size);

}  // namespace weir

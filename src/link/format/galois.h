// Sums of products in GF(2^8), with the polynomial 0x11d. All is safe on any thread.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace weir {

// `add_products` is quickest with this many sources at a time.
inline constexpr size_t kSourcesAtOnce = 8;

// Adds source j times `factors[i * sources.size() + j]` to sum i, for each i and j. Sources and
// sums have `size` bytes each, and there are at most kSourcesAtOnce sources.
void add_products(std::span<const char* const> sources, std::span<const uint8_t> factors,
                  std::span<char* const> sums, size_t size);
// The same by ISA-L, which `add_products` uses on a processor without AVX-512 and GFNI.
void add_products_portably(std::span<const char* const> sources, std::span<const uint8_t> factors,
                           std::span<char* const> sums, size_t size);

uint8_t inverse_of(uint8_t factor);

}  // namespace weir

// Sums of products in GF(2^8), with the polynomial 0x11d. All is safe on any thread.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace weir {

// With fewer sources at a time, `add_products` mostly waits for the sums' memory.
inline constexpr size_t kSourcesAtOnce = 8;

// Adds source j times `factors[i * sources.size() + j]` to sum i, for each i and j. Sources and
// sums have `size` bytes each.
void add_products(std::span<const char* const> sources, std::span<const uint8_t> factors,
                  std::span<char* const> sums, size_t size);
// The same, as if the sums had been zero.
void set_products(std::span<const char* const> sources, std::span<const uint8_t> factors,
                  std::span<char* const> sums, size_t size);
// `add_products` by ISA-L, which both use on a processor without AVX-512 and GFNI.
void add_products_portably(std::span<const char* const> sources, std::span<const uint8_t> factors,
                           std::span<char* const> sums, size_t size);

uint8_t product_of(uint8_t one, uint8_t other);
uint8_t inverse_of(uint8_t factor);

}  // namespace weir

#include "link/format/galois.h"

#include <immintrin.h>
#include <isa-l/erasure_code.h>

#include <algorithm>
#include <array>
#include <vector>

#include "base/status.h"
#include "base/vectorized.h"

namespace weir {
namespace {

// A strip of each source stays in the nearest cache while it is added to all the sums.
constexpr size_t kStripBytes = 4096;
constexpr size_t kTableBytesPerFactor = 32;

// For each factor, the 8 x 8 bits that multiply a byte by it, in the order that GFNI takes them.
std::array<uint64_t, 256> bit_matrices() {
  std::array<uint64_t, 256> matrices{};
  for (int factor = 0; factor < 256; ++factor) {
    for (int in = 0; in < 8; ++in) {
      const uint64_t product = gf_mul(factor, 1 << in);
      for (int out = 0; out < 8; ++out) {
        matrices[factor] |= (product >> out & 1) << (8 * (7 - out) + in);
      }
    }
  }
  return matrices;
}

// ISA-L has such a loop only from release 2.31 on (journal/window-code.md has the gain).
template <size_t Count>
[[gnu::target("avx512f,avx512bw,gfni")]] void add_with_gfni(const char* const* sources,
                                                            const uint8_t* factors,
                                                            std::span<char* const> sums,
                                                            size_t size) {
  static const std::array<uint64_t, 256> matrices = bit_matrices();
  std::array<const char*, Count> from{};
  std::copy_n(sources, Count, from.begin());
  for (size_t strip = 0; strip < size; strip += kStripBytes) {
    const size_t end = std::min(strip + kStripBytes, size);
    for (size_t row = 0; row < sums.size(); ++row) {
      __m512i by[Count];
#pragma GCC unroll 8
      for (size_t j = 0; j < Count; ++j)
        by[j] = _mm512_set1_epi64(matrices[factors[row * Count + j]]);
      char* const to = sums[row];
      const char* const next = sums[(row + 1) % sums.size()];
      for (size_t at = strip; at < end; at += 64) {
        const __mmask64 inside = end - at >= 64 ? ~uint64_t{0} : (uint64_t{1} << (end - at)) - 1;
        __builtin_prefetch(next + at, 1, 2);
        __m512i sum = _mm512_maskz_loadu_epi8(inside, to + at);
#pragma GCC unroll 8
        for (size_t j = 0; j < Count; ++j) {
          sum ^= _mm512_gf2p8affine_epi64_epi8(_mm512_maskz_loadu_epi8(inside, from[j] + at), by[j],
                                               0);
        }
        _mm512_mask_storeu_epi8(to + at, inside, sum);
      }
    }
  }
}

}  // namespace

void add_products(std::span<const char* const> sources, std::span<const uint8_t> factors,
                  std::span<char* const> sums, size_t size) {
  WEIR_CHECK(sources.size() <= kSourcesAtOnce && factors.size() == sources.size() * sums.size());
  if (factors.empty()) return;
  static const bool has_gfni = WEIR_HAS_AVX512() && __builtin_cpu_supports("gfni");
  if (!has_gfni) return add_products_portably(sources, factors, sums, size);
  constexpr std::array kByCount = {add_with_gfni<1>, add_with_gfni<2>, add_with_gfni<3>,
                                   add_with_gfni<4>, add_with_gfni<5>, add_with_gfni<6>,
                                   add_with_gfni<7>, add_with_gfni<8>};
  kByCount[sources.size() - 1](sources.data(), factors.data(), sums, size);
}

// ISA-L takes its inputs as mutable, but only reads them.
void add_products_portably(std::span<const char* const> sources, std::span<const uint8_t> factors,
                           std::span<char* const> sums, size_t size) {
  std::vector<uint8_t> tables(factors.size() * kTableBytesPerFactor);
  ec_init_tables(sources.size(), sums.size(), const_cast<uint8_t*>(factors.data()), tables.data());
  std::vector<uint8_t*> to(sums.size());
  for (size_t strip = 0; strip < size; strip += kStripBytes) {
    for (size_t i = 0; i < sums.size(); ++i) to[i] = reinterpret_cast<uint8_t*>(sums[i] + strip);
    for (size_t j = 0; j < sources.size(); ++j) {
      auto* const from = reinterpret_cast<uint8_t*>(const_cast<char*>(sources[j] + strip));
      ec_encode_data_update(std::min(kStripBytes, size - strip), sources.size(), sums.size(), j,
                            tables.data(), from, to.data());
    }
  }
}

uint8_t inverse_of(uint8_t factor) { return gf_inv(factor); }

}  // namespace weir

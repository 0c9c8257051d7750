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

struct Products {
  std::span<const char* const> sources;
  std::span<const uint8_t> factors;
  std::span<char* const> sums;
  size_t size = 0;
  bool adds = true;
};

// ISA-L has such a loop only from release 2.31 on (journal/window-code.md has the gain). Four
// vectors of `Rows` sums stay in registers while all the sources are added, and each source that is
// loaded serves them all (journal/receiving-pipeline.md).
template <size_t Rows>
[[gnu::target("avx512f,avx512bw,gfni")]] void sum_with_gfni(const Products& all, size_t first_row,
                                                            size_t from, size_t to) {
  constexpr size_t kVectors = 4;
  static const std::array<uint64_t, 256> matrices = bit_matrices();
  const size_t count = all.sources.size();
  const uint8_t* const factors = &all.factors[first_row * count];
  char* const* const sums = &all.sums[first_row];
  const size_t next_rows = std::min(Rows, all.sums.size() - first_row - Rows);
  for (size_t at = from; at < to; at += 64 * kVectors) {
    __mmask64 inside[kVectors];
    __m512i sum[Rows][kVectors];
#pragma GCC unroll 4
    for (size_t v = 0; v < kVectors; ++v) {
      const size_t left = to - std::min(to, at + 64 * v);
      inside[v] = left >= 64 ? ~uint64_t{0} : (uint64_t{1} << left) - 1;
#pragma GCC unroll 4
      for (size_t row = 0; row < Rows; ++row) {
        sum[row][v] = _mm512_maskz_loadu_epi8(all.adds ? inside[v] : 0, sums[row] + at + 64 * v);
        if (row < next_rows) __builtin_prefetch(sums[Rows + row] + at + 64 * v, 1, 2);
      }
    }
    for (size_t j = 0; j < count; ++j) {
      __m512i source[kVectors];
#pragma GCC unroll 4
      for (size_t v = 0; v < kVectors; ++v)
        source[v] = _mm512_maskz_loadu_epi8(inside[v], all.sources[j] + at + 64 * v);
#pragma GCC unroll 4
      for (size_t row = 0; row < Rows; ++row) {
        const __m512i by = _mm512_set1_epi64(matrices[factors[row * count + j]]);
#pragma GCC unroll 4
        for (size_t v = 0; v < kVectors; ++v)
          sum[row][v] ^= _mm512_gf2p8affine_epi64_epi8(source[v], by, 0);
      }
    }
#pragma GCC unroll 4
    for (size_t row = 0; row < Rows; ++row) {
#pragma GCC unroll 4
      for (size_t v = 0; v < kVectors; ++v)
        _mm512_mask_storeu_epi8(sums[row] + at + 64 * v, inside[v], sum[row][v]);
    }
  }
}

void sum_products(const Products& all) {
  const auto& [sources, factors, sums, size, adds] = all;
  WEIR_CHECK(factors.size() == sources.size() * sums.size());
  static const bool has_gfni = WEIR_HAS_AVX512() && __builtin_cpu_supports("gfni");
  if (!has_gfni || factors.empty()) {
    for (char* const sum : sums) std::fill_n(sum, adds ? 0 : size, '\0');
    if (!factors.empty()) add_products_portably(sources, factors, sums, size);
    return;
  }
  constexpr std::array kByRows = {sum_with_gfni<1>, sum_with_gfni<2>, sum_with_gfni<3>,
                                  sum_with_gfni<4>};
  for (size_t strip = 0; strip < size; strip += kStripBytes) {
    for (size_t row = 0; row < sums.size(); row += kByRows.size()) {
      const size_t rows = std::min(kByRows.size(), sums.size() - row);
      kByRows[rows - 1](all, row, strip, std::min(strip + kStripBytes, size));
    }
  }
}

}  // namespace

void add_products(std::span<const char* const> sources, std::span<const uint8_t> factors,
                  std::span<char* const> sums, size_t size) {
  sum_products({sources, factors, sums, size, true});
}

void set_products(std::span<const char* const> sources, std::span<const uint8_t> factors,
                  std::span<char* const> sums, size_t size) {
  sum_products({sources, factors, sums, size, false});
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

uint8_t product_of(uint8_t one, uint8_t other) { return gf_mul(one, other); }

uint8_t inverse_of(uint8_t factor) { return gf_inv(factor); }

}  // namespace weir

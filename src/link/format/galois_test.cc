#include "link/format/galois.h"

#include <gtest/gtest.h>

#include <random>

#include "link/format/slice.h"

namespace weir {
namespace {

uint8_t times(uint8_t one, uint8_t other) {
  int product = 0;
  for (int bit = 7; bit >= 0; --bit) {
    product = (product << 1) ^ (product >= 0x80 ? 0x11d : 0) ^ ((other >> bit & 1) * one);
  }
  return product;
}

TEST(Galois, BothWaysAgreeWithLongMultiplicationAtAnySize) {
  std::mt19937_64 random(1);
  const auto noise = [&](size_t size) {
    std::string bytes(size, '\0');
    std::ranges::generate(bytes, std::ref(random));
    return bytes;
  };
  for (const size_t size : {1, 15, 63, 64, 65, 100, 255, 257, 4096, 4097, 9001}) {
    for (size_t count = 1; count <= 40; count += count < 9 ? 1 : 15) {
      const size_t rows = 1 + random() % 9;
      const std::string data = noise(count * size);
      const std::string before = noise(rows * size);
      std::vector<uint8_t> factors(rows * count);
      std::ranges::generate(factors, std::ref(random));
      std::string expected = before;
      for (size_t at = 0; at < expected.size(); ++at) {
        for (size_t j = 0; j < count; ++j)
          expected[at] ^= times(factors[at / size * count + j], data[j * size + at % size]);
      }
      for (const auto add : {add_products, add_products_portably, set_products}) {
        std::string all = before;
        std::vector<const char*> sources(count);
        std::vector<char*> sums(rows);
        for (size_t j = 0; j < count; ++j) sources[j] = &data[j * size];
        for (size_t i = 0; i < rows; ++i) sums[i] = &all[i * size];
        add(sources, factors, sums, size);
        for (size_t at = 0; add == set_products && at < all.size(); ++at) all[at] ^= before[at];
        ASSERT_EQ(all, expected) << size << " bytes of " << count;
      }
    }
  }
}

// They are part of the diode file's format.
TEST(Galois, TheFactorsOfAMixNeverChange) {
  EXPECT_EQ((std::array{factor_of(7, 0), factor_of(7, 1), factor_of(7, 2), factor_of(7, 3)}),
            (std::array<uint8_t, 4>{43, 215, 254, 154}));
}

}  // namespace
}  // namespace weir

#include "store/rollup/exact_sum.h"

#include <gtest/gtest.h>

#include <boost/multiprecision/cpp_int.hpp>
#include <cmath>
#include <random>

namespace weir {
namespace {

using Big = boost::multiprecision::cpp_int;

// Both are in units of 2^-1127.
Big big_of(double value) {
  int exponent = 0;
  const auto mantissa = static_cast<int64_t>(std::ldexp(std::frexp(value, &exponent), 53));
  return Big(mantissa) * (Big(1) << (exponent + 1074));
}
Big big_of(const Exact& sum) {
  Big big;
  for (int shift = 8 * sum.place + 52; const int64_t limb : sum.limbs) {
    big += Big(limb) * (Big(1) << shift);
    shift += 48;
  }
  return big;
}

TEST(ExactSum, IsThatOfBigIntegersHoweverItIsGrouped) {
  std::mt19937_64 random(1);
  int quick_sums = 0;
  for (int round = 0; round < 2000; ++round) {
    const uint64_t spread = round % 3 == 0 ? 2040 : 1 + random() % 50;
    const auto lowest = static_cast<int>(random() % (2041 - spread)) - 1080;
    const auto factor = static_cast<int64_t>(random() >> (8 + random() % 56));
    std::vector<double> values(1 + random() % 100);
    ExactSum whole;
    ExactSum plain;
    Big wanted;
    double largest = 0;
    for (double& value : values) {
      value = std::ldexp(static_cast<double>(static_cast<int64_t>(random()) >> 11),
                         lowest + static_cast<int>(random() % spread));
      whole.add(value, factor);
      plain.add(value);
      wanted += big_of(value) * factor;
      largest = std::max(largest, std::abs(value));
    }
    ASSERT_EQ(big_of(whole.value()), wanted);
    const std::optional<Exact> quick = quick_sum(values, largest);
    quick_sums += quick ? 1 : 0;
    ExactSum grouped;
    grouped.add(quick.value_or(plain.value()), factor);
    ASSERT_EQ(grouped.value(), whole.value());
  }
  EXPECT_GT(quick_sums, 500);
}

TEST(ExactSum, KeepsWhatCancellingLeaves) {
  ExactSum sum;
  for (const double value : {1e300, -0.25, -1e300}) sum.add(value, 1000);
  EXPECT_EQ(sum.rounded(), -250);
  sum.clear();
  EXPECT_EQ(sum.rounded(), 0);
}

}  // namespace
}  // namespace weir

#include "store/rollup/exact_sum.h"

#include <cmath>
#include <utility>

#include "base/vectorized.h"

namespace weir {
namespace {

constexpr int kBias = 1075;
constexpr int kLimbBits = 8 * Exact::kLimbBytes;
constexpr double kLimb = 0x1p48;

// Adding this rounds a small double to a whole number, which is then in the sum's lowest bits.
constexpr double kRounder = 0x1.8p52;

// Cuts each scaled value into two limbs. False if a third was needed.
WEIR_VECTORIZED bool add_limbs(std::span<const double> values, double scale, Exact& sum) {
  int64_t high = 0;
  int64_t low = 0;
  uint64_t left = 0;
  for (const double value : values) {
    const double whole = value * scale + kRounder;
    const double rest = (value * scale - (whole - kRounder)) * kLimb + kRounder;
    high += std::bit_cast<int64_t>(whole) - std::bit_cast<int64_t>(kRounder);
    low += std::bit_cast<int64_t>(rest) - std::bit_cast<int64_t>(kRounder);
    const double taken = ((whole - kRounder) + (rest - kRounder) * (1 / kLimb)) * (1 / scale);
    left |= std::bit_cast<uint64_t>(value - taken) << 1;
  }
  sum.limbs = {low, high};
  return left == 0;
}

}  // namespace

std::optional<Exact> quick_sum(std::span<const double> values, double largest) {
  if (largest == 0) return Exact{};
  if (largest < 1e-200 || largest > 1e200) return std::nullopt;
  const int high_place = (std::ilogb(largest) + kBias - kLimbBits) / 8 + 1;
  Exact sum{high_place - Exact::kLimbBytes};
  if (!add_limbs(values, std::ldexp(1.0, kBias - 8 * high_place), sum)) return std::nullopt;
  return sum;
}

void ExactSum::clear() {
  if (begin_ < end_) std::fill(bins_.begin() + begin_, bins_.begin() + end_, 0);
  begin_ = Exact::kPlaces;
  end_ = 0;
}

// The lowest byte is not zero, and each limb is from -2^47 to 2^47 - 1.
Exact ExactSum::value() const {
  int place = begin_;
  __int128 carry = 0;
  const auto next_byte = [&] {
    if (place < end_) carry += bins_[place];
    ++place;
    return static_cast<int64_t>(std::exchange(carry, carry >> 8) & 0xff);
  };
  Exact sum;
  while (place < end_ || carry != 0) {
    int64_t limb = next_byte();
    if (sum.limbs.empty()) {
      if (limb == 0) continue;
      sum.place = place - 1;
    }
    for (int bit = 8; bit < kLimbBits; bit += 8) limb |= next_byte() << bit;
    const int64_t sign = limb >> (kLimbBits - 1);
    sum.limbs.push_back(limb - (sign << kLimbBits));
    carry += sign;
  }
  while (!sum.limbs.empty() && sum.limbs.back() == 0) sum.limbs.pop_back();
  return sum;
}

long double Exact::rounded() const {
  long double scaled = 0;
  for (const int64_t limb : limbs) scaled = scaled / kLimb + static_cast<long double>(limb);
  const int top = static_cast<int>(limbs.size()) - 1;
  return std::ldexp(scaled, 8 * place + kLimbBits * top - kBias);
}

}  // namespace weir

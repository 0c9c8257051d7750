#include "span/significant.h"

#include <algorithm>

#include "base/copy.h"
#include "span/decimal.h"
#include "span/numbers.h"

namespace weir::codec {
namespace {

// With fewer, round numbers such as set points would pass for graded ones.
constexpr unsigned kSignificantDigitsMin = 3;
constexpr size_t kRowsMin = 16;

uint64_t sign_of(uint64_t number) {
  return static_cast<uint64_t>(static_cast<int64_t>(number) >> 63);
}
uint64_t with_sign(uint64_t number, uint64_t sign) { return (number ^ sign) - sign; }
uint64_t magnitude(uint64_t number) { return with_sign(number, sign_of(number)); }

unsigned length_of(uint64_t number) {
  return std::ranges::upper_bound(kTens, number) - kTens.begin();
}

// Each power of ten from 10^digits on has this many grades.
uint64_t grades_per_decade(unsigned digits) { return 9 * kTens[digits - 1]; }

size_t bend_bits(std::span<const uint64_t> numbers, uint64_t unit) {
  size_t bits = 0;
  for (size_t i = 2; i < numbers.size(); ++i) {
    bits += width_of(difference(2 * numbers[i - 1] - numbers[i - 2], numbers[i]) / unit);
  }
  return bits;
}

}  // namespace

unsigned significant_digits(std::span<const uint64_t> numbers) {
  if (numbers.size() < kRowsMin) return 0;
  uint64_t greatest = 0;
  for (size_t i = 0; i < numbers.size(); i += 1 + numbers.size() / 8) {
    greatest = std::max(greatest, magnitude(numbers[i]));
  }
  if (greatest % 10 != 0) return 0;

  unsigned digits = kSignificantDigitsMin;
  unsigned common_zeros = kTens.size();
  for (const uint64_t number : numbers) {
    uint64_t rest = magnitude(number);
    if (rest >= kTens.back()) return 0;
    if (rest != 0) common_zeros = std::min(common_zeros, strip_zeros(rest));
    while (rest >= kTens[digits]) ++digits;
    if (greatest < kTens[digits]) return 0;
  }
  // A sequence divides out the common zeros anyway, and grades would bend a straight line.
  Scratch grades;
  copy_to(numbers, &grades[0]);
  numbers_to_grades(digits, grades.first(numbers.size()));
  const size_t graded_bits = bend_bits(grades.first(numbers.size()), 1) + numbers.size() / 2;
  return graded_bits < bend_bits(numbers, kTens[common_zeros % kTens.size()]) ? digits : 0;
}

void numbers_to_grades(unsigned digits, std::span<uint64_t> numbers) {
  for (uint64_t& number : numbers) {
    const unsigned zeros = std::max(length_of(magnitude(number)), digits) - digits;
    number = with_sign(magnitude(number) / kTens[zeros] + zeros * grades_per_decade(digits),
                       sign_of(number));
  }
}

void grades_to_numbers(unsigned digits, std::span<uint64_t> grades) {
  const uint64_t per_decade = grades_per_decade(digits);
  const uint64_t least = kTens[digits - 1];
  uint64_t zeros = 0;
  for (uint64_t& grade : grades) {
    const uint64_t above_least = std::max(magnitude(grade), least) - least;
    // Neighbours mostly have the same length, which saves a division.
    if (above_least - zeros * per_decade >= per_decade) zeros = above_least / per_decade;
    grade = with_sign((magnitude(grade) - zeros * per_decade) * kTens[zeros % kTens.size()],
                      sign_of(grade));
  }
}

}  // namespace weir::codec

// Many loggers keep a fixed number of significant digits, so that their step grows with the value:
// with three, 998 and 999 are followed by 1,000 and 1,010. Such numbers are stored by their
// *grade*, their place in that list: here 998, 999, 1,000 and 1,001. A negative number has a
// negative grade.
#pragma once

#include <cstdint>
#include <span>

namespace weir::codec {

inline constexpr unsigned kSignificantDigitsMax = 14;

// How many digits these signed numbers keep; 0 if grading them would gain little.
unsigned significant_digits(std::span<const uint64_t> numbers);

// Both in place.
void numbers_to_grades(unsigned digits, std::span<uint64_t> numbers);
void grades_to_numbers(unsigned digits, std::span<uint64_t> grades);

}  // namespace weir::codec

// Mends DuckDB's arithmetic on exact numbers, where it would go through doubles.
//
// - It divides decimals by making a double of each, so that 0.3 / 0.1 is 2.9999999999999996, and
//   `floor` puts a time on the edge of a bucket into the bucket before. Such a quotient is still a
//   double, but the nearest one.
// - The remainder of wide decimals, and `floor` and `ceil` of a 128-bit integer, are exact.
//
// The cosine of two lists does not overflow, and is NaN if one has no direction.
#pragma once

#include <duckdb.hpp>

namespace weir {

inline constexpr const char* kExactQuotient = "exact_quotient";

// DuckDB's own arithmetic of 128 bits is many times slower than the compiler's.
inline __int128 units_in(duckdb::hugeint_t value) {
  return __int128{value.upper} << 64 | value.lower;
}
inline duckdb::hugeint_t stored(__int128 units) {
  return {static_cast<int64_t>(units >> 64), static_cast<uint64_t>(units)};
}
inline long double widened(duckdb::hugeint_t units) {
  return static_cast<long double>(units_in(units));
}

void mend_arithmetic(duckdb::ExtensionLoader& loader);

}  // namespace weir

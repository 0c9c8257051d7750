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

inline long double widened(duckdb::hugeint_t units) {
  return static_cast<long double>(__int128{units.upper} << 64 | units.lower);
}

void mend_arithmetic(duckdb::ExtensionLoader& loader);

}  // namespace weir

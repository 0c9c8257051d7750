// Mends DuckDB's arithmetic on exact numbers, where it would go through doubles.
//
// - It divides decimals by making a double of each, so that 0.3 / 0.1 is 2.9999999999999996, and
//   `floor` puts a time on the edge of a bucket into the bucket before. Such a quotient is still a
//   double, but the nearest one.
// - The remainder of wide decimals, and `floor` and `ceil` of a 128-bit integer, are exact.
#pragma once

#include <duckdb.hpp>

namespace weir {

void mend_arithmetic(duckdb::ExtensionLoader& loader);

}  // namespace weir

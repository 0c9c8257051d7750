// Arithmetic that goes on from a quotient of exact numbers, as in `total / 1000 * 1.15`. DuckDB
// rounds the quotient to a double, and then the product, so that 1217.045 comes out as
// 1217.0449999999998 and is rounded down. Here the formula is one fraction until its end. Its
// result is still a double.
#pragma once

#include <duckdb.hpp>

namespace weir {

// After `mend_arithmetic`, whose quotients it takes up.
void keep_formulas_exact(duckdb::ExtensionLoader& loader);

}  // namespace weir

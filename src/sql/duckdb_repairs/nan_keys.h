// `mode`, `entropy`, `histogram`, `list_distinct` and their kin count floats in a map, for which a
// NaN equals no other NaN or, if the map is sorted, any number. They refuse a NaN when they meet
// it.
#pragma once

#include <duckdb.hpp>

namespace weir {

// Puts a check around the argument, if `expression` is such a call.
void refuse_nan_keys(duckdb::Expression& expression);

}  // namespace weir

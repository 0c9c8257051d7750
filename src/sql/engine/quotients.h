// DuckDB divides decimals by making a double of each, so that 0.3 / 0.1 is 2.9999999999999996, and
// `floor` puts a time on the edge of a bucket into the bucket before.
#pragma once

#include <duckdb.hpp>

namespace weir {

// Such a quotient is still a double, but the nearest one.
void mend_quotients(duckdb::ExtensionLoader& loader);

}  // namespace weir

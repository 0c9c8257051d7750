// `date_diff`, `date_sub`, `date_trunc` and `time_bucket` refuse dates that are over 50,000 years
// from 1970, and longer lengths. So does a clock less a length. DuckDB's own sums wrap around near
// the ends of its types.
#pragma once

#include <duckdb.hpp>

namespace weir {

// Must follow any other change to those functions.
void refuse_far_dates(duckdb::ExtensionLoader& loader);

}  // namespace weir

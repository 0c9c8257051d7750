// DuckDB applies the further conditions of an ASOF join, such as a tolerance, to the wrong rows,
// and its optimizer moves their columns from under them.
#pragma once

#include <duckdb.hpp>

namespace weir {

// Has them tested after the join, against the nearest row. Refuses the joins where that cannot be.
void add_asof_conditions(duckdb::DBConfig& config);

}  // namespace weir

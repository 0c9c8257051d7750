// Refuses a few rare forms that DuckDB answers wrongly, and that have a plain wording.
#pragma once

#include <duckdb.hpp>

namespace weir {

void refuse_unsound_forms(duckdb::DBConfig& config);

}  // namespace weir

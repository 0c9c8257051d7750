// A few rare forms that DuckDB answers wrongly are reworded, or refused if the user must do that.
#pragma once

#include <duckdb.hpp>

namespace weir {

void refuse_unsound_forms(duckdb::DBConfig& config);

}  // namespace weir

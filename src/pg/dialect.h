#pragma once

#include <string>

#include "pg/variables.h"

namespace weir::pg {

// Queries are in DuckDB's dialect, but tools ask about the server in PostgreSQL's. This rewrites
// those questions: SHOW, current_setting and its kin, and queries on the system catalogs.
std::string translate(const std::string& query, const Variables& variables);

}  // namespace weir::pg

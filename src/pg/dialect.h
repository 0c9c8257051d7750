#pragma once

#include <string>
#include <vector>

#include "pg/variables.h"

namespace weir::pg {

// Queries are in DuckDB's dialect, but tools ask about the server in PostgreSQL's. This rewrites
// those questions: SHOW, current_setting and its kin, and queries on the system catalogs. It
// also translates operators (operators.h).
std::string translate(const std::string& query, const Variables& variables);

// An array parameter reaches the engine as text, so this casts each use of one. A parameter of no
// stated type becomes an array of text inside ANY or ALL, or if it is cast to an array.
std::string cast_arrays(const std::string& query, std::vector<int32_t>& parameter_oids);

}  // namespace weir::pg

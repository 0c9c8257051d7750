#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/protocol/worker_protocol.h"

namespace weir::pg {

// Queries are in DuckDB's dialect, but tools ask about the server in PostgreSQL's. This rewrites
// those questions: SHOW, current_setting and its kin, and queries on the system catalogs. It
// also translates operators (operators.h), and casts the parameters that are arrays.
//
// Its time and its result can be far larger than the query, so only a worker may call it.
Translation translate(const std::string& query, std::span<const Parameter> parameters,
                      const PostgresqlSettings& settings);

// A parameter of no stated type is an array of text inside ANY or ALL, or if it is cast to an
// array.
void find_arrays(std::string_view query, std::vector<int32_t>& parameter_oids);

}  // namespace weir::pg

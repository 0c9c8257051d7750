#pragma once

#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/protocol/worker_protocol.h"

namespace weir::pg {

// Queries are in DuckDB's dialect, but tools ask about the server in PostgreSQL's. This rewrites
// those questions: SHOW, current_setting and its kin, and queries on the system catalogs. It
// also translates operators (operators.h) and arrays (array_text.h), and casts the parameters that
// are arrays.
//
// Its time and its result can be far larger than the query, so only a worker may call it.
Translation translate(const std::string& query, std::span<const Parameter> parameters,
                      const PostgresqlSettings& settings);

// A parameter of no stated type is an array if it is cast to one, or stands inside ANY or ALL. The
// first kind gets its type here. Of the second this returns the indexes: describing the query
// without a type for them gives the type of their elements.
std::set<size_t> find_arrays(std::string_view query, std::vector<int32_t>& parameter_oids);

}  // namespace weir::pg

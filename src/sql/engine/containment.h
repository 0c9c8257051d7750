// What keeps SQL from changing anything, and away from files and extensions.
#pragma once

#include <duckdb.hpp>

#include "base/status.h"

namespace weir {

// The last statements that a worker runs before it serves.
extern const char* const kLockDownSql;

// Throws unless `text` is exactly one SELECT, or EXPLAIN of one, with only numbered parameters.
duckdb::unique_ptr<duckdb::SQLStatement> parse_query(duckdb::ClientContext& context,
                                                     const std::string& text);
// query('...') parses a statement of its own, which `parse_query` never sees.
void mend_inner_statements(duckdb::ExtensionLoader& loader);
// The highest n of the statement's $n.
size_t parameter_count(const duckdb::SQLStatement& statement);

// Even a SELECT can call a table function that changes state, so those have an allow-list too.
void add_plan_checks(duckdb::DBConfig& config);

// With the classes of session.h.
Status status_of_exception(const std::exception& exception);

}  // namespace weir

// Keeps the nanoseconds of the times that a statement gives to Weir's functions.
//
// DuckDB's timestamps count microseconds. In `values_at($1::TIMESTAMPTZ - INTERVAL 1 HOUR)`, the
// cast would turn '12:00:00.040000500Z' into a time before that sample, and the function would
// answer with the one before it. So the 500 ns are taken out of the text, and added to the result.
//
// DuckDB evaluates the arguments of a table function while it binds, and shows only their values.
// Each is therefore wrapped in a scalar function, whose binding sees the whole expression. That is
// also where its literals are checked (literals.h).
#pragma once

#include <duckdb.hpp>
#include <span>

#include "sql/protocol/session.h"

namespace weir {

void register_argument_checks(duckdb::ExtensionLoader& loader);

// Binding `query` then throws if an argument would lose nanoseconds in a way that cannot be made up
// for.
void keep_nanoseconds(duckdb::QueryNode& query, std::span<const Parameter> parameters);

}  // namespace weir

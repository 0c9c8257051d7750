// Weir's last passes over a DuckDB plan, which move work to the replicas.
#pragma once

#include <duckdb.hpp>

namespace weir {

void add_planning(duckdb::DBConfig& config);

// If `aggregate` reads `samples` directly, and can be finished from a PartialScan, makes it so.
void push_down_aggregate(duckdb::ClientContext& context, duckdb::LogicalOperator& aggregate);

// Lets the scan below `aggregate` be cut by time, if the order of its rows makes no difference.
void allow_cuts(duckdb::LogicalOperator& aggregate);

// If `plan` filters `samples` by value, or keeps its earliest or latest, gives that scan a Sieve.
void push_down_sieve(duckdb::LogicalOperator& plan);

}  // namespace weir

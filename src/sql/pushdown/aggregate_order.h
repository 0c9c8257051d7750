// Keeps the promise that `first`, `last`, `list` and their like go by time.
//
// DuckDB gives an aggregate its rows in no fixed order: a filter holds small chunks back, threads
// share the rows out, and a group may get several states, which are merged as they come. So such a
// call without an ORDER BY is given one. Its keys are carried up from the scans that the rows come
// from, or from the sort of a subquery. Over a window, they follow the window's own keys.
#pragma once

#include <duckdb.hpp>

namespace weir {

// For a plan that the optimizer has not seen yet.
void order_aggregates(duckdb::Binder& binder, duckdb::LogicalOperator& plan);

}  // namespace weir

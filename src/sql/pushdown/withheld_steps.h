// What withheld.h must know of DuckDB's steps and calls, before the optimizer has seen them.
#pragma once

#include <duckdb.hpp>

namespace weir::withheld {

// Of an aggregate or a window function.
duckdb::vector<duckdb::unique_ptr<duckdb::Expression>>& arguments_of(duckdb::Expression& call);

// What a call's result depends on, though it does not show where that is NULL. A count is meant to
// skip NULLs, a list keeps them, and `first` gives the one that it picks.
std::vector<const duckdb::Expression*> inputs_that_hide_nulls(duckdb::Expression& call);

// Not `ntile` or `fill`, which could not be asked for a doubt instead.
bool shows_its_argument(const duckdb::Expression& call);

// Whether a further column in the step's input changes nothing else in its output.
bool admits_further_columns(const duckdb::LogicalOperator& step);

// As against passing the column on.
bool makes(duckdb::LogicalOperator& step, duckdb::ColumnBinding column);

duckdb::vector<duckdb::unique_ptr<duckdb::Expression>> columns_of(duckdb::LogicalOperator& step);

// UNION would compare a further column too. DISTINCT compares only those that it names.
void split_union(duckdb::unique_ptr<duckdb::LogicalOperator>& plan);

// Whether its child is the filter by which UNPIVOT drops the rows whose values are NULL.
bool ends_an_unpivot(const duckdb::LogicalOperator& top);

}  // namespace weir::withheld

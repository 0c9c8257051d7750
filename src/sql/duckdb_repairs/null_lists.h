// `x = ANY(list)` and `x <> ALL(list)` are NULL for a list that is NULL. DuckDB's parser writes
// both as a subquery of the list's elements, and so takes such a list for an empty one.
#pragma once

#include <duckdb.hpp>

namespace weir {

void register_null_lists(duckdb::ExtensionLoader& loader);
void mend_null_lists(duckdb::QueryNode& query);

}  // namespace weir

// Mends whether a row is NULL. DuckDB makes a struct of its columns, which is there even if they
// are not.
//
// - A table's name stands for its whole row, as in `count(b)`. That is NULL where an outer join has
//   found no row.
// - `(x, y) IS NULL` holds if both are NULL, and `(x, y) IS NOT NULL` if neither is.
#pragma once

#include <duckdb.hpp>

namespace weir {

// DuckDB's parser takes `count(b.*)` for `count(*)`, so beside an outer join this spells it
// otherwise.
std::string spell_out_row_counts(const std::string& statement);
void mend_parsed_rows(duckdb::QueryNode& query);
void mend_whole_rows(duckdb::ExtensionLoader& loader);

}  // namespace weir

// DuckDB's parser binds `->` and `->>` more loosely than OR, since `->` also makes a lambda. It
// would read `a AND tags->>'bay' = '7'` as `(a AND tags)->>'bay' = '7'`. So they are given to it
// under the names of ordinary operators, which are as long, and get their own back afterward.
#pragma once

#include <duckdb.hpp>

namespace weir {

std::string disguise_arrows(const std::string& statement);
void restore_arrows(duckdb::QueryNode& query);

}  // namespace weir

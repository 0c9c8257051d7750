// DuckDB's parser binds `->` and `->>` more loosely than OR, since `->` also makes a lambda. It
// would read `a AND tags->>'bay' = '7'` as `(a AND tags)->>'bay' = '7'`. So they are given to it
// under the names of ordinary operators, which are as long, and get their own back afterward.
#pragma once

#include <duckdb.hpp>

namespace weir {

// Without `lambdas`, every arrow is disguised, and postgresql_forms.h takes it for JSON's.
std::string disguise_arrows(const std::string& statement, bool lambdas);
void restore_arrows(duckdb::QueryNode& query);

}  // namespace weir

// Mends DuckDB's matching of texts, which goes by bytes and has NUL stand for "no escape".
//
// LIKE and ILIKE refuse the few patterns and escapes that they would misread. In GLOB, `?` and
// `[...]` stand for a character, also one outside ASCII.
#pragma once

#include <duckdb.hpp>

namespace weir {

void mend_patterns(duckdb::ExtensionLoader& loader);

}  // namespace weir

// PostgreSQL's pattern matching, into which pg/operators.h translates:
//
//     a ~@ b, a !~@ b    PostgreSQL's ~ and !~, which match any part. DuckDB's match the whole.
//     a ~* b, a !~* b    the same in any case
//     like_pattern(p)    a LIKE pattern for use with ESCAPE '\'
//     similar_to_escape(p [, escape])    the regular expression for a SIMILAR TO pattern
#pragma once

#include <duckdb.hpp>

namespace weir {

void register_pattern_functions(duckdb::ExtensionLoader& loader);
extern const char* const kPatternMacrosSql;

}  // namespace weir

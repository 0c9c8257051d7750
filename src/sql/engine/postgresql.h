// PostgreSQL's functions and operators, into which pg/operators.h and pg/dialect.h translate:
//
//     a ~@ b, a !~@ b    PostgreSQL's ~ and !~, which match any part. DuckDB's match the whole.
//     a ~* b, a !~* b    the same in any case
//     like_pattern(p)    a LIKE pattern for use with ESCAPE '\'
//     similar_to_escape(p [, escape])    the regular expression for a SIMILAR TO pattern
//     exact_date_part(unit, t)           a double, in which seconds keep their fraction
//     exact_epoch(t), exact_seconds(t), exact_milliseconds(t)    decimals, as `extract` gives
//     setting_in(settings, name [, missing_ok])    current_setting, given a map of them all
//
// For PostgreSQL's clients, `date_trunc` also never gives a date.
#pragma once

#include <duckdb.hpp>

namespace weir {

void register_postgresql_functions(duckdb::ExtensionLoader& loader);
// `generate_series` gives rows in a select list, and an alias of it in FROM names its column.
void expand_series(duckdb::QueryNode& query);
extern const char* const kPostgresqlMacrosSql;

}  // namespace weir

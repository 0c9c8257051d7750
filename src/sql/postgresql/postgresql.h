// PostgreSQL's functions and operators (docs/internals/sql.md). pg/operators.h, pg/dialect.h and
// postgresql_forms.h translate into these:
//
//     a ~@ b, a !~@ b    PostgreSQL's ~ and !~, which match any part. DuckDB's match the whole.
//     a ~* b, a !~* b    the same in any case
//     like_pattern(p)    a LIKE pattern for use with ESCAPE '\'
//     similar_to_escape(p [, escape])    the regular expression for a SIMILAR TO pattern
//     exact_date_part(unit, t)           a double, in which seconds keep their fraction
//     exact_epoch(t), exact_seconds(t), exact_milliseconds(t)    decimals, as `extract` gives
//     setting_in(settings, name [, missing_ok])    current_setting, given a map of them all
//     cut_text(t, length, pads)          a cast to varchar(length) or char(length)
//     postgresql_...                     what DuckDB has under the rest of that name, or a check
//
// What depends on the types of its operands keeps DuckDB's name, and is bound otherwise.
#pragma once

#include <duckdb.hpp>

#include "sql/protocol/numerics.h"

namespace weir {

void register_postgresql_functions(duckdb::ExtensionLoader& loader);
// `generate_series` gives rows in a select list, and an alias of it in FROM names its column.
void expand_series(duckdb::QueryNode& query);
extern const char* const kPostgresqlMacrosSql;
// These give null if DuckDB's own cast serves.
duckdb::cast_function_t postgresql_cast_to_number(const duckdb::LogicalType& source,
                                                  const duckdb::LogicalType& target);
duckdb::cast_function_t postgresql_cast_to_text(const duckdb::LogicalType& source);

// The rest is for the files that `register_postgresql_functions` calls.

using Operands = duckdb::vector<duckdb::unique_ptr<duckdb::Expression>>;
using BoundData = duckdb::unique_ptr<duckdb::FunctionData>;

// A call that is being bound. Its operands have not been cast yet.
struct BoundCall {
  BoundData own() const;  // binds it as for any other client

  duckdb::ClientContext& context;
  duckdb::ScalarFunction& function;
  Operands& operands;
  duckdb::bind_scalar_function_t own_bind;
};

// DuckDB takes a call with a constant NULL for a NULL of the overload's type, and never binds it.
enum class Nulls : uint8_t { folded, bound };

// Has `bind` bind the overload in the statements of PostgreSQL's clients.
void bind_for_postgresql(duckdb::ScalarFunction& overload, BoundData (*bind)(BoundCall&),
                         Nulls nulls = Nulls::folded);
// `check` sees each chunk of arguments first, and may throw.
void check_first(duckdb::ScalarFunction& function, void (*check)(duckdb::DataChunk&));
duckdb::unique_ptr<duckdb::Expression> bind_call(duckdb::ClientContext& context, const char* name,
                                                 Operands operands);

void mend_postgresql_integers(duckdb::ExtensionLoader& loader);
void mend_postgresql_numbers(duckdb::ExtensionLoader& loader);
void mend_postgresql_texts(duckdb::ExtensionLoader& loader);
void mend_postgresql_times(duckdb::ExtensionLoader& loader);

}  // namespace weir

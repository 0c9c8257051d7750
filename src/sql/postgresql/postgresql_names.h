// Names columns as PostgreSQL does, and has each name mean the column that it means there.
//
// DuckDB's binder ignores case, and prefers an item of the select list to a column in HAVING and to
// one of an outer query. Such a name is spelled so that both take it alike, or is refused. A name
// that PostgreSQL would not find keeps DuckDB's meaning.
#pragma once

#include <duckdb.hpp>

namespace weir {

// Of a statement whose unquoted names are in lower case. It also gives each part of the statement
// to postgresql_forms.h.
void bind_names_as_postgresql(duckdb::ClientContext& context, duckdb::QueryNode& query);

}  // namespace weir

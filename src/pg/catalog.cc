#include "pg/catalog.h"

#include <fmt/ranges.h>

#include "pg/types.h"

namespace weir::pg {
namespace {

std::string type_rows() {
  std::vector<std::string> rows;
  for (const Type& type : all_types()) {
    rows.push_back(fmt::format("({}, '{}', '{}', '{}', {}, {})", type.oid, type.name,
                               type.long_name, type.duckdb_pattern, type.array_oid, type.size));
  }
  return fmt::to_string(fmt::join(rows, ", "));
}

// A table of things that Weir has none of. Columns are integers unless they say otherwise.
CatalogTable empty(const char* name, const std::vector<std::string>& columns) {
  std::vector<std::string> typed;
  for (const std::string& column : columns) {
    const size_t space = column.find(' ');
    typed.push_back(fmt::format("NULL::{} AS {}",
                                space == std::string::npos ? "INT" : column.substr(space + 1),
                                column.substr(0, space)));
  }
  return {name, fmt::format("SELECT {} WHERE false", fmt::join(typed, ", "))};
}

}  // namespace

const std::vector<CatalogTable>& catalog_tables() {
  static const std::vector<CatalogTable> tables = {
      {"pg_namespace", R"(
         SELECT *, 10 AS nspowner, NULL::TEXT[] AS nspacl
         FROM (VALUES (11, 'pg_catalog'), (2200, 'public')) t(oid, nspname))"},
      {"pg_database", R"(
         SELECT 1 AS oid, 'weir' AS datname, 10 AS datdba, 6 AS encoding, 'C' AS datcollate,
           'C' AS datctype, 'c' AS datlocprovider, NULL::TEXT AS daticulocale,
           false AS datistemplate, true AS datallowconn, NULL::TEXT[] AS datacl)"},
      {"pg_type", R"(
         SELECT *, 11 AS typnamespace, 'b' AS typtype, 0 AS typbasetype, -1 AS typtypmod,
           0 AS typelem, 0 AS typrelid, 0 AS typcollation, false AS typnotnull, ',' AS typdelim,
           NULL::TEXT AS typdefault, typname || 'in' AS typinput
         FROM (VALUES )" +
                      type_rows() + ") t(oid, typname, long_name, pattern, typarray, typlen)"},
      {"pg_class", R"(
         SELECT view_oid::INT AS oid, view_name AS relname, 2200 AS relnamespace, 'r' AS relkind,
           10 AS relowner, 0 AS relam, 0 AS reltype, 0 AS reloftype, 0 AS reltablespace,
           0 AS reltoastrelid, 0 AS relchecks, -1 AS reltuples, false AS relhasindex,
           false AS relhasrules, false AS relhastriggers, false AS relhassubclass,
           false AS relrowsecurity, false AS relforcerowsecurity, false AS relispartition,
           'p' AS relpersistence, 'd' AS relreplident, NULL::TEXT[] AS reloptions,
           NULL::TEXT AS relpartbound, NULL::TEXT[] AS relacl
         FROM duckdb_views() WHERE NOT internal AND schema_name = 'main'
           AND NOT starts_with(view_name, '_'))"},
      {"pg_attribute", R"(
         SELECT table_oid::INT AS attrelid, column_name AS attname,
           column_index::SMALLINT AS attnum, coalesce(t.oid, 25) AS atttypid,
           coalesce(t.typlen, -1)::SMALLINT AS attlen,
           if(t.oid = 1700, 2490372 + if(data_type LIKE 'DEC%', numeric_scale, 0), -1) AS atttypmod,
           false AS attnotnull, false AS atthasdef, false AS attisdropped, 0 AS attcollation,
           '' AS attidentity, '' AS attgenerated, 'p' AS attstorage, '' AS attcompression,
           -1 AS attstattarget
         FROM duckdb_columns() LEFT JOIN pg_type t ON regexp_full_match(data_type, t.pattern)
         WHERE table_oid IN (SELECT oid FROM pg_class))"},
      {"pg_tables",
       "SELECT 'public' AS schemaname, relname AS tablename, 'weir' AS tableowner FROM pg_class"},
      {"information_schema.schemata",
       "SELECT 'weir' AS catalog_name, nspname AS schema_name FROM pg_namespace"},
      {"information_schema.tables", R"(
         SELECT 'weir' AS table_catalog, 'public' AS table_schema, relname AS table_name,
           'BASE TABLE' AS table_type
         FROM pg_class)"},
      {"information_schema.columns", R"(
         SELECT 'weir' AS table_catalog, 'public' AS table_schema, relname AS table_name,
           attname AS column_name, attnum::INT AS ordinal_position, long_name AS data_type,
           typname AS udt_name, 'YES' AS is_nullable, NULL::TEXT AS column_default,
           NULL::INT AS character_maximum_length, NULL::INT AS numeric_precision,
           NULL::INT AS numeric_scale
         FROM pg_attribute JOIN pg_class c ON c.oid = attrelid JOIN pg_type t ON t.oid = atttypid
         ORDER BY relname, attnum)"},
      empty("pg_am", {"oid", "amname TEXT"}),
      empty("pg_attrdef", {"adrelid", "adnum", "adbin TEXT"}),
      empty("pg_collation", {"oid", "collname TEXT"}),
      empty("pg_extension", {"oid", "extname TEXT", "extversion TEXT"}),
      empty("pg_index",
            {"indrelid", "indexrelid", "indkey INT[]", "indoption INT[]", "indnatts", "indnkeyatts",
             "indisprimary BOOL", "indisunique BOOL", "indisclustered BOOL"}),
      empty("pg_inherits", {"inhrelid", "inhparent", "inhseqno", "inhdetachpending BOOL"}),
  };
  return tables;
}

}  // namespace weir::pg

weir_module(sql weir_query weir_node weir_lines duckdb)
# DuckDB has no public way to replace a cast that one of its extensions has registered.
set_source_files_properties(duckdb_repairs/casts.cc PROPERTIES COMPILE_OPTIONS -fno-access-control)
# The options of a regular expression are in a header of the RE2 that DuckDB has built in.
set_source_files_properties(postgresql/postgresql_texts.cc PROPERTIES
  COMPILE_OPTIONS "-isystem;${duckdb_source}/third_party/re2")
# Their loops fill whole columns, which pays only with vector instructions.
set_source_files_properties(output/arrow_format.cc tables/cells.cc PROPERTIES COMPILE_OPTIONS -O3)

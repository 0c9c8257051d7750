weir_module(sql weir_query weir_node duckdb)
# DuckDB has no public way to replace a cast that one of its extensions has registered.
set_source_files_properties(engine/casts.cc PROPERTIES COMPILE_OPTIONS -fno-access-control)

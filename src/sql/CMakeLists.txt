weir_module(sql weir_query weir_node duckdb)

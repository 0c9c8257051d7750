weir_module(pg weir_sql weir_node weir_signin)

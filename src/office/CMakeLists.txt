weir_module(office weir_base weir_node weir_span weir_store weir_query weir_link weir_consensus)

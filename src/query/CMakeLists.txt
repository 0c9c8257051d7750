weir_module(query weir_store weir_net)

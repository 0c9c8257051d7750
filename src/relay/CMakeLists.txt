weir_module(relay weir_node)

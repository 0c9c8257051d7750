weir_module(plant weir_link weir_consensus weir_store weir_node)

weir_module(plant weir_store weir_consensus)

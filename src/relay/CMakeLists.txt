weir_module(relay weir_base)

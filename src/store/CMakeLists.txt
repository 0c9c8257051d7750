weir_module(store weir_span)

weir_module(demo weir_base)

weir_module(consensus weir_base)

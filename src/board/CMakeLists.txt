weir_module(board weir_base)

weir_module(transfer weir_net weir_base)

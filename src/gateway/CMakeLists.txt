weir_module(gateway weir_link weir_transfer weir_node weir_net weir_base)

weir_module(node weir_net)

weir_module(collect weir_lines weir_net)

weir_module(site weir_node weir_link)

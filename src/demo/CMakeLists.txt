weir_module(demo weir_site)

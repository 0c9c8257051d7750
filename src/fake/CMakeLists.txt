weir_module(fake weir_base)

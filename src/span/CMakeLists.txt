weir_module(span weir_base PkgConfig::zstd)

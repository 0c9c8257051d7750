pkg_check_modules(modbus REQUIRED IMPORTED_TARGET libmodbus)
weir_module(collect weir_lines weir_node PkgConfig::modbus PkgConfig::zstd)

pkg_check_modules(modbus REQUIRED IMPORTED_TARGET libmodbus)
weir_module(demo weir_site PkgConfig::modbus)

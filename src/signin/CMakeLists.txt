find_library(cjose cjose REQUIRED)
pkg_check_modules(ldap REQUIRED IMPORTED_TARGET ldap lber)
weir_module(signin weir_node ${cjose} PkgConfig::ldap)

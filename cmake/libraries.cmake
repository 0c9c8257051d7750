find_package(Threads REQUIRED)
find_package(Boost 1.81 REQUIRED COMPONENTS json)
find_package(absl REQUIRED)
find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(CURL REQUIRED)
find_package(ZLIB REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET libisal)
pkg_check_modules(zstd REQUIRED IMPORTED_TARGET libzstd)
pkg_check_modules(sodium REQUIRED IMPORTED_TARGET libsodium)
pkg_check_modules(ssh REQUIRED IMPORTED_TARGET libssh)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)
find_library(ipsec_mb libIPSec_MB.a REQUIRED)
find_library(prometheus_core prometheus-cpp-core REQUIRED)

set(duckdb_source ${CMAKE_SOURCE_DIR}/.deps/duckdb-headers/src/duckdb)
add_library(duckdb SHARED IMPORTED GLOBAL)
set_target_properties(duckdb PROPERTIES
  IMPORTED_LOCATION ${CMAKE_SOURCE_DIR}/.deps/duckdb-lib/libduckdb.so
  INTERFACE_INCLUDE_DIRECTORIES ${duckdb_source}/src/include)

# Tests are built where their libraries are installed.
find_package(GTest QUIET)
find_library(rapidcheck rapidcheck)

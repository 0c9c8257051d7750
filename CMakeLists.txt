cmake_minimum_required(VERSION 3.25)
project(weir VERSION 0.4.1 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
# Paths are made relative to the checkout, so that all checkouts on a machine share the cache.
set(CMAKE_CXX_COMPILER_LAUNCHER env CCACHE_BASEDIR=${CMAKE_SOURCE_DIR} CCACHE_NOHASHDIR=1 ccache)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
# The codec must round the same way on every machine, so products are never fused.
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -ffp-contract=off
                    -Wno-restrict -Wno-unknown-warning-option)
# g++ collects its garbage from 1.5 GB on, in place of 256 MB, which saves a tenth of its time.
add_compile_options($<$<CXX_COMPILER_ID:GNU>:--param=ggc-min-heapsize=786432>)
add_link_options(-fuse-ld=mold)

include(cmake/libraries.cmake)
include(cmake/module.cmake)

file(GLOB modules CONFIGURE_DEPENDS src/*/CMakeLists.txt)
foreach(module ${modules})
  cmake_path(GET module PARENT_PATH folder)
  add_subdirectory(${folder})
endforeach()

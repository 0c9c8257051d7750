file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(weir ${sources})
target_link_libraries(weir weir_collect weir_console weir_demo weir_feed weir_gateway weir_link
  weir_load weir_node weir_office weir_pg weir_plant weir_relay weir_site weir_sql)
include(${CMAKE_SOURCE_DIR}/cmake/next_release.cmake)

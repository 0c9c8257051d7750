weir_module(link weir_store weir_span weir_node weir_net weir_base PkgConfig::isal PkgConfig::sodium
  CURL::libcurl)

if(TARGET link_test)
  target_link_libraries(link_test weir_relay)
  target_compile_definitions(link_test PRIVATE WEIR_GOLDEN="${CMAKE_SOURCE_DIR}/tests/golden/")
endif()

add_executable(link_catch_up catch_up_main.cc)
target_link_libraries(link_catch_up weir_link weir_relay weir_fake)

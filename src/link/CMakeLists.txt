weir_module(link weir_store weir_span weir_node weir_net weir_base PkgConfig::isal PkgConfig::sodium
  CURL::libcurl)

if(TARGET link_test)
  target_link_libraries(link_test weir_relay)
endif()

weir_module(link weir_store weir_span weir_node weir_net weir_base PkgConfig::isal PkgConfig::sodium
  PkgConfig::ssh CURL::libcurl ${ipsec_mb})

if(TARGET link_test)
  target_link_libraries(link_test weir_gateway weir_relay)
endif()

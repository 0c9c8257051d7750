weir_module(link weir_store weir_span weir_node weir_net weir_base PkgConfig::isal PkgConfig::sodium
  CURL::libcurl)

weir_module(net weir_base OpenSSL::SSL CURL::libcurl PkgConfig::isal)
if(TARGET net_test)
  target_link_libraries(net_test ZLIB::ZLIB)
endif()

weir_module(net weir_base OpenSSL::SSL CURL::libcurl ZLIB::ZLIB)

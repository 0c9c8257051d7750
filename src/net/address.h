#pragma once

#include <memory>
#include <string>

#include "base/status.h"

struct addrinfo;

namespace weir {

struct Address {
  std::string host;  // an IPv6 address has no brackets here
  uint16_t port = 0;
  bool tls = false;  // the URL began with https

  bool loopback() const;
};

// Reads "HOST:PORT" or a URL.
Result<Address> parse_address(const std::string& text);

Result<std::shared_ptr<addrinfo>> resolve(const std::string& host, uint16_t port);

}  // namespace weir

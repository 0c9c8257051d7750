#pragma once

#include "net/http_server.h"

namespace weir {

// For a port with one secret, whose holder may do everything under that name.
Authenticator sole_token(const std::string& secret, std::string name);
Authenticator any_token_of(const std::vector<std::string>& secrets, std::string name);

}  // namespace weir

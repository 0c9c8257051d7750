#pragma once

#include "net/http_server.h"

namespace weir {

// For a port with one secret, whose holder may do everything under that name.
Authenticator sole_token(const std::string& secret, std::string name);

}  // namespace weir

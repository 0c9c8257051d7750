#pragma once

#include <memory>
#include <string>

#include "net/http_client.h"
#include "net/socket.h"

namespace weir {

// Connects to a route of the node at `url` that answers with HttpResponse::upgrade, and gives the
// connection, with `timeout` set on it. `target` is the path and query.
Result<std::unique_ptr<Socket>> connect_upgraded(const std::string& url, const std::string& target,
                                                 const Credentials& credentials, Duration timeout);

}  // namespace weir

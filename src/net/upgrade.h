#pragma once

#include <memory>
#include <string>

#include "net/http_client.h"
#include "net/socket.h"

namespace weir {

// What two nodes must have in common to talk, named in the Upgrade header by both. Messages grow
// without a new name (base/formats.h), since that would stop a whole site for its upgrade.
inline constexpr std::string_view kPeerProtocol = "weir/4";

// The answer to a node that asks for `protocol`, which is another.
HttpResponse refuse_protocol(std::string_view protocol);

// Connects to a route of the node at `url` that answers with HttpResponse::upgrade, and gives the
// connection, with `timeout` set on it. `target` is the path and query. A node of another
// protocol is `refused`, and is sent nothing.
Result<std::unique_ptr<Socket>> connect_upgraded(const std::string& url, const std::string& target,
                                                 const Credentials& credentials, Duration timeout);

}  // namespace weir

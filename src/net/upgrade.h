#pragma once

#include <memory>
#include <string>

#include "net/http_client.h"
#include "net/socket.h"

namespace weir {

// What two nodes must have in common to talk. Both name it, in the Upgrade header or else in
// `kProtocolHeader`. Messages grow without a new name (base/formats.h), since a new one stops a
// whole site for its upgrade.
inline constexpr std::string_view kPlantProtocol = "weir/4";
inline constexpr std::string_view kOfficeProtocol = "weir/5";  // also that of its gateways
inline constexpr const char* kProtocolHeader = "weir-protocol";

// That of this process: a plant's, unless another is set before any thread starts.
const std::string& peer_protocol();
void set_peer_protocol(std::string_view protocol);

// Fails unless the node at `url`, which has answered in `protocol`, speaks this one's.
Status check_protocol_of(const std::string& url, std::string_view protocol);

// The answer to a node that asks for `protocol`, which is another.
HttpResponse refuse_protocol(std::string_view protocol);

// Connects to a route of the node at `url` that answers with HttpResponse::upgrade, and gives the
// connection, with `timeout` set on it. `target` is the path and query. A node of another
// protocol is `refused`, and is sent nothing.
Result<std::unique_ptr<Socket>> connect_upgraded(const std::string& url, const std::string& target,
                                                 const Credentials& credentials, Duration timeout);

}  // namespace weir

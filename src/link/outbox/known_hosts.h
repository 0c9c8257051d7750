// Reads a known_hosts file as OpenSSH does, whichever way the file was saved.
#pragma once

#include <string>

namespace weir {

// The keys that `text` has for `host` and `port`, one a line, each under the name `host` alone.
// Those of wildcards come after the host's own, and RSA keys last.
std::string plain_known_hosts(std::string_view text, std::string_view host, std::string_view port);

}  // namespace weir

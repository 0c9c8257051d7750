// A site's own certificate authority. Keys are ECDSA P-256; everything is PEM text.
#pragma once

#include <string>

#include "base/status.h"
#include "net/tls.h"

namespace weir {

inline constexpr int kCertificateYears = 10;

Result<std::string> make_private_key();

// Self-signed, for twice `kCertificateYears`. It may sign nodes, but no further authority.
Result<std::string> make_authority_certificate(const std::string& site, const std::string& key);

struct Authority {
  std::string certificate;
  std::string key;
};

// Good as a server at `host`, a name or an address, and as a client.
Result<std::string> make_node_certificate(const Authority& authority, const std::string& node,
                                          const std::string& host, const std::string& key);

// Whether a peer that trusts `files.authority` would accept `files.certificate` from `host`, now
// and for the next 30 days.
Status check_certificate(const TlsFiles& files, const std::string& host);

}  // namespace weir

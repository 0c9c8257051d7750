#pragma once

#include <memory>
#include <string>

#include "base/status.h"

struct ssl_ctx_st;

namespace weir {

// Paths of PEM files. Any may be empty.
struct TlsFiles {
  std::string certificate;
  std::string key;
  std::string authority;  // whom to trust; the system's authorities if empty
};

using TlsContext = std::shared_ptr<ssl_ctx_st>;

// TLS 1.2 or later. With `verify_peer`, the other side must show a certificate from the authority.
Result<TlsContext> make_tls_context(const TlsFiles& files, bool verify_peer);

// A verifying context for this process's own connections. Making one reads and parses its files,
// which costs several handshakes, so each is made once. From any thread.
Result<TlsContext> client_tls_context(const TlsFiles& files);

// Whether a client could trust the authorities in that file. An empty path means the system's.
Status check_authority(const std::string& path);

// Why OpenSSL's last call on this thread failed.
std::string take_tls_error();

}  // namespace weir

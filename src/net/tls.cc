#include "net/tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <array>
#include <map>
#include <mutex>

namespace weir {

std::string take_tls_error() {
  const unsigned long code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return std::generic_category().message(ERR_GET_REASON(code));
  const char* reason = ERR_reason_error_string(code);
  return reason != nullptr ? reason : "the connection ended";
}

Result<TlsContext> make_tls_context(const TlsFiles& files, bool verify_peer) {
  TlsContext context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  SSL_CTX* raw = context.get();
  SSL_CTX_set_min_proto_version(raw, TLS1_2_VERSION);
  // Without tickets, a connection that only writes never has anything unread.
  SSL_CTX_set_num_tickets(raw, 0);
  SSL_CTX_set_session_cache_mode(raw, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_options(raw, SSL_OP_NO_TICKET | SSL_OP_NO_RENEGOTIATION);
  if (!files.certificate.empty()) {
    if (SSL_CTX_use_certificate_chain_file(raw, files.certificate.c_str()) != 1) {
      return invalid("cannot use the certificate {}: {}", files.certificate, take_tls_error());
    }
    if (SSL_CTX_use_PrivateKey_file(raw, files.key.c_str(), SSL_FILETYPE_PEM) != 1) {
      return invalid("cannot use the key {}: {}", files.key, take_tls_error());
    }
  }
  if (verify_peer) {
    const int loaded = files.authority.empty()
                           ? SSL_CTX_set_default_verify_paths(raw)
                           : SSL_CTX_load_verify_file(raw, files.authority.c_str());
    if (loaded != 1) {
      return invalid("cannot use the authority {}: {}", files.authority, take_tls_error());
    }
    SSL_CTX_set_verify(raw, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  }
  return context;
}

Result<TlsContext> client_tls_context(const TlsFiles& files) {
  static std::mutex mutex;
  // Never destroyed, since a thread may still connect while the process exits.
  static auto& made = *new std::map<std::array<std::string, 3>, TlsContext>();
  const std::scoped_lock lock(mutex);
  TlsContext& context = made[{files.certificate, files.key, files.authority}];
  if (context == nullptr) {
    WEIR_ASSIGN(context, make_tls_context(files, true));
  }
  return context;
}

Status check_authority(const std::string& path) {
  return path.empty() ? ok() : make_tls_context({.authority = path}, true).status();
}

}  // namespace weir

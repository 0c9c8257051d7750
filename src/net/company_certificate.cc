#include "net/company_certificate.h"

#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include "base/file_system.h"
#include "base/time.h"

namespace weir {
namespace {

int turn_by_name(SSL* connection, int* /*alert*/, void* company) {
  const char* name = SSL_get_servername(connection, TLSEXT_NAMETYPE_host_name);
  const TlsContext context = static_cast<const CompanyCertificate*>(company)->context();
  if (name != nullptr && context &&
      X509_check_host(SSL_CTX_get0_certificate(context.get()), name, 0, 0, nullptr) == 1) {
    SSL_set_SSL_CTX(connection, context.get());
  }
  return SSL_TLSEXT_ERR_OK;
}

int64_t end_ns(const X509* certificate) {
  std::tm end{};
  ASN1_TIME_to_tm(X509_get0_notAfter(certificate), &end);
  constexpr int64_t kSecondNs = Duration(1s).count();
  return std::clamp<int64_t>(timegm(&end), 0, INT64_MAX / kSecondNs) * kSecondNs;
}

}  // namespace

TlsContext CompanyCertificate::offer_beside(const TlsContext& site,
                                            const std::shared_ptr<CompanyCertificate>& company) {
  SSL_CTX_set_tlsext_servername_callback(site.get(), turn_by_name);
  SSL_CTX_set_tlsext_servername_arg(site.get(), company.get());
  using Both = std::pair<TlsContext, std::shared_ptr<CompanyCertificate>>;
  return {std::make_shared<Both>(site, company), site.get()};
}

Status CompanyCertificate::read() {
  WEIR_ASSIGN(std::string contents, read_file(posix_file_system(), files_.certificate));
  WEIR_ASSIGN(const std::string key, read_file(posix_file_system(), files_.key));
  contents += key;
  if (const std::scoped_lock lock(mutex_); context_ && contents == contents_) return ok();
  WEIR_ASSIGN(TlsContext context, make_tls_context(files_, false));
  // OpenSSL takes a key of another kind than the certificate's without complaint.
  if (SSL_CTX_check_private_key(context.get()) != 1)
    return invalid("{} is not the key of {}: {}", files_.key, path(), take_tls_error());
  if (X509_check_purpose(SSL_CTX_get0_certificate(context.get()), X509_PURPOSE_SSL_SERVER, 0) != 1)
    return invalid("{} is no certificate for a server", path());
  const std::scoped_lock lock(mutex_);
  contents_ = std::move(contents);
  context_ = std::move(context);
  return ok();
}

TlsContext CompanyCertificate::context() const {
  const std::scoped_lock lock(mutex_);
  return context_;
}

int64_t chain_end_ns(const TlsContext& context) {
  int64_t first_ns = end_ns(SSL_CTX_get0_certificate(context.get()));
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(context.get(), static_cast<void*>(&chain));
  for (int index = 0; index < sk_X509_num(chain); ++index)
    first_ns = std::min(first_ns, end_ns(sk_X509_value(chain, index)));
  return first_ns;
}

int64_t authorities_end_ns(const TlsContext& context) {
  STACK_OF(X509)* all = X509_STORE_get1_all_certs(SSL_CTX_get_cert_store(context.get()));
  int64_t last_ns = 0;
  for (int index = 0; index < sk_X509_num(all); ++index)
    last_ns = std::max(last_ns, end_ns(sk_X509_value(all, index)));
  sk_X509_pop_free(all, X509_free);
  return last_ns;
}

}  // namespace weir

#include "site/certificates.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <memory>
#include <vector>

#include "base/bytes.h"
#include "base/hash.h"

namespace weir {
namespace {

template <auto Free>
struct Freer {
  void operator()(auto* pointer) const { Free(pointer); }
};
using Bio = std::unique_ptr<BIO, Freer<BIO_free>>;
using Key = std::unique_ptr<EVP_PKEY, Freer<EVP_PKEY_free>>;
using Certificate = std::unique_ptr<X509, Freer<X509_free>>;
using Extensions = std::vector<std::pair<int, std::string>>;

// A node whose clock was reset, as after a blackout, must still be able to reach its peers.
constexpr time_t kValidFrom = 0;

Status failure(std::string_view action) {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  return invalid("cannot {}: {}", action, reason != nullptr ? reason : "unknown cause");
}

Bio reader_of(const std::string& pem) { return Bio(BIO_new_mem_buf(pem.data(), pem.size())); }

std::string text_of(const Bio& memory) {
  char* start = nullptr;
  const long size = BIO_get_mem_data(memory.get(), &start);
  return {start, static_cast<size_t>(size)};
}

Result<Key> parse_key(const std::string& pem) {
  Key key(PEM_read_bio_PrivateKey(reader_of(pem).get(), nullptr, nullptr, nullptr));
  if (!key) return failure("read a private key");
  return key;
}

bool describe(X509* certificate, const std::string& name, EVP_PKEY* key, int years) {
  const uint64_t serial = ByteReader(secure_random(8)).fixed<uint64_t>() | 1;
  return X509_set_version(certificate, X509_VERSION_3) == 1 &&
         ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial) == 1 &&
         ASN1_TIME_set(X509_getm_notBefore(certificate), kValidFrom) != nullptr &&
         X509_time_adj_ex(X509_getm_notAfter(certificate), years * 365, 0, nullptr) != nullptr &&
         X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_UTF8,
                                    reinterpret_cast<const unsigned char*>(name.c_str()), -1, -1,
                                    0) == 1 &&
         X509_set_pubkey(certificate, key) == 1;
}

Result<std::string> sign(X509* certificate, const Extensions& extensions, X509* issuer,
                         EVP_PKEY* issuer_key) {
  X509_set_issuer_name(certificate, X509_get_subject_name(issuer));
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  for (const auto& [id, value] : extensions) {
    const std::unique_ptr<X509_EXTENSION, Freer<X509_EXTENSION_free>> extension(
        X509V3_EXT_conf_nid(nullptr, &context, id, value.c_str()));
    if (!extension || X509_add_ext(certificate, extension.get(), -1) != 1) {
      return failure("put " + value + " in a certificate");
    }
  }
  const Bio out(BIO_new(BIO_s_mem()));
  if (X509_sign(certificate, issuer_key, EVP_sha256()) == 0 ||
      PEM_write_bio_X509(out.get(), certificate) != 1) {
    return failure("sign a certificate");
  }
  return text_of(out);
}

bool is_ip_address(const std::string& host) {
  const std::unique_ptr<ASN1_OCTET_STRING, Freer<ASN1_OCTET_STRING_free>> address(
      a2i_IPADDRESS(host.c_str()));
  return address != nullptr;
}

}  // namespace

Result<std::string> make_private_key() {
  const Key key(EVP_EC_gen("P-256"));
  const Bio out(BIO_new(BIO_s_mem()));
  if (!key ||
      PEM_write_bio_PrivateKey(out.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr) != 1) {
    return failure("make a private key");
  }
  return text_of(out);
}

Result<std::string> make_authority_certificate(const std::string& site, const std::string& key) {
  WEIR_ASSIGN(const Key own_key, parse_key(key));
  const Certificate certificate(X509_new());
  // The random part keeps two sites of one name apart in a client's list of authorities.
  const std::string name = fmt::format("Weir {:.40} {}", site, to_hex(secure_random(4)));
  if (!describe(certificate.get(), name, own_key.get(), 2 * kCertificateYears)) {
    return failure("describe the authority");
  }
  return sign(certificate.get(),
              {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
               {NID_key_usage, "critical,keyCertSign,cRLSign"},
               {NID_subject_key_identifier, "hash"}},
              certificate.get(), own_key.get());
}

Result<std::string> make_node_certificate(const Authority& authority, const std::string& node,
                                          const std::string& host, const std::string& key) {
  WEIR_ASSIGN(const Key own_key, parse_key(key));
  WEIR_ASSIGN(const Key issuer_key, parse_key(authority.key));
  const Certificate issuer(
      PEM_read_bio_X509(reader_of(authority.certificate).get(), nullptr, nullptr, nullptr));
  if (!issuer || X509_check_private_key(issuer.get(), issuer_key.get()) != 1) {
    return failure("use the authority's certificate");
  }
  const Certificate certificate(X509_new());
  if (!describe(certificate.get(), node, own_key.get(), kCertificateYears)) {
    return failure("describe " + node);
  }
  return sign(certificate.get(),
              {{NID_basic_constraints, "critical,CA:FALSE"},
               {NID_key_usage, "critical,digitalSignature"},
               {NID_ext_key_usage, "serverAuth,clientAuth"},
               {NID_subject_key_identifier, "hash"},
               {NID_authority_key_identifier, "keyid"},
               {NID_subject_alt_name, (is_ip_address(host) ? "IP:" : "DNS:") + host}},
              issuer.get(), issuer_key.get());
}

namespace {

Status check_peers_accept(SSL_CTX* tls, const TlsFiles& files, const std::string& host) {
  STACK_OF(X509)* intermediates = nullptr;
  const std::unique_ptr<X509_STORE_CTX, Freer<X509_STORE_CTX_free>> check(X509_STORE_CTX_new());
  if (SSL_CTX_load_verify_file(tls, files.authority.c_str()) != 1 ||
      SSL_CTX_get0_chain_certs(tls, static_cast<void*>(&intermediates)) != 1 ||
      X509_STORE_CTX_init(check.get(), SSL_CTX_get_cert_store(tls), SSL_CTX_get0_certificate(tls),
                          intermediates) != 1) {
    return failure("read the certificates");
  }
  X509_VERIFY_PARAM* wanted = X509_STORE_CTX_get0_param(check.get());
  if (is_ip_address(host)) {
    X509_VERIFY_PARAM_set1_ip_asc(wanted, host.c_str());
  } else {
    X509_VERIFY_PARAM_set1_host(wanted, host.c_str(), host.size());
  }
  for (const int purpose : {X509_PURPOSE_SSL_SERVER, X509_PURPOSE_SSL_CLIENT}) {
    if (X509_check_purpose(SSL_CTX_get0_certificate(tls), purpose, 0) == 1) continue;
    return invalid(
        "nodes call each other, so it must be good for both a server and a client. Give a "
        "certificate that is only a server's as tls.company_certificate");
  }
  if (X509_verify_cert(check.get()) != 1) {
    return invalid("peers that call {} would refuse it: {}", host,
                   X509_verify_cert_error_string(X509_STORE_CTX_get_error(check.get())));
  }
  return ok();
}

}  // namespace

Status check_certificate(const TlsFiles& files, const std::string& host) {
  const std::unique_ptr<SSL_CTX, Freer<SSL_CTX_free>> tls(SSL_CTX_new(TLS_method()));
  if (SSL_CTX_use_certificate_chain_file(tls.get(), files.certificate.c_str()) != 1) {
    return failure("read the certificates");
  }
  // A node without peers has no host by which they call it.
  if (!host.empty()) WEIR_TRY(check_peers_accept(tls.get(), files, host));
  time_t soon = std::time(nullptr) + time_t{30} * 24 * 3600;
  if (X509_cmp_time(X509_get0_notAfter(SSL_CTX_get0_certificate(tls.get())), &soon) > 0)
    return ok();
  return invalid("it expires within 30 days; `weir init ... --update` renews it");
}

}  // namespace weir

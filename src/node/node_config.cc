#include "node/node_config.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "base/file_system.h"
#include "net/address.h"
#include "net/company_certificate.h"
#include "node/tokens.h"

namespace weir {
namespace {

using Text = Setting<std::string>;
const Text kName{"node.name", "", "This node's name, as under [peers]."};
const Text kData{"node.data", "", "The folder for this node's data."};
const Text kListen{"node.listen", "", "HOST:PORT for clients."};
const Text kPeerListen{"node.peer_listen", "", "HOST:PORT for the other nodes of this cluster."};
const Text kPgListen{"node.pg_listen", "", "HOST:PORT for PostgreSQL clients. Empty for none."};
const Setting<uint64_t> kConnectionsMax{"node.connections_max", "4096",
                                        "Connections on each client port. More are refused."};
const Text kPeerUrl{"peers.*.url", "", "The URL of a node's peer port."};
const Text kPeerHttp{"peers.*.http", "", "The URL of a node's client port."};
const Text kSecretFile{"cluster.secret_file", "", "The secret that this cluster's nodes share."};
const Text kTokensFile{"auth.tokens_file", "", "The first tokens. Read again every second."};
const Text kRevokedFile{
    "auth.revoked_file", "revoked",
    "Where a plant node notes revoked tokens, so that a restore cannot bring them back."};
const Text kCertificate{"tls.certificate", "", "This node's certificate, in PEM."};
const Text kKey{"tls.key", "", "The certificate's private key, in PEM."};
const Text kAuthority{"tls.authority", "", "The authority that signs this cluster's nodes."};
const Text kCompanyCertificate{
    "tls.company_certificate", "",
    "A server certificate for clients that call this node by one of its names. Read every second."};
const Text kCompanyKey{"tls.company_key_file", "", "That certificate's private key, in PEM."};
const Setting<bool> kPlaintext{"tls.plaintext", "false",
                               "Allow ports without TLS on addresses other than loopback."};
const Text kWebhook{"alarms.webhook", "", "A URL that gets a POST as each alarm starts and ends."};
const Setting<bool> kLogJson{"log.json", "true", "Log a JSON object a line, not plain text."};
const Setting<bool> kLogDebug{"log.debug", "false", "Log more."};

constexpr size_t kSecretCharactersMin = 16;
constexpr size_t kPeerConnectionsMax = 8192;

class Reader {
 public:
  explicit Reader(const Settings& settings) : settings_(settings) {}

  Result<NodeConfig> read() {
    for (const Text* needed : {&kName, &kData, &kListen, &kTokensFile}) WEIR_TRY(require(*needed));
    config_ = {
        .name = settings_.get(kName),
        .data_folder = settings_.path(kData),
        .clients = {.address = settings_.get(kListen),
                    .connections_max = settings_.get(kConnectionsMax)},
        .peer_port = {.address = settings_.get(kPeerListen),
                      .connections_max = kPeerConnectionsMax},
        .pg_address = settings_.get(kPgListen),
        .tokens_file = settings_.path(kTokensFile),
        .revoked_file = settings_.path(kRevokedFile),
        .tls = {settings_.path(kCertificate), settings_.path(kKey), settings_.path(kAuthority)},
        .webhook_url = settings_.get(kWebhook),
        .log_level = settings_.get(kLogDebug) ? log::Level::debug : log::Level::info,
        .log_json = settings_.get(kLogJson)};
    WEIR_TRY(read_tls());
    for (const Text* port : {&kListen, &kPeerListen, &kPgListen}) {
      WEIR_TRY(about(*port, check_port(settings_.get(*port))));
    }
    WEIR_TRY(about(kTokensFile, check_tokens()));
    if (!config_.webhook_url.empty() && !parse_address(config_.webhook_url).ok()) {
      return about(kWebhook, invalid("not a URL"));
    }
    if (!settings_.names("peers").empty()) WEIR_TRY(read_cluster());
    return config_;
  }

  Result<std::vector<Peer>> peers() {
    WEIR_TRY(read_peers());
    return config_.peers;
  }

 private:
  Status about(const Text& setting, const Status& status) const {
    return at(settings_.where(setting.key()), status);
  }

  Status require(const Text& setting) const {
    return settings_.get(setting).empty() ? about(setting, invalid("must be set")) : ok();
  }

  Status read_tls() {
    const bool has_company_certificate = !settings_.get(kCompanyCertificate).empty();
    if (config_.tls.certificate.empty() && !has_company_certificate) return ok();
    WEIR_TRY(require(kCertificate));
    WEIR_TRY(require(kKey));
    const Result<TlsContext> context = make_tls_context(config_.tls, false);
    WEIR_TRY(about(kCertificate, context.status()));
    config_.clients.tls = *context;
    if (!has_company_certificate) return ok();
    WEIR_TRY(require(kCompanyKey));
    config_.company_certificate = std::make_shared<CompanyCertificate>(
        TlsFiles{settings_.path(kCompanyCertificate), settings_.path(kCompanyKey)});
    config_.clients.tls = CompanyCertificate::offer_beside(*context, config_.company_certificate);
    return about(kCompanyCertificate, config_.company_certificate->read());
  }

  Status check_port(const std::string& text) const {
    if (text.empty()) return ok();
    WEIR_ASSIGN(const Address address, parse_address(text));
    if (config_.clients.tls || address.loopback() || settings_.get(kPlaintext)) return ok();
    return invalid("{} would carry tokens in the clear; set tls.certificate and tls.key", text);
  }

  Status check_tokens() const {
    WEIR_ASSIGN(const std::string text, read_file(posix_file_system(), config_.tokens_file));
    return at(config_.tokens_file, TokenTable().set_file(text));
  }

  Status read_cluster() {
    WEIR_TRY(require(kPeerListen));
    WEIR_TRY(require(kSecretFile));
    WEIR_TRY(about(kSecretFile, read_cluster_secret()));
    if (config_.clients.tls) {
      WEIR_TRY(require(kAuthority));
      const Result<TlsContext> mutual = make_tls_context(config_.tls, true);
      WEIR_TRY(about(kAuthority, mutual.status()));
      config_.peer_port.tls = *mutual;
    }
    return read_peers();
  }

  Status read_peers() {
    for (const std::string& name : settings_.names("peers")) {
      const Peer peer{name, settings_.get(kPeerUrl, name), settings_.get(kPeerHttp, name)};
      WEIR_TRY(at(settings_.where("peers." + name + ".url"), check_peer(peer)));
      config_.peers.push_back(peer);
    }
    if (std::ranges::count(config_.peers, settings_.get(kName), &Peer::name) == 1) return ok();
    return about(kName, invalid("'{}' is not listed under [peers]", settings_.get(kName)));
  }

  Status read_cluster_secret() {
    WEIR_ASSIGN(const std::string lines, read_secret(settings_.path(kSecretFile)));
    config_.cluster_secrets = absl::StrSplit(lines, absl::ByAnyChar("\r\n"), absl::SkipEmpty());
    const auto is_sound = [](const std::string& secret) {
      return secret.size() >= kSecretCharactersMin &&
             secret.find_first_of(": \t") == std::string::npos;
    };
    if (!config_.cluster_secrets.empty() && std::ranges::all_of(config_.cluster_secrets, is_sound))
      return ok();
    return invalid("the secret is one word of {} characters or more, with no colon",
                   kSecretCharactersMin);
  }

  Status check_peer(const Peer& peer) const {
    WEIR_ASSIGN(const Address address, parse_address(peer.url));
    const std::string_view scheme = settings_.get(kCertificate).empty() ? "http://" : "https://";
    if (!peer.url.starts_with(scheme))
      return invalid("must start with {}, as tls.certificate implies", scheme);
    if (address.port == 0) return invalid("needs a port");
    const auto twin = std::ranges::find(config_.peers, peer.url, &Peer::url);
    return twin == config_.peers.end() ? ok() : invalid("is also the URL of {}", twin->name);
  }

  const Settings& settings_;
  NodeConfig config_;
};

}  // namespace

Result<NodeConfig> read_node_config(const Settings& settings) { return Reader(settings).read(); }

Result<std::vector<Peer>> read_peers(const Settings& settings) { return Reader(settings).peers(); }

}  // namespace weir

#include "site/site.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <sys/stat.h>

#include <boost/json/serialize.hpp>

#include "base/file_system.h"
#include "base/hash.h"
#include "base/settings.h"
#include "net/address.h"
#include "node/tokens.h"
#include "site/certificates.h"

namespace weir {
namespace {

constexpr const char* kRenewed = ".renewed-";

bool is_loopback(const NodePlan& node) { return Address{.host = node.host}.loopback(); }

// A name may stand for a loopback address on its own machine only, so it is never bound.
std::string listen_address(const NodePlan& node, uint16_t port) {
  if (is_loopback(node)) return node.address(port);
  return fmt::format("{}:{}", node.host.find(':') == std::string::npos ? "0.0.0.0" : "[::]", port);
}

SettingValues settings_of(const SitePlan& plan, const NodePlan& node) {
  SettingValues values = node.settings;
  const auto imply = [&](const std::string& key, const std::string& text) {
    values.emplace(key, text);
  };
  imply("node.name", node.name);
  imply("node.listen", listen_address(node, node.port));
  imply("auth.tokens_file", "tokens");
  if (node.pg_port != 0) imply("node.pg_listen", listen_address(node, node.pg_port));
  if (node.peer_port != 0) {
    imply("node.peer_listen", listen_address(node, node.peer_port));
    imply("cluster.secret_file", "cluster.secret");
    for (NodePlan peer : plan.nodes) {
      imply("peers." + peer.name + ".http", plan.url(peer));
      peer.port = peer.peer_port;
      imply("peers." + peer.name + ".url", plan.url(peer));
    }
  }
  if (plan.tls) {
    imply("tls.certificate", "node.crt");
    imply("tls.key", "node.key");
    imply("tls.authority", "authority.crt");
  } else if (!is_loopback(node)) {
    imply("tls.plaintext", "true");
  }
  return values;
}

// Under another name a machine would start on an empty data folder.
Status check_keeps_name(const SitePlan& plan, const NodePlan& node, const Settings& earlier) {
  const auto url = earlier.values().find("peers." + node.name + ".http");
  for (const NodePlan& other : plan.nodes) {
    if (url == earlier.values().end() || other.name == node.name) continue;
    if (!url->second.ends_with("//" + other.address(other.port))) continue;
    return refused("--hosts: {} is {}, and would become {}. Keep each host's place in the list",
                   other.host, node.name, other.name);
  }
  return ok();
}

// JSON spells strings and lists of them as TOML does.
std::string toml_of(const SettingValues& values) {
  std::map<std::string, std::string> sections;
  for (const auto& [key, value] : values) {
    const size_t dot = key.rfind('.');
    sections[key.substr(0, dot)] +=
        fmt::format("{} = {}\n", key.substr(dot + 1), boost::json::serialize(value));
  }
  std::string text =
      "# `weir settings` lists every setting, and `weir check --config FILE` finds mistakes.\n"
      "# A relative path starts from this file's folder.\n";
  for (const auto& [name, lines] : sections) text += fmt::format("\n[{}]\n{}", name, lines);
  return text;
}

}  // namespace

std::string NodePlan::address(uint16_t of_port) const {
  const bool ipv6 = host.find(':') != std::string::npos;
  return fmt::format("{}:{}", ipv6 ? "[" + host + "]" : host, of_port);
}

std::string SitePlan::url(const NodePlan& node) const {
  return (tls ? "https://" : "http://") + node.address(node.port);
}

Result<std::string> SiteFolder::add_token(const std::string& name, Role role) const {
  const auto make = [&]() -> Result<std::string> {
    WEIR_ASSIGN(const std::string earlier, tokens());
    // Deleting NAME.token is the way to a new secret. That gets a name of its own, such as
    // "admin.renewed-3f9a1c", since a revocation of the old name would count over this file.
    std::string lines;
    bool replaces = false;
    for (const auto line : absl::StrSplit(earlier, '\n', absl::SkipEmpty())) {
      if (absl::StartsWith(line, name + " ") || absl::StartsWith(line, name + kRenewed)) {
        replaces = true;
      } else {
        lines += std::string(line) + "\n";
      }
    }
    WEIR_ASSIGN(const NewToken token,
                make_token(replaces ? name + kRenewed + to_hex(secure_random(3)) : name, role));
    WEIR_TRY(write("tokens", lines + token_line(token.record)));
    return token.secret + "\n";
  };
  WEIR_TRY(keep(name + ".token", make).status());
  return read_secret(fmt::format("{}/{}.token", path_, name));
}

Result<std::string> SiteFolder::tokens() const {
  return keep("tokens", [] { return std::string(); });
}

Result<PublicKey> SiteFolder::add_signing_key(const std::string& source, SitePlan& plan) const {
  WEIR_ASSIGN(plan.files["link.key"],
              keep("link.key", [] { return SigningKey::generate().file_text(); }));
  WEIR_ASSIGN(const SigningKey key, SigningKey::load(posix_file_system(), path_ + "/link.key"));
  for (NodePlan& node : plan.nodes) {
    node.settings.emplace("plant.source", source);
    if (node.signs) node.settings.emplace("link.key_file", "link.key");
  }
  return key.public_key();
}

Status SiteFolder::check_keeps_settings(const SitePlan& plan) const {
  for (const NodePlan& node : plan.nodes) {
    const std::string path = fmt::format("{}/{}/{}", path_, node.name, kConfigFile);
    if (absl::IsNotFound(read_file(posix_file_system(), path).status())) continue;
    WEIR_ASSIGN(const Settings earlier, Settings::load(path, {}));
    const SettingValues next = settings_of(plan, node);
    WEIR_TRY(check_keeps_name(plan, node, earlier));
    for (const auto& [key, value] : earlier.values()) {
      const bool fixed = key == "node.data" || key == "plant.source";
      if (next.contains(key) && (!fixed || next.at(key).as_string() == value)) continue;
      return refused(
          "{} = {} would be lost. Repeat the options that made the site, or delete that line",
          earlier.where(key), value);
    }
  }
  return ok();
}

Status SiteFolder::write_nodes(SitePlan plan) const {
  if (plan.nodes.at(0).peer_port != 0) {
    for (const std::string& generation : generations()) {
      WEIR_ASSIGN(const std::string secret, keep_secret(generation));
      plan.files["cluster.secret"] += secret.ends_with('\n') ? secret : secret + '\n';
    }
  }
  for (const NodePlan& node : plan.nodes) {
    if (plan.tls) WEIR_TRY(certify(plan, node));
    for (const auto& [name, contents] : plan.files) {
      if (node.signs || name != "link.key") WEIR_TRY(write(node.name + "/" + name, contents));
    }
    WEIR_TRY(write(node.name + "/" + kConfigFile, toml_of(settings_of(plan, node))));
  }
  return ok();
}

Status SiteFolder::certify(const SitePlan& plan, const NodePlan& node) const {
  std::string trusted;
  for (const std::string& generation : generations()) {
    WEIR_ASSIGN(const Authority one, keep_authority(generation, plan));
    trusted += one.certificate;
  }
  WEIR_ASSIGN(const Authority authority, keep_authority(generations().front(), plan));
  WEIR_ASSIGN(const std::string key, keep(node.name + "/node.key", make_private_key));
  WEIR_ASSIGN(const std::string certificate,
              make_node_certificate(authority, node.name, node.host, key));
  WEIR_TRY(write(node.name + "/authority.crt", trusted));
  return write(node.name + "/node.crt", certificate);
}

Status SiteFolder::write(const std::string& name, std::string_view contents) const {
  const absl::Cleanup restore = [earlier = ::umask(S_IRWXG | S_IRWXO)] { ::umask(earlier); };
  const std::string path = path_ + "/" + name;
  WEIR_TRY(posix_file_system().make_folder(folder_of(path)));
  return publish_file(posix_file_system(), path, contents);
}

Result<std::string> SiteFolder::keep(const std::string& name,
                                     const std::function<Result<std::string>()>& make) const {
  Result<std::string> contents = read_file(posix_file_system(), path_ + "/" + name);
  if (!absl::IsNotFound(contents.status())) return contents;
  contents = make();
  if (contents.ok()) WEIR_TRY(write(name, *contents));
  return contents;
}

}  // namespace weir

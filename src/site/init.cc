#include "site/init.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <filesystem>
#include <set>

#include "base/file_system.h"
#include "base/name.h"
#include "base/settings.h"
#include "link/paths/path_options.h"
#include "net/address.h"
#include "node/tokens.h"
#include "site/site.h"

namespace weir {
namespace {

constexpr uint16_t kClientPort = 8086;
constexpr uint16_t kPgPort = 5432;

bool only(std::string_view text, std::string_view punctuation) {
  return !text.empty() && std::ranges::all_of(text, [&](char letter) {
    return absl::ascii_isalnum(letter) || punctuation.find(letter) != std::string_view::npos;
  });
}

bool has_peers(const std::string& role) { return role == "plant" || role == "office"; }

Result<NodePlan> plan_node(const std::string& role, const std::string& host) {
  const bool has_port = host.find(':') != std::string::npos && !host.ends_with(']');
  const Result<Address> address =
      parse_address(has_port ? host : fmt::format("{}:{}", host, kClientPort));
  if (!address.ok() || !only(address->host, ".-:") || address->port == 0 || address->port > 65533) {
    return invalid("--hosts: '{}' is not HOST or HOST:PORT", host);
  }
  NodePlan node = {.host = address->host, .port = address->port};
  if (has_peers(role)) node.peer_port = node.port + 1;
  if (role == "office") node.pg_port = has_port ? node.port + 2 : kPgPort;
  return node;
}

Status check_ports_differ(const SitePlan& plan) {
  std::set<std::string> taken;
  for (const NodePlan& node : plan.nodes) {
    for (const uint16_t port : {node.port, node.peer_port, node.pg_port}) {
      if (port == 0 || taken.insert(node.address(port)).second) continue;
      return invalid("--hosts: two nodes would listen on {}; keep ports three apart",
                     node.address(port));
    }
  }
  return ok();
}

Result<SitePlan> plan_site(const InitOptions& options, const std::string& role) {
  if (options.folder.empty()) return invalid("--dir must name a folder");
  if (options.hosts.empty()) return invalid("--hosts names no machine");
  if (!options.data_folder.starts_with('/')) return invalid("--data must be a full path");
  const auto present = posix_file_system().list(options.folder);
  if (present.ok() && !present->empty() && !options.update) {
    return refused("{} is not empty. --update rewrites the site there and keeps its secrets",
                   options.folder);
  }
  // A new secret would replace the one that the nodes use, in the only copies that are left.
  for (const std::string secret :
       {has_peers(role) ? "cluster.secret" : "", role == "plant" ? "link.key" : "", "tokens"}) {
    if (!options.update || secret.empty()) continue;
    if (present.ok() && std::ranges::count(*present, secret) > 0) continue;
    return refused("{} has no {} to keep. Check --dir, or copy that file back from a node's folder",
                   options.folder, secret);
  }
  WEIR_TRY(Settings::load("", options.overrides).status());

  SitePlan plan = {.name = role, .tls = !options.plaintext};
  for (const std::string& host : options.hosts) {
    WEIR_ASSIGN(NodePlan node, plan_node(role, host));
    node.name = role + std::to_string(plan.nodes.size() + 1);
    node.settings["node.data"] = options.data_folder + "/" + node.name;
    for (const std::string& assignment : options.overrides) {
      const size_t split = assignment.find('=');
      const std::string key = assignment.substr(0, split);
      // A second rule was probably meant to join the first, whose rows would be erased without it.
      if (key.ends_with(".retention") && node.settings.contains(key)) {
        return invalid("--set {} is given twice: give all its rules at once, as A,B", key);
      }
      node.settings[key] = assignment.substr(split + 1);
    }
    plan.nodes.push_back(std::move(node));
  }
  for (const std::string& path : options.copies) {
    WEIR_ASSIGN(plan.files[std::filesystem::path(path).filename()],
                read_file(posix_file_system(), path));
  }
  WEIR_TRY(check_ports_differ(plan));
  return plan;
}

// A machine that is one day reverted to before its office grew must not pass for that office. So
// the larger one gets an authority and secrets of its own.
Status check_office_size(const InitOptions& options, size_t nodes) {
  if (nodes == 2) return invalid("--hosts: an office has one node, or three and more");
  const auto has = [&](const char* node) {
    return posix_file_system().list(options.folder + "/" + node).ok();
  };
  if (nodes == 1 || !has("office1") || has("office2")) return ok();
  return refused(
      "{} is an office of one node. To grow it, make a new site in another --dir, with the same "
      "options and that host first. Its node keeps its data",
      options.folder);
}

Status add_zones(const std::vector<std::string>& zones, SitePlan& plan) {
  if (zones.size() != plan.nodes.size())
    return invalid("--zones names {}, and must name one for each of the {} hosts", zones.size(),
                   plan.nodes.size());
  for (size_t index = 0; index < zones.size(); ++index) {
    WEIR_TRY(at("--zones", check_name(zones[index])));
    plan.nodes[index].settings["node.zone"] = zones[index];
    for (NodePlan& node : plan.nodes)
      node.settings["peers." + plan.nodes[index].name + ".zone"] = zones[index];
  }
  return ok();
}

Result<std::string> write_site(const InitOptions& options, SitePlan plan, const std::string& role) {
  const SiteFolder site(options.folder);
  WEIR_TRY(site.check_keeps_settings(plan));
  std::string text;
  if (!options.rotate.empty()) {
    if (!options.update) return invalid("--rotate is for an existing site, so add --update");
    WEIR_ASSIGN(text, site.rotate(options.rotate, plan));
  }
  for (const Role granted : {Role::admin, Role::write, Role::read}) {
    WEIR_ASSIGN(const std::string before, site.tokens());
    WEIR_TRY(site.add_token(std::string(name_of(granted)), granted).status());
    if (!options.update || site.tokens().value_or("") == before) continue;
    text += fmt::format(
        "{}.token was missing, so it has a new secret. The old one ends on each node that gets "
        "the new file `tokens`.\n",
        name_of(granted));
  }
  WEIR_ASSIGN(plan.files["tokens"], site.tokens());
  WEIR_TRY(site.write_nodes(plan));

  text += "Copy the files of each folder to /etc/weir on its machine:\n";
  for (const NodePlan& node : plan.nodes) {
    text += fmt::format("  {}/{}  {}\n", options.folder, node.name, plan.url(node));
  }
  text += fmt::format(
      "Then, on each:  chown -R weir: /etc/weir && weir check && systemctl enable --now weir-{}\n"
      "Tokens are in {}/{{admin,write,read}}.token.{}\n"
      "Keep that folder safe and off the nodes: it holds every secret of this site.\n",
      role, options.folder, plan.tls ? " Clients also need authority.crt." : "");
  return text;
}

using ByOffice = std::map<std::string, std::string>;

Result<ByOffice> by_office(const char* option, const std::vector<std::string>& arguments) {
  ByOffice values;
  for (const std::string& argument : arguments) {
    const std::pair<std::string, std::string> parts =
        absl::StrSplit(argument, absl::MaxSplits('=', 1));
    if (parts.second.empty())
      return invalid("{} must begin with a name for the office, as in main=...", option);
    WEIR_TRY(at(option, check_name(parts.first)));
    if (!values.insert(parts).second) return invalid("{} names {} twice", option, parts.first);
  }
  return values;
}

Result<boost::json::array> office_urls(const std::string& hosts) {
  boost::json::array urls;
  for (const std::string& host :
       std::vector<std::string>(absl::StrSplit(hosts, ',', absl::SkipEmpty()))) {
    if (host.find("://") != std::string::npos) {
      urls.emplace_back(host);
      continue;
    }
    const Result<NodePlan> node = plan_node("office", host);
    if (!node.ok()) return invalid("--office: '{}' is not HOST, HOST:PORT or a URL", host);
    urls.emplace_back(SitePlan().url(*node));
  }
  return urls;
}

// Puts each office's file in the nodes' folders, and its name in the setting `offices.NAME.KEY`.
Status add_office_files(const ByOffice& paths, const char* key, const char* suffix,
                        SitePlan& plan) {
  for (const auto& [office, path] : paths) {
    if (!plan.nodes[0].settings.contains("offices." + office + ".urls")) {
      return invalid("no --office is called {}", office);
    }
    const std::string name = "office-" + office + suffix;
    WEIR_ASSIGN(plan.files[name], read_file(posix_file_system(), path));
    for (NodePlan& node : plan.nodes) node.settings["offices." + office + "." + key] = name;
  }
  return ok();
}

}  // namespace

Result<std::pair<std::string, PublicKey>> read_source(const std::string& argument) {
  std::string text = argument;
  if (argument.find('=') == std::string::npos) {
    WEIR_ASSIGN(text, read_secret(argument));
  }
  // The text is not quoted in an error: it may be the wrong file, and a secret.
  const std::pair<std::string, std::string> parts = absl::StrSplit(text, absl::MaxSplits('=', 1));
  const Result<PublicKey> key = PublicKey::parse(parts.second);
  if (!key.ok()) return invalid("{}: expected SOURCE=KEY, as in a .pub file", argument);
  WEIR_TRY(check_name(parts.first));
  return std::pair(parts.first, *key);
}

Result<std::string> init_plant(const InitOptions& options, const std::string& source,
                               const std::vector<std::string>& outboxes, bool has_gateway) {
  WEIR_TRY(check_name(source));
  boost::json::array places;
  for (const std::string& outbox : outboxes) {
    WEIR_ASSIGN(const auto listed, parse_setting<std::vector<std::string>>(outbox));
    for (const std::string& place : listed) {
      if (!place.starts_with('/') && place.find("://") == std::string::npos) {
        return invalid("--outbox must be a full path, or a URL");
      }
      WEIR_TRY(at("--outbox", check_outbox_place(place)));
      places.emplace_back(place);
    }
  }
  if (places.empty()) return invalid("--outbox must be a full path, or a URL");
  WEIR_ASSIGN(SitePlan plan, plan_site(options, "plant"));
  if (plan.nodes.size() != 1 && plan.nodes.size() != 3 && plan.nodes.size() != 4) {
    return invalid(
        "--hosts: a plant has three nodes, or one for a trial. A fourth keeps only the log");
  }
  plan.name = source;
  for (NodePlan& node : plan.nodes) {
    if (plan.nodes.size() == 4) {
      node.settings["plant.log_node"] = plan.nodes.back().name;
      node.signs = &node != &plan.nodes.back();
    }
    if (!node.signs) continue;
    node.settings["link.outbox"] = places;
    if (!has_gateway) continue;
    node.settings["budget.catch_up"] = "fastest";
    node.settings.emplace("link.share", "0.98");
  }
  const SiteFolder site(options.folder);
  WEIR_ASSIGN(const PublicKey key, site.add_signing_key(source, plan));
  WEIR_ASSIGN(const std::string text, write_site(options, std::move(plan), "plant"));
  WEIR_TRY(site.write(source + ".pub", fmt::format("{}={}\n", source, key.hex())));
  return text + fmt::format("Carry only {}.pub to the office. It is not secret:\n  {}={}\n", source,
                            source, key.hex());
}

Result<std::string> init_office(const InitOptions& options, const std::vector<std::string>& sources,
                                const std::vector<std::string>& zones) {
  WEIR_ASSIGN(SitePlan plan, plan_site(options, "office"));
  WEIR_TRY(check_office_size(options, plan.nodes.size()));
  if (!zones.empty()) WEIR_TRY(add_zones(zones, plan));
  std::map<std::string, boost::json::array> keys;
  for (const std::string& argument : sources) {
    WEIR_ASSIGN(const auto source, read_source(argument));
    keys["sources." + source.first + ".keys"].emplace_back(source.second.hex());
  }
  for (NodePlan& node : plan.nodes) node.settings.insert(keys.begin(), keys.end());
  return write_site(options, std::move(plan), "office");
}

Result<std::string> init_relay(const InitOptions& options) {
  WEIR_ASSIGN(SitePlan plan, plan_site(options, "relay"));
  return write_site(options, std::move(plan), "relay");
}

Result<std::string> init_gateway(const InitOptions& options, const FedOffices& offices) {
  WEIR_ASSIGN(SitePlan plan, plan_site(options, "gateway"));
  WEIR_ASSIGN(const ByOffice hosts, by_office("--office", offices.hosts));
  WEIR_ASSIGN(const ByOffice tokens, by_office("--office-token", offices.token_files));
  WEIR_ASSIGN(const ByOffice authorities, by_office("--office-ca", offices.authority_files));
  for (const auto& [office, list] : hosts) {
    WEIR_ASSIGN(const boost::json::array urls, office_urls(list));
    if (!tokens.contains(office)) return invalid("--office-token {}=FILE is missing", office);
    if (!authorities.contains(office) && !list.starts_with("http://")) {
      return invalid("--office-ca {}=FILE is missing: give that office's authority.crt", office);
    }
    for (NodePlan& node : plan.nodes) node.settings["offices." + office + ".urls"] = urls;
  }
  WEIR_TRY(add_office_files(tokens, "token_file", ".token", plan));
  WEIR_TRY(add_office_files(authorities, "authority", ".crt", plan));
  return write_site(options, std::move(plan), "gateway");
}

}  // namespace weir

#include "site/check.h"

#include <fmt/ranges.h>
#include <unistd.h>

#include <filesystem>

#include "base/file_system.h"
#include "link/paths/path_options.h"
#include "net/address.h"
#include "site/certificates.h"

namespace weir {
namespace {

namespace stdfs = std::filesystem;

// Keys that hold a file's path end in "_file", but for this one.
constexpr std::string_view kTlsKey = "tls.key";

class Checker {
 public:
  explicit Checker(const Settings& settings) : settings_(settings) {}

  Result<std::string> check(const std::vector<NodeKind>& kinds) {
    const NodeKind* kind = find_kind(kinds);
    const Result<NodeConfig> node = read_node_config(settings_);
    note(node.status());
    if (node.ok()) {
      check_ports(*node);
      check_own_certificate(*node);
      if (kind != nullptr) note(kind->check(settings_, *node));
    }
    check_folders_are_writable();
    if (kind != nullptr) check_revocations_can_be_noted(*kind);
    for (const Settings& path : paths_) check_outbox_files_are_readable(path);
    check_authority_at("office.cold_authority", settings_);
    check_secrets_are_private();
    check_limits_leave_room();
    if (!mistakes_.empty() || kind == nullptr) return invalid("{}", fmt::join(mistakes_, "\n"));
    return fmt::format("{} is a sound {} node on {}, {} TLS", node->name, kind->name,
                       node->clients.address, node->clients.tls ? "with" : "WITHOUT");
  }

 private:
  void note(const Status& status) {
    if (!status.ok()) mistakes_.push_back(message_of(status));
  }
  void note(const std::string& key, const Status& status) {
    note(at(settings_.where(key), status));
  }

  const NodeKind* find_kind(const std::vector<NodeKind>& kinds) {
    const NodeKind* found = nullptr;
    for (const NodeKind& kind : kinds) {
      for (const std::string& section : kind.sections) {
        const std::vector<std::string> names = settings_.names(section);
        if (names.empty()) continue;
        if (found == nullptr) found = &kind;
        if (found == &kind) continue;
        note(section + "." + names[0],
             invalid("is for the {} side, but this file also sets up a {} node", kind.name,
                     found->name));
      }
    }
    if (found == nullptr) {
      note(
          invalid("nothing says what this node is: set plant.source, sources.NAME.keys, "
                  "office.landing, offices.NAME.urls or relay.deliver"));
    }
    return found;
  }

  // A node makes those that are missing.
  void check_folders_are_writable() {
    for (const char* key : {"node.data", "office.landing", "gateway.landing"})
      check_place(key, settings_.text_of(key));
    for (const Settings& path : paths_) {
      check_place("link.outbox", outbox_place(path));
      check_place("link.staging", path.text_of("link.staging"));
    }
  }

  void check_place(const char* key, const std::string& place) {
    if (place.empty() || place.find("://") != std::string::npos) return;
    check_writable(key, settings_.resolve(place));
  }

  void check_revocations_can_be_noted(const NodeKind& kind) {
    if (kind.name == "relay" || kind.name == "gateway") return;
    const std::string key = kind.name == "office" ? "office.access_file" : "auth.revoked_file";
    if (settings_.text_of(key).empty()) return note(key, invalid("must name a file"));
    if (settings_.text_of("node.data").empty()) return;  // which has been noted
    const auto place_of = [&](const std::string& setting) {
      return stdfs::absolute(settings_.resolve(settings_.text_of(setting))).lexically_normal();
    };
    if (!place_of(key).lexically_relative(place_of("node.data")).string().starts_with("..")) {
      return note(key, invalid("must lie outside node.data, or a restore would undo it"));
    }
    if (std::error_code missing; stdfs::is_directory(place_of(key), missing)) {
      return note(key, invalid("must name a file, and {} is a folder", place_of(key).string()));
    }
    if (::access(place_of(key).c_str(), R_OK) != 0 && errno != ENOENT) {
      return note(key, invalid("the node's user cannot read {}", place_of(key).string()));
    }
    check_writable(key, place_of(key).parent_path());
  }

  void check_writable(const std::string& key, const std::string& folder) {
    const std::string existing = nearest_existing(folder);
    std::error_code error;
    if (!stdfs::is_directory(existing, error) || ::access(existing.c_str(), W_OK | X_OK) != 0) {
      note(key, invalid("{} is not a folder that the node's user can write", existing));
    }
  }

  // The sender first opens these when it connects.
  void check_outbox_files_are_readable(const Settings& diode) {
    for (const char* key : {"link.known_hosts", "link.ssh_key_file"}) {
      if (diode.text_of(key).empty()) continue;
      const std::string path = diode.resolve(diode.text_of(key));
      if (::access(path.c_str(), R_OK) != 0) note(key, invalid("{} cannot be read", path));
    }
    check_authority_at("link.outbox_authority", diode);
  }

  void check_authority_at(const char* key, const Settings& settings) {
    if (const std::string name = settings.text_of(key); !name.empty())
      note(key, check_authority(settings.resolve(name)));
  }

  void check_ports(const NodeConfig& node) {
    std::map<uint16_t, std::string> keys_by_port;
    for (const auto& [key, text] : {std::pair("node.listen", node.clients.address),
                                    std::pair("node.peer_listen", node.peer_port.address),
                                    std::pair("node.pg_listen", node.pg_address)}) {
      const Result<Address> address = parse_address(text);
      if (!address.ok()) continue;
      const auto [first, fresh] = keys_by_port.emplace(address->port, key);
      if (!fresh) note(key, invalid("port {} is also that of {}", address->port, first->second));
    }
  }

  void check_own_certificate(const NodeConfig& node) {
    const auto self = std::ranges::find(node.peers, node.name, &Peer::name);
    if (!node.clients.tls) return;
    const std::string host = self == node.peers.end() ? "" : parse_address(self->url)->host;
    note("tls.certificate", check_certificate(node.tls, host));
  }

  void check_limits_leave_room() {
    for (const auto& [key, value] : settings_.values()) {
      const bool is_count = key == "node.connections_max" || key == "sql.workers";
      if ((is_count && parse_setting<uint64_t>(value).value_or(1) == 0) ||
          (key == "sql.time_limit" && parse_duration(value).value_or(1s) == 0s)) {
        note(key, invalid("0 allows nothing, and does not mean that there is no limit"));
      }
    }
  }

  void check_secrets_are_private() {
    std::map<std::string, std::string> values = settings_.values();
    for (const auto& [key, spec] : declared_settings()) values.emplace(key, spec.fallback);
    for (const auto& [key, value] : values) {
      if (!key.ends_with("_file") && key != kTlsKey) continue;
      if (key == "office.access_file" || key == "auth.revoked_file") continue;  // the node's own
      const std::string path = settings_.resolve(value);
      std::error_code missing;
      const stdfs::perms mode = stdfs::status(path, missing).permissions();
      if (!missing && (mode & stdfs::perms::others_all) != stdfs::perms::none) {
        note(key, invalid("every user may open {}; run `chmod o=` on it", path));
      }
    }
  }

  const Settings& settings_;
  const std::vector<Settings> paths_ =
      settings_by_path(settings_).value_or(std::vector<Settings>{});
  std::vector<std::string> mistakes_;
};

}  // namespace

Result<std::string> check_node(const Settings& settings, const std::vector<NodeKind>& kinds) {
  return Checker(settings).check(kinds);
}

}  // namespace weir

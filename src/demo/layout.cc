#include "demo/layout.h"

#include <boost/json/serialize.hpp>
#include <boost/json/value_from.hpp>
#include <boost/json/value_to.hpp>
#include <filesystem>

#include "base/file_system.h"
#include "site/site.h"

namespace weir {
namespace {

constexpr size_t kSubstationsByDefault = 2;
constexpr size_t kPlantNodes = 3;
constexpr size_t kOfficeNodes = 6;
constexpr size_t kOfficePorts = 3 * kOfficeNodes;
constexpr size_t kSubstationPorts = 2 * kPlantNodes + 1;
constexpr const char* kTokenName = "demo";
constexpr const char* kPortsFile = "ports.json";

class Planner {
 public:
  Planner(std::string folder, std::vector<uint16_t> ports, std::vector<std::string> overrides)
      : folder_(std::move(folder)), ports_(std::move(ports)), overrides_(std::move(overrides)) {}

  // An earlier run's files are left as they are, with whatever the user has changed in them.
  Result<DemoLayout> lay_out(bool write) {
    WEIR_ASSIGN(layout_.token, SiteFolder(folder_).add_token(kTokenName, Role::admin));
    WEIR_ASSIGN(tokens_, SiteFolder(folder_).tokens());
    office_ = plan_site("office", "office", kOfficeNodes);
    for (NodePlan& node : office_.nodes) {
      node.pg_port = next_port();
      layout_.office.push_back(describe(office_, node, "office"));
    }
    while (used_ports_ < ports_.size()) WEIR_TRY(add_substation(write));
    if (write) WEIR_TRY(SiteFolder(folder_ + "/office").write_nodes(office_));
    return layout_;
  }

 private:
  uint16_t next_port() { return ports_.at(used_ports_++); }

  NodePlan plan_node(const std::string& name) {
    return {.name = name,
            .host = "127.0.0.1",
            .port = next_port(),
            .settings = {{"node.data", "data"}, {"log.json", "false"}}};
  }

  SitePlan plan_site(const std::string& name, const std::string& role, size_t nodes) {
    SitePlan site = {.name = name, .tls = false, .files = {{"tokens", tokens_}}};
    for (size_t number = 1; number <= nodes; ++number) {
      site.nodes.push_back(plan_node(role + std::to_string(number)));
      site.nodes.back().peer_port = next_port();
    }
    return site;
  }

  Status add_substation(bool write) {
    const size_t index = layout_.substations.size();
    const std::string name = fmt::format("s{:02}", index + 1);
    SitePlan plant = plan_site(name, "plant", kPlantNodes);
    SitePlan relay = plan_site(name, "relay", 0);
    relay.nodes = {plan_node("relay")};

    DemoSubstation& substation = layout_.substations.emplace_back(
        DemoSubstation{.name = name, .relay = describe(relay, relay.nodes[0], "relay")});
    boost::json::array outboxes;
    for (NodePlan& node : plant.nodes) {
      node.settings["link.outbox"] = "outbox";
      outboxes.emplace_back("../" + node.name + "/outbox");
      substation.nodes.push_back(describe(plant, node, "plant"));
    }
    if (!write) return ok();

    const SiteFolder site(folder_ + "/" + name);
    WEIR_ASSIGN(const PublicKey key, site.add_signing_key(name, plant));
    relay.files["office.token"] = layout_.token;
    relay.nodes[0].settings.insert({{"relay.inbox", outboxes},
                                    {"relay.deliver", enrol(index, name, key)},
                                    {"relay.deliver_token_file", "office.token"}});
    WEIR_TRY(site.write_nodes(plant));
    return site.write_nodes(relay);
  }

  // Returns the office's URLs. The first is the node that the chain lands on, and so a replica.
  boost::json::array enrol(size_t index, const std::string& source, const PublicKey& key) {
    // 3, 0, 4, 1, 5, 2. The first chain is the one that people break, so it spares the voters.
    const size_t first = (3 + index * 3 + index / 2) % kOfficeNodes;
    boost::json::array urls;
    for (size_t step = 0; step < kOfficeNodes; ++step) {
      urls.emplace_back(office_.url(office_.nodes[(first + step) % kOfficeNodes]));
    }
    for (NodePlan& node : office_.nodes) {
      node.settings["sources." + source + ".keys"] = key.hex();
      node.settings["sources." + source + ".lands_on"] = office_.nodes[first].name;
    }
    return urls;
  }

  DemoNode describe(const SitePlan& site, const NodePlan& plan, const std::string& role) const {
    DemoNode node = {.folder = fmt::format("{}/{}/{}", folder_, site.name, plan.name),
                     .http = site.url(plan)};
    node.command = {program_, role, "--config", node.folder + "/" + kConfigFile};
    for (const std::string& assignment : overrides_) {
      node.command.insert(node.command.end(), {"--set", assignment});
    }
    if (plan.pg_port != 0) {
      node.pg = fmt::format("postgresql://{}:{}@{}/weir", kTokenName, layout_.token,
                            plan.address(plan.pg_port));
    }
    return node;
  }

  const std::string program_ = std::filesystem::read_symlink("/proc/self/exe");
  const std::string folder_;
  const std::vector<uint16_t> ports_;
  const std::vector<std::string> overrides_;
  size_t used_ports_ = 0;
  std::string tokens_;
  SitePlan office_;
  DemoLayout layout_;
};

Result<std::vector<uint16_t>> parse_ports(const std::string& text) {
  WEIR_ASSIGN(boost::json::object stored, parse_json_object(text));
  const auto ports = boost::json::try_value_to<std::vector<uint16_t>>(stored["ports"]);
  if (ports && ports->size() > kOfficePorts &&
      (ports->size() - kOfficePorts) % kSubstationPorts == 0) {
    return *ports;
  }
  return corrupt("{} is not as a demo wrote it", kPortsFile);
}

boost::json::object json_of(const DemoNode& node) {
  boost::json::object json = {{"http", node.http},
                              {"pid", node.pid},
                              {"data", node.folder + "/data"},
                              {"command", boost::json::value_from(node.command)},
                              {"log", node.log_path()}};
  if (!node.pg.empty()) json["pg"] = node.pg;
  return json;
}

boost::json::array json_of(const std::vector<DemoNode>& nodes) {
  boost::json::array json;
  for (const DemoNode& node : nodes) json.push_back(json_of(node));
  return json;
}

}  // namespace

std::vector<DemoNode*> DemoLayout::all_nodes() {
  std::vector<DemoNode*> all;
  all.reserve(office.size() + substations.size() * (kPlantNodes + 1));
  for (DemoNode& node : office) all.push_back(&node);
  for (DemoSubstation& substation : substations) {
    all.push_back(&substation.relay);
    for (DemoNode& node : substation.nodes) all.push_back(&node);
  }
  return all;
}

boost::json::object DemoLayout::to_json() const {
  boost::json::array plants;
  for (const DemoSubstation& substation : substations) {
    plants.push_back({{"name", substation.name},
                      {"nodes", json_of(substation.nodes)},
                      {"relay", json_of(substation.relay)}});
  }
  return {{"token", token}, {"substations", plants}, {"office", json_of(office)}};
}

Result<DemoLayout> open_layout(const std::string& folder, std::optional<size_t> substations,
                               const std::vector<std::string>& overrides, PortReservation& ports) {
  const Result<std::string> earlier = read_file(posix_file_system(), folder + "/" + kPortsFile);
  if (absl::IsNotFound(earlier.status())) {
    const size_t count = substations.value_or(kSubstationsByDefault);
    WEIR_ASSIGN(const auto chosen, ports.choose(kOfficePorts + count * kSubstationPorts));
    WEIR_ASSIGN(DemoLayout layout, Planner(folder, chosen, overrides).lay_out(true));
    // Last, so that a run that was cut short starts afresh.
    const boost::json::object stored = {{"ports", boost::json::value_from(chosen)}};
    WEIR_TRY(SiteFolder(folder).write(kPortsFile, boost::json::serialize(stored)));
    return layout;
  }
  WEIR_TRY(earlier.status());
  WEIR_ASSIGN(const std::vector<uint16_t> stored, parse_ports(*earlier));
  const size_t count = (stored.size() - kOfficePorts) / kSubstationPorts;
  if (substations.value_or(count) != count) {
    return refused("{} holds a demo with --substations {}; use that, or another --dir", folder,
                   count);
  }
  WEIR_TRY(ports.reclaim(stored));
  return Planner(folder, stored, overrides).lay_out(false);
}

}  // namespace weir

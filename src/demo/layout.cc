#include "demo/layout.h"

#include <boost/json/serialize.hpp>
#include <boost/json/value_from.hpp>
#include <boost/json/value_to.hpp>
#include <filesystem>

#include "base/file_system.h"
#include "site/site.h"

namespace weir {
namespace {

constexpr DemoShape kUsualShape{.substations = 2, .diodes = 1};
constexpr size_t kPlantNodes = 3;
constexpr size_t kOfficeNodes = 6;
constexpr size_t kOfficePorts = 3 * kOfficeNodes;
// Datagrams cannot turn to another node as uploads do, so two nodes hear them all.
constexpr size_t kUdpListeners = 2;
constexpr const char* kTokenName = "demo";
constexpr const char* kPortsFile = "ports.json";

size_t ports_needed(const DemoShape& shape) {
  return kOfficePorts * (shape.second_office ? 2 : 1) +
         shape.substations * (2 * kPlantNodes + shape.diodes + (shape.gateways ? 1 : 0));
}

// A node's UDP port has the number of its HTTP port, which is reserved already.
std::string udp_url(const NodePlan& node) { return "udp://" + node.address(node.port); }

class Planner {
 public:
  Planner(std::string folder, const DemoShape& shape, std::vector<uint16_t> ports,
          std::vector<std::string> overrides)
      : folder_(std::move(folder)),
        ports_(std::move(ports)),
        overrides_(std::move(overrides)),
        layout_{.shape = shape} {}

  // An earlier run's files are left as they are, with whatever the user has changed in them.
  Result<DemoLayout> lay_out(bool write) {
    WEIR_ASSIGN(layout_.token, SiteFolder(folder_).add_token(kTokenName, Role::admin));
    WEIR_ASSIGN(tokens_, SiteFolder(folder_).tokens());
    layout_.office = add_office("office");
    if (layout_.shape.second_office) layout_.second_office = add_office("second_office");
    while (used_ports_ < ports_.size()) WEIR_TRY(add_substation(write));
    for (const SitePlan& office : offices_) {
      if (write) WEIR_TRY(SiteFolder(folder_ + "/" + office.name).write_nodes(office));
    }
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

  std::vector<DemoNode> add_office(const std::string& name) {
    SitePlan& office = offices_.emplace_back(plan_site(name, "office", kOfficeNodes));
    std::vector<DemoNode> nodes;
    for (NodePlan& node : office.nodes) {
      node.pg_port = next_port();
      nodes.push_back(describe(office, node, "office"));
    }
    return nodes;
  }

  DemoNode add_gateway(SitePlan& site) {
    NodePlan& gateway = site.nodes.emplace_back(plan_node("gateway"));
    for (const SitePlan& office : offices_) {
      const std::string section = "offices." + office.name;
      gateway.settings[section + ".token_file"] = "office.token";
      boost::json::array& urls = gateway.settings[section + ".urls"].emplace_array();
      for (const NodePlan& node : office.nodes) urls.emplace_back(office.url(node));
    }
    return describe(site, gateway, "gateway");
  }

  Status add_substation(bool write) {
    const size_t index = layout_.substations.size();
    const std::string name = fmt::format("s{:02}", index + 1);
    SitePlan plant = plan_site(name, "plant", kPlantNodes);
    SitePlan relays = plan_site(name, "relay", 0);
    relays.files["office.token"] = layout_.token;
    DemoSubstation& substation = layout_.substations.emplace_back(DemoSubstation{.name = name});
    for (const NodePlan& node : plant.nodes) {
      substation.nodes.push_back(describe(plant, node, "plant"));
    }

    SitePlan gateways = relays;
    if (layout_.shape.gateways) substation.gateway = add_gateway(gateways);

    // 3, 0, 4, 1, 5, 2. The first chain is the one that people break, so it spares the first nodes.
    const size_t lands_on = (3 + index * 3 + index / 2) % kOfficeNodes;
    boost::json::array outboxes;
    for (size_t diode = 1; diode <= layout_.shape.diodes; ++diode) {
      const std::string suffix = diode == 1 ? "" : std::to_string(diode);
      NodePlan& relay = relays.nodes.emplace_back(plan_node("relay" + suffix));
      outboxes.emplace_back(take_from(plant, "outbox" + suffix, relay));
      if (substation.gateway) {
        deliver_to(gateways, "gateway", 0, relay);
      } else {
        deliver_to(offices_[0], "office", lands_on, relay);
      }
      substation.relays.push_back(describe(relays, relay, "relay"));
    }
    for (NodePlan& node : plant.nodes) {
      node.settings["link.outbox"] = outboxes.size() == 1 ? outboxes[0] : outboxes;
    }
    if (!write) return ok();

    const SiteFolder site(folder_ + "/" + name);
    WEIR_ASSIGN(const PublicKey key, site.add_signing_key(name, plant));
    for (SitePlan& office : offices_) {
      for (NodePlan& node : office.nodes) {
        node.settings["sources." + name + ".keys"] = key.hex();
        node.settings["sources." + name + ".lands_on"] = office.nodes[lands_on].name;
      }
    }
    WEIR_TRY(site.write_nodes(plant));
    if (substation.gateway) WEIR_TRY(site.write_nodes(gateways));
    return site.write_nodes(relays);
  }

  // Returns the plant's `link.outbox` for this relay.
  std::string take_from(const SitePlan& plant, const std::string& folder, NodePlan& relay) const {
    if (layout_.shape.udp) {
      relay.settings["relay.udp"] = relay.address(relay.port);
      return udp_url(relay);
    }
    boost::json::array& inbox = relay.settings["relay.inbox"].emplace_array();
    for (const NodePlan& node : plant.nodes) inbox.emplace_back("../" + node.name + "/" + folder);
    return folder;
  }

  // The relay prefers the node `first` of the site, and then those after it.
  void deliver_to(SitePlan& site, const std::string& role, size_t first, NodePlan& relay) const {
    const bool udp = layout_.shape.udp;
    if (!udp) relay.settings["relay.deliver_token_file"] = "office.token";
    boost::json::array& urls = relay.settings["relay.deliver"].emplace_array();
    for (size_t step = 0; step < site.nodes.size() && (!udp || step < kUdpListeners); ++step) {
      NodePlan& node = site.nodes[(first + step) % site.nodes.size()];
      if (udp) node.settings[role + ".udp"] = node.address(node.port);
      urls.emplace_back(udp ? udp_url(node) : site.url(node));
    }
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
  std::vector<SitePlan> offices_;
  DemoLayout layout_;
};

struct EarlierRun {
  DemoShape shape;
  std::vector<uint16_t> ports;
};

std::string text_of(const EarlierRun& run) {
  return boost::json::serialize(boost::json::object{{"ports", boost::json::value_from(run.ports)},
                                                    {"diodes", run.shape.diodes},
                                                    {"udp", run.shape.udp},
                                                    {"gateways", run.shape.gateways},
                                                    {"second_office", run.shape.second_office}});
}

Result<EarlierRun> parse_earlier_run(const std::string& text) {
  WEIR_ASSIGN(boost::json::object stored, parse_json_object(text));
  const auto ports = boost::json::try_value_to<std::vector<uint16_t>>(stored["ports"]);
  DemoShape shape{.substations = 1,
                  .diodes = stored["diodes"] == 2 ? 2U : 1U,
                  .udp = stored["udp"] == true,
                  .gateways = stored["gateways"] == true,
                  .second_office = stored["second_office"] == true};
  while (ports && ports_needed(shape) < ports->size()) ++shape.substations;
  if (ports && ports_needed(shape) == ports->size()) return EarlierRun{shape, *ports};
  return corrupt("{} is not as a demo wrote it", kPortsFile);
}

DemoShape filled_in(DemoShape shape, const DemoShape& otherwise) {
  if (shape.substations == 0) shape.substations = otherwise.substations;
  if (shape.diodes == 0) shape.diodes = otherwise.diodes;
  shape.udp |= otherwise.udp;
  shape.gateways |= otherwise.gateways;
  shape.second_office |= otherwise.second_office;
  return shape;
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

std::string DemoShape::options() const {
  return fmt::format("--substations {}{}{}{}{}", substations, diodes > 1 ? " --diodes 2" : "",
                     udp ? " --udp" : "", gateways ? " --gateways" : "",
                     second_office ? " --second-office" : "");
}

std::vector<DemoNode*> DemoLayout::all_nodes() {
  std::vector<DemoNode*> all;
  all.reserve(office.size() + substations.size() * (kPlantNodes + 1));
  for (DemoNode& node : office) all.push_back(&node);
  for (DemoNode& node : second_office) all.push_back(&node);
  for (DemoSubstation& substation : substations) {
    if (substation.gateway) all.push_back(&*substation.gateway);
    for (DemoNode& node : substation.relays) all.push_back(&node);
    for (DemoNode& node : substation.nodes) all.push_back(&node);
  }
  return all;
}

boost::json::object DemoLayout::to_json() const {
  boost::json::array plants;
  for (const DemoSubstation& substation : substations) {
    plants.push_back({{"name", substation.name},
                      {"nodes", json_of(substation.nodes)},
                      {"relay", json_of(substation.relays[0])}});
    boost::json::object& plant = plants.back().get_object();
    if (substation.relays.size() > 1) plant["second_relay"] = json_of(substation.relays[1]);
    if (substation.gateway) plant["gateway"] = json_of(*substation.gateway);
  }
  boost::json::object json = {
      {"token", token}, {"substations", plants}, {"office", json_of(office)}};
  if (!second_office.empty()) json["second_office"] = json_of(second_office);
  return json;
}

Result<DemoLayout> open_layout(const std::string& folder, const DemoShape& shape,
                               const std::vector<std::string>& overrides, PortReservation& ports) {
  const Result<std::string> earlier = read_file(posix_file_system(), folder + "/" + kPortsFile);
  if (absl::IsNotFound(earlier.status())) {
    EarlierRun run{filled_in(shape, kUsualShape)};
    WEIR_ASSIGN(run.ports, ports.choose(ports_needed(run.shape)));
    WEIR_ASSIGN(DemoLayout layout, Planner(folder, run.shape, run.ports, overrides).lay_out(true));
    // Last, so that a run that was cut short starts afresh.
    WEIR_TRY(SiteFolder(folder).write(kPortsFile, text_of(run)));
    return layout;
  }
  WEIR_TRY(earlier.status());
  WEIR_ASSIGN(const EarlierRun run, parse_earlier_run(*earlier));
  if (filled_in(shape, run.shape) != run.shape) {
    return refused("{} holds a demo with {}; use that, or another --dir", folder,
                   run.shape.options());
  }
  WEIR_TRY(ports.reclaim(run.ports));
  return Planner(folder, run.shape, run.ports, overrides).lay_out(false);
}

}  // namespace weir

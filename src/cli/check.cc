#include "site/check.h"

#include "cli/command.h"
#include "collect/service/collector_options.h"
#include "gateway/node/settings.h"
#include "gateway/reception/udp_listeners.h"
#include "office/cluster/options.h"
#include "plant/config.h"
#include "plant/revoked_file.h"
#include "relay/service.h"
#include "signin/options.h"

namespace weir {
namespace {

std::vector<NodeKind> node_kinds() {
  return {{"plant",
           {"plant", "diode"},
           [](const Settings& settings, const NodeConfig& node) -> Status {
             WEIR_ASSIGN(const auto log_node, read_log_node_options(settings, node));
             if (log_node) return ok();
             WEIR_TRY(read_plant_options(settings, node).status());
             return check_revoked_file(node);
           }},
          {"office",
           {"office", "sources", "signin", "groups"},
           [](const Settings& settings, const NodeConfig& node) {
             WEIR_TRY(signin::read_options(settings).status());
             return office::OfficeOptions::from(settings, node).status();
           }},
          {"gateway",
           {"gateway", "offices"},
           [](const Settings& settings, const NodeConfig& node) {
             return gateway::read_gateway_settings(settings, node.data_folder).status();
           }},
          {"relay", {"relay"}, [](const Settings& settings, const NodeConfig&) {
             return read_relay_options(settings).status();
           }}};
}

Status check_collector(const Settings& settings) {
  c37118::PmuRegister pmus;
  WEIR_ASSIGN(const CollectorOptions options, read_collector_options(settings, pmus));
  fmt::print("{} is a sound collector, with {} devices and {} listed points\n", options.name,
             options.devices.size(), options.point_count);
  return ok();
}

const Command kCheck("check", "Find the mistakes in a node's config", [](Arguments& arguments) {
  return [load = arguments.node_settings()]() -> Status {
    WEIR_ASSIGN(const Settings settings, load());
    if (!settings.names("collect").empty()) return check_collector(settings);
    WEIR_ASSIGN(const std::string verdict, check_node(settings, node_kinds()));
    WEIR_TRY(gateway::check_udp_settings(settings));
    fmt::print("{}\n", verdict);
    return ok();
  };
});

}  // namespace
}  // namespace weir

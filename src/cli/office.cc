#include "cli/command.h"
#include "console/console.h"
#include "gateway/reception/udp_listeners.h"
#include "net/upgrade.h"
#include "office/amendment_routes.h"
#include "office/routes.h"
#include "pg/server.h"
#include "signin/sign_in.h"
#include "sql/server/service.h"

namespace weir {
namespace {

using LoadSettings = std::function<Result<Settings>()>;

// So that a node which keeps running finds peers that have moved.
void watch_addresses(Runtime& runtime, const LoadSettings& load, office::Office& node,
                     Status last = {}) {
  auto take = [&, last = std::move(last)](const Result<std::vector<Peer>>& peers) {
    if (peers.ok()) node.take_addresses(*peers);
    if (!peers.ok() && peers.status() != last)
      log::warning("keeping the earlier addresses: {}", message_of(peers.status()));
    runtime.after(2s,
                  [&, status = peers.status()] { watch_addresses(runtime, load, node, status); });
  };
  // Settings with many sources take long to parse, and matter only once a peer is silent.
  if (std::ranges::all_of(node.rollout(Rollout::Depth::releases).nodes,
                          [](const auto& one) { return one.second.has_value(); }))
    return take(std::vector<Peer>{});
  runtime.offload(
      "settings",
      [&load]() -> Result<std::vector<Peer>> {
        WEIR_ASSIGN(const Settings settings, load());
        return read_peers(settings);
      },
      std::move(take));
}

Status run_office(const LoadSettings& load) {
  const Result<Settings> settings = load();
  WEIR_TRY(settings.status());
  if (settings->values().contains("plant.source"))
    return invalid("this config is a plant's: run `weir plant`");
  set_peer_protocol(kOfficeProtocol);
  WEIR_ASSIGN(const auto host, Host::create(*settings));
  WEIR_ASSIGN(auto options, office::OfficeOptions::from(*settings, host->config()));
  WEIR_ASSIGN(const auto node, office::Office::open(host->environment(), std::move(options)));
  office::mount_office(*host, *node);
  WEIR_ASSIGN(const auto udp,
              gateway::UdpListeners::open(*host, gateway::kOfficeUdp,
                                          std::bind_front(&office::Office::take, node.get())));
  WEIR_ASSIGN(const auto people, signin::SignIn::mount(*host));
  node->report_too([&udp, &host, &people] {
    std::vector<Alarm> alarms = udp.alarms();
    std::ranges::copy(people->alarms(), std::back_inserter(alarms));
    std::ranges::copy(host->access_alarms(), std::back_inserter(alarms));
    return alarms;
  });
  WEIR_ASSIGN(const auto sql, mount_sql(*host, *node));
  office::mount_amendment_routes(*host, *node, *sql);
  mount_postgresql(*host, *sql, people->passwords());
  mount_console(host->http());
  if (host->peers().size() > 1) watch_addresses(host->environment().runtime, load, *node);
  host->on_stop([&node] { return node->prepare_to_stop(); });
  return host->run();
}

const Command kOffice("office", "Run one node of the office's cluster", [](Arguments& arguments) {
  auto settings = arguments.node_settings();
  return [=] { return run_office(settings); };
});

}  // namespace
}  // namespace weir

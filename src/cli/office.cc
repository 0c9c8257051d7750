#include "cli/command.h"
#include "console/console.h"
#include "gateway/reception/udp_listeners.h"
#include "office/amendment_routes.h"
#include "office/routes.h"
#include "pg/server.h"
#include "sql/server/service.h"

namespace weir {
namespace {

Status run_office(const Result<Settings>& settings) {
  WEIR_TRY(settings.status());
  if (settings->values().contains("plant.source"))
    return invalid("this config is a plant's: run `weir plant`");
  WEIR_ASSIGN(const auto host, Host::create(*settings));
  WEIR_ASSIGN(auto options, office::OfficeOptions::from(*settings, host->config()));
  WEIR_ASSIGN(const auto node, office::Office::open(host->environment(), std::move(options)));
  office::mount_office(*host, *node);
  WEIR_ASSIGN(const auto udp,
              gateway::UdpListeners::open(*host, gateway::kOfficeUdp,
                                          std::bind_front(&office::Office::take, node.get())));
  node->report_too([&udp] { return udp.alarms(); });
  WEIR_ASSIGN(const auto sql, mount_sql(*host, *node));
  office::mount_amendment_routes(*host, *node, *sql);
  mount_postgresql(*host, *sql);
  mount_console(host->http());
  host->on_stop([&node] { return node->prepare_to_stop(); });
  return host->run();
}

const Command kOffice("office", "Run one node of the office's cluster", [](Arguments& arguments) {
  auto settings = arguments.node_settings();
  return [=] { return run_office(settings()); };
});

}  // namespace
}  // namespace weir

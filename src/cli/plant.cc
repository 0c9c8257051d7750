#include "cli/command.h"
#include "node/process.h"
#include "pg/server.h"
#include "plant/config.h"
#include "plant/revoked_file.h"
#include "plant/service.h"
#include "sql/server/service.h"

namespace weir {
namespace {

// The largest write, a loader's batches beside it, and a fifth for small requests.
constexpr size_t kHeldBytesMax = size_t{60} << 20;

Status run_log_node(Host& host, const LogNode::Options& options) {
  LogNode node(host.environment(), options);
  host.add_metrics([&node](Metrics& metrics) { node.log().report(metrics); });
  host.add_alarms([&node] {
    std::vector<std::pair<std::string, Alarm>> alarms;
    for (Alarm& alarm : node.log().status().alarms) alarms.emplace_back("", std::move(alarm));
    return alarms;
  });
  host.on_stop([&log = node.log()] {
    log.prepare_to_stop();
    return log.may_stop();
  });
  node.start();
  return host.run();
}

Status run_plant(const Result<Settings>& settings) {
  WEIR_TRY(settings.status());
  bound_free_memory();
  WEIR_ASSIGN(const auto host, Host::create(*settings, kHeldBytesMax));
  WEIR_ASSIGN(const auto log_node, read_log_node_options(*settings, host->config()));
  if (log_node) return run_log_node(*host, *log_node);
  WEIR_TRY(remember_revoked_tokens(host->tokens(), host->config()));
  WEIR_ASSIGN(const auto plant, PlantService::mount(*host));
  WEIR_ASSIGN(const auto sql, mount_sql(*host, *plant));
  mount_postgresql(*host, *sql);
  return host->run();
}

const Command kPlant("plant", "Run one node of a substation's historian", [](Arguments& arguments) {
  auto settings = arguments.node_settings();
  return [=] { return run_plant(settings()); };
});

}  // namespace
}  // namespace weir

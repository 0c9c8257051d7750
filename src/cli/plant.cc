#include "cli/command.h"
#include "node/process.h"
#include "pg/server.h"
#include "plant/revoked_file.h"
#include "plant/service.h"
#include "sql/server/service.h"

namespace weir {
namespace {

// The largest write, a loader's batches beside it, and a fifth for small requests.
constexpr size_t kHeldBytesMax = size_t{60} << 20;

Status run_plant(const Result<Settings>& settings) {
  WEIR_TRY(settings.status());
  bound_free_memory();
  WEIR_ASSIGN(const auto host, Host::create(*settings, kHeldBytesMax));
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

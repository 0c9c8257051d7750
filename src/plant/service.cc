#include "plant/service.h"

#include <ranges>
#include <thread>

#include "base/await.h"
#include "base/wire.h"
#include "node/token_routes.h"
#include "plant/config.h"
#include "plant/routes.h"

namespace weir {

Result<std::unique_ptr<PlantService>> PlantService::mount(Host& host) {
  WEIR_ASSIGN(PlantOptions options, read_plant_options(host.settings(), host.config()));
  WEIR_ASSIGN(auto opened, Plant::open(host.environment(), std::move(options)));
  std::unique_ptr<PlantService> service(new PlantService(host, std::move(opened)));
  Plant& plant = *service->plant_;
  mount_influx_routes(host, plant);
  mount_admin_routes(host, plant);
  mount_delete_route(host, plant);
  mount_retention_route(host, plant);
  mount_token_routes(host, std::bind_front(&PlantService::commit_token, service.get()));
  plant.start(std::bind_front(&PlantService::register_changed, service.get()));
  return service;
}

std::vector<SourceLocation> PlantService::locate() const {
  SourceLocation location{plant_->options().replica.source};
  location.replicas.push_back({host_.name(), peer_url(host_, *plant_, host_.name())});
  const PeerReports& reports = plant_->replica().reports();
  for (const NodeName& peer : reports.peers()) {
    if (reports.fresh(peer) == nullptr) continue;
    location.replicas.push_back({peer, peer_url(host_, *plant_, peer)});
  }
  // A query goes where the history is longest.
  const std::vector<NodeName> keepers = plant_->peers_that_keep_more();
  for (const NodeName& peer : keepers | std::views::reverse) {
    std::ranges::stable_partition(location.replicas,
                                  [&](const ReplicaAddress& one) { return one.node == peer; });
  }
  return {location};
}

uint64_t PlantService::confirm_sources(Callback<Status> done) {
  if (plant_->hears_leader()) return Sources::confirm_sources(std::move(done));
  plant_->refresh_registers(
      [this, known = token_changes_, done = std::move(done)](const Status& refreshed) mutable {
        if (!refreshed.ok() || token_changes_ == known) return done(refreshed);
        done(unavailable("{} has just learned that a token was changed; try again", host_.name()));
      });
  return 0;
}

void PlantService::pin(const std::string& source, Callback<Result<PinnedSource>> done) {
  if (source != plant_->options().replica.source) return done(not_found("no such source here"));
  if (const std::vector<NodeName> peers = plant_->peers_that_keep_more(); !peers.empty()) {
    return done(unavailable("it has dropped files that {} still has", peers.front()));
  }
  // The read returns all that was saved before it began, however old its last boundary is.
  const int64_t began_ns = plant_->wall_ns();
  plant_->read([began_ns, done = std::move(done)](const Result<SnapshotPtr>& snapshot) mutable {
    if (!snapshot.ok()) return done(snapshot.status());
    done(PinnedSource{
        {.lag_s = 0, .newest = (*snapshot)->position(), .complete_through_ns = began_ns},
        *snapshot});
  });
}

void PlantService::register_changed(const std::string& name, const std::string& value) {
  if (!name.starts_with(kTokenPrefix)) return;
  // A record that cannot be read grants nothing.
  token_changes_[name.substr(kTokenPrefix.size())] =
      wire::decode<std::optional<TokenRecord>>(value).value_or(std::nullopt);
  host_.tokens().set_changes(token_changes_);
}

Status PlantService::commit_token(const std::string& actor, const std::string& name,
                                  const std::optional<TokenRecord>& record) {
  WEIR_TRY(save_act(host_.environment().runtime, *plant_,
                    {.actor = actor,
                     .action = record ? "token add" : "token revoke",
                     .detail = record ? fmt::format("{} ({})", name, name_of(record->role)) : name,
                     .note = Note{std::string(kTokenPrefix) + name, wire::encode(record)}}));
  // A node that has just been cut off goes by the tokens that it has for this long.
  if (!record && host_.peers().size() > 1) std::this_thread::sleep_for(PeerReports::kFreshFor);
  if (record) wait_for_peers_to_know(std::string(kTokenPrefix) + name);
  return ok();
}

// A follower may apply an entry a moment after it is saved, and would call the token unknown.
void PlantService::wait_for_peers_to_know(const std::string& name) {
  const auto all_know = [&replica = plant_->replica(), name] {
    const PeerReports& reports = replica.reports();
    return std::ranges::all_of(reports.peers(), [&](const NodeName& peer) {
      const NodeReport* report = reports.fresh(peer);
      return report == nullptr || report->role == LogRole::gated ||
             report->role == LogRole::stopped ||
             report->registers.set_at(name) >= replica.registers().set_at(name);
    });
  };
  Runtime& runtime = host_.environment().runtime;
  const Duration give_up_at = runtime.now() + PeerReports::kFreshFor;
  while (runtime.now() < give_up_at && !ask(runtime, all_know).value_or(true)) {
    std::this_thread::sleep_for(20ms);
  }
}

}  // namespace weir

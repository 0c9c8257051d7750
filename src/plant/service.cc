#include "plant/service.h"

#include <ranges>

#include "plant/api/routes.h"
#include "plant/config.h"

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
  plant.start(std::bind_front(&TokenKeeper::register_changed, &service->tokens_));
  mount_upgrade_route(host, plant);
  host.on_stop([&log = plant.replica().log()] {
    log.prepare_to_stop();
    return log.may_stop();
  });
  return service;
}

PointsPtr PlantService::locate() const {
  SourceLocation location{plant_->options().replica.source};
  location.replicas.push_back({host_.name(), plant_->url_of(host_.name())});
  const PeerReports& reports = plant_->replica().reports();
  for (const NodeName& peer : reports.peers()) {
    if (reports.fresh(peer) == nullptr) continue;
    location.replicas.push_back({peer, plant_->url_of(peer)});
  }
  // A query goes where the history is longest.
  const std::vector<NodeName> keepers = plant_->dropped().peers_that_keep_more();
  for (const NodeName& peer : keepers | std::views::reverse) {
    std::ranges::stable_partition(location.replicas,
                                  [&](const ReplicaAddress& one) { return one.node == peer; });
  }
  return std::make_shared<const Points>(
      Points{std::make_shared<const std::vector<SourceLocation>>(1, location)});
}

void PlantService::confirm_points(Callback<Result<PointsPtr>> done) {
  host_.environment().runtime.dispatch([this, done = std::move(done)]() mutable {
    if (plant_->hears_leader()) return done(locate());
    plant_->refresh_registers([this, known = tokens_.changes(),
                               done = std::move(done)](const Status& refreshed) mutable {
      if (!refreshed.ok()) return done(refreshed);
      if (tokens_.changes() == known) return done(locate());
      done(unavailable("{} has just learned that a token was changed; try again", host_.name()));
    });
  });
}

void PlantService::pin(const std::string& source, Callback<Result<PinnedSource>> done) {
  if (source != plant_->options().replica.source) return done(not_found("no such source here"));
  plant_->pin([this, done = std::move(done)](Result<PinnedSource> pinned) mutable {
    tokens_.read_clocks();  // a reader's token is checked again before the answer leaves
    done(std::move(pinned));
  });
}

}  // namespace weir

// A Plant in a real process: its routes, its tokens, and its history as a source for SQL.
#pragma once

#include "node/host.h"
#include "plant/token_keeper.h"
#include "query/sources.h"

namespace weir {

class PlantService final : public Sources {
 public:
  // Recovers the node's data and mounts its routes. It starts with `host.run()`.
  static Result<std::unique_ptr<PlantService>> mount(Host& host);

  // The one source is always known. This fails if the statement's token may have been revoked.
  void confirm_points(Callback<Result<PointsPtr>> done) override;
  void pin(const std::string& source, Callback<Result<PinnedSource>> done) override;

 private:
  PlantService(Host& host, std::unique_ptr<Plant> plant)
      : host_(host), plant_(std::move(plant)), tokens_(host, *plant_) {}

  PointsPtr locate() const;

  Host& host_;
  std::unique_ptr<Plant> plant_;
  TokenKeeper tokens_;
};

}  // namespace weir

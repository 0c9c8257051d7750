// A Plant in a real process: its routes, its tokens, and its history as a source for SQL.
#pragma once

#include "node/host.h"
#include "node/tokens.h"
#include "plant/plant.h"
#include "query/sources.h"

namespace weir {

class PlantService final : public Sources {
 public:
  // Recovers the node's data and mounts its routes. It starts with `host.run()`.
  static Result<std::unique_ptr<PlantService>> mount(Host& host);

  std::vector<SourceLocation> locate() const override;
  // The one source is always known. This fails if the statement's token may have been revoked.
  uint64_t confirm_sources(Callback<Status> done) override;
  void pin(const std::string& source, Callback<Result<PinnedSource>> done) override;

 private:
  PlantService(Host& host, std::unique_ptr<Plant> plant) : host_(host), plant_(std::move(plant)) {}

  void register_changed(const std::string& name, const std::string& value);
  Status commit_token(const std::string& actor, const std::string& name,
                      const std::optional<TokenRecord>& record);
  void wait_for_peers_to_know(const std::string& name);

  Host& host_;
  std::unique_ptr<Plant> plant_;
  TokenChanges token_changes_;
};

}  // namespace weir

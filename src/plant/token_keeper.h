// A plant's tokens: the changes in its registers, and the way to make one
// (docs/internals/formats/plant-notes.md).
#pragma once

#include <mutex>

#include "node/expiry_watch.h"
#include "node/host.h"
#include "node/tokens.h"
#include "plant/plant.h"

namespace weir {

// What a register with kTokenPrefix grants. One that cannot be read grants nothing.
std::optional<TokenRecord> token_in_register(const std::string& value);

class TokenKeeper {
 public:
  // Mounts the routes behind `weir token`.
  TokenKeeper(Host& host, Plant& plant);

  // On the loop.
  void register_changed(const std::string& name, const std::string& value);
  // Reads the plant's clocks, and has tokens judged by them.
  std::optional<TimeRange> read_clocks();
  const TokenChanges& changes() const { return changes_; }

 private:
  struct Change {
    std::string actor;
    std::string name;
    std::optional<TokenRecord> record;  // none revokes
  };

  void bar_by_name(const std::string& name, const std::optional<TokenRecord>& record);
  void keep_revocations();
  void save_and_raise_alarms();
  std::vector<std::string> unspread_revocations() const;
  void note_expiries(int64_t agreed_ns);

  // Each of these blocks.
  Status learn_tokens();
  Status check_noted(const std::string& name);
  Status commit(const Change& change);
  Status commit_as_leader(const Change& change);
  Status save(SharedBytes entry);
  void wait_for_peers_to_know(const std::string& name);

  Host& host_;
  Runtime& runtime_;
  Plant& plant_;
  TokenChanges changes_;
  ExpiryWatch expiries_;
  std::timed_mutex turn_;  // one change at a time, from its check to its commit
  Lifetime lifetime_;
};

}  // namespace weir

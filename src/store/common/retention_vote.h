// Which retention a replicated chain follows. Replicas copy each other's expiries, and any of them
// may answer a read, so a setting counts only once a majority has it, and then on all of them.
#pragma once

#include <optional>

#include "base/alarm.h"
#include "store/common/options.h"

namespace weir::storage {

class RetentionVote {
 public:
  explicit RetentionVote(const StoreOptions& options)
      : own_{options.retention, options.retention_rules} {}

  const RetentionSetting& own() const { return own_; }
  // The last setting that had a majority.
  const std::optional<RetentionSetting>& agreed() const { return agreed_; }

  // `heard` has the settings of those of the chain's `replica_count` replicas that are up, this
  // one's included. Returns whether `agreed` has changed.
  bool count(const std::vector<RetentionSetting>& heard, size_t replica_count);
  std::optional<Alarm> alarm(const std::string& source, const std::string& node) const;

 private:
  RetentionSetting own_;
  std::optional<RetentionSetting> agreed_;
  bool differs_ = false;  // from the agreed setting, or without one from any other
};

}  // namespace weir::storage

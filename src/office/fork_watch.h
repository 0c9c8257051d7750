// Whether another history claims a replica's source, and which one a new lineage would follow.
#pragma once

#include "office/directory.h"
#include "office/hearing.h"
#include "store/store.h"

namespace weir::office {

class ForkWatch {
 public:
  enum class Claim : uint8_t {
    own,
    rival,
    retired,  // an operator has set that history aside, so its files are replays
  };

  // The references are the replica's own members.
  ForkWatch(Runtime& runtime, const Store& store, const SourceRecord& record,
            const Hearing& hearing, std::optional<Fork> fork)
      : runtime_(runtime),
        store_(store),
        record_(record),
        hearing_(hearing),
        fork_(std::move(fork)) {}

  // Declares a fork for a rival.
  Claim judge(const Manifest& manifest);
  void declare(std::string evidence);
  void adopt(const std::optional<Fork>& peers_fork);
  // Call it when the record has changed.
  void heed_rulings();
  // A span that was on its way when the fork was found may have made the rival's epoch the chain's
  // own. A dismissal must not set that aside.
  void heed_store();

  const std::optional<Fork>& fork() const { return fork_; }
  // Empty without a fork, or if no plant has been heard.
  std::optional<Successor> successor() const;

 private:
  struct Heard {
    uint64_t session = 0;
    Duration log_time{};
    Duration at{};
  };

  bool is_still_sent(const Manifest& retired);
  void note_rival(const Manifest& manifest);

  Runtime& runtime_;
  const Store& store_;
  const SourceRecord& record_;
  const Hearing& hearing_;
  std::optional<Fork> fork_;
  std::optional<Manifest> rival_;  // its newest
  Duration rival_heard_at_{};
  std::optional<Heard> retired_since_;
};

}  // namespace weir::office

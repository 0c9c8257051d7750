// Copies spans between the replicas of a chain: for a plant node that lags or is empty, a hole at
// the office, and the repair of a damaged file. One for each node, on the loop.
#pragma once

#include "store/store.h"

namespace weir {

namespace transfer {
class Port;
}

class SpanExchange {
 public:
  // Listens on the channels "spans" and "span-data". The bytes go through `port`, which must
  // outlive it. Without one, they go as messages on "span-pieces".
  explicit SpanExchange(Environment environment, transfer::Port* port = nullptr);
  ~SpanExchange();

  // Serves `store` to any peer, and repairs its damaged files from `peers` unasked. If the store
  // compacts, they share that work, and the making of rollups (shared_work.h). Call it again
  // when the peers change. The store must stay until it is detached, or this object is gone.
  void attach(Store& store, std::vector<NodeName> peers);
  // A pull in progress ends with `unavailable`.
  void detach(const std::string& source);

  // Takes from `peer` what the attached store lacks, nearest first, until the peer has no more:
  // sealed and live spans, applied and held, lineage breaks, and the catalog behind spans that the
  // peer has expired. With `through` (a plant position that closes a seal), takes only the files
  // up to there, and succeeds only if `sealed` has reached it. Whatever arrived stays, even after
  // a failure: `unavailable` if the peer is silent for 3 s (10 s in the middle of a file), or
  // another pull is running for the source. Those `helpers` that have the same files send a part of
  // them.
  void pull(const std::string& source, const NodeName& peer, std::optional<Position> through,
            Callback<Status> done, std::vector<NodeName> helpers = {});
  // As `pull`, for seals that the store has applied up to `through`, but not merged. Each file is
  // taken only if its row checksum and names are those of the live spans; else `refused`.
  void copy_seals(const std::string& source, const NodeName& peer, Position through,
                  Callback<Status> done);
  // Whether its pulls take only what others leave of the network.
  void give_way(const std::string& source, bool gives_way);
  // Ends a pull in progress with `unavailable`.
  void abandon(const std::string& source);
  bool pulling(const std::string& source) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace weir

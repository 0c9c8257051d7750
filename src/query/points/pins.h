// How the threads of the scan service get snapshots from the loop.
#pragma once

#include <absl/container/node_hash_map.h>

#include <mutex>

#include "query/protocol.h"

namespace weir {

struct WantedPin {
  std::string source;
  std::optional<ShownPoint> point;  // as in PinRequest
};

// Takes the loop one task for all. Those that have not ended within `timeout` are `unavailable`.
std::vector<Result<PinnedSource>> pin_each(Runtime& runtime, Sources& sources,
                                           std::vector<WantedPin> wanted, Duration timeout);

// Lets the visits that read a chain at one point share one pin, so that most need no loop.
// Thread-safe.
class KeptPins {
 public:
  // A pin's status, such as its lag, is as old as the pin.
  static constexpr Duration kKeptFor = 100ms;

  using Pin = std::shared_ptr<const PinnedSource>;

  KeptPins(Runtime& runtime, Sources& sources) : runtime_(runtime), sources_(sources) {}

  // One for each, which is null if this node cannot read that chain at its point. It may block for
  // a moment.
  std::vector<Pin> read(std::span<const ChainAt* const> chains);
  // Call it now and then: a snapshot keeps its files from being removed.
  void drop_old();

 private:
  struct Kept {
    ShownPoint point;
    Duration at{};
    Pin pin;
  };
  // The nodes that ask may be a board apart. The later one comes first.
  using Recent = std::array<Kept, 2>;

  Pin find(const ChainAt& chain, Duration now) const;

  Runtime& runtime_;
  Sources& sources_;
  std::mutex mutex_;
  absl::node_hash_map<std::string, Recent> kept_;
};

}  // namespace weir

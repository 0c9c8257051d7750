// Pins many sources in one exchange with each node.
#pragma once

#include "query/remote/replica_links.h"

namespace weir {

struct GroupPin {
  // Of the last try.
  std::optional<size_t> replica;
  std::shared_ptr<const ReplicaLinks::Tether> tether;
  std::optional<PinsReply::Pin> pinned;
};

// One for each of `wanted.sources`, which `locations` are for. The caller should try those that
// are not `pinned` one by one.
std::vector<GroupPin> pin_in_groups(ReplicaLinks& links,
                                    std::span<const SourceLocation* const> locations,
                                    const PinsRequest& wanted);

}  // namespace weir

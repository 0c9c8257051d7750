// Which spans leave the cache, and when (docs/operate/gateway.md). No I/O of its own.
#pragma once

#include "gateway/chain.h"

namespace weir::gateway {

using Chains = std::map<std::string, Chain>;

// Bytes of dropped spans that an office lacked, by that office's name.
using Losses = std::map<std::string, uint64_t>;

// Drops the delivered spans whose time is up. If the cache is over its bound or the disk is nearly
// full, it drops more. Call it about once a second.
Losses make_room(Chains& chains, const EngineOptions& options, const DiskSpace& disk);

}  // namespace weir::gateway

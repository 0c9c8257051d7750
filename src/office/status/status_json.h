// The answer to GET /status (docs/reference/status.md).
#pragma once

#include <boost/json/value.hpp>

#include "office/status/chain_watch.h"

namespace weir::office {

// Chains that are in `history` get theirs.
boost::json::value status_json(const Overview& overview, const LagHistory::Steps& history);

}  // namespace weir::office

// A replica reads the sources that its sensors' aliases name just as a SQL worker would.
#pragma once

#include "query/remote/replica_links.h"
#include "query/sensors/named_samples.h"

namespace weir {

// Each is pinned when it is first read, and until the result is destroyed.
OtherSamples reach_others(ReplicaLinks& links, const std::vector<OtherSource>& sources);

}  // namespace weir

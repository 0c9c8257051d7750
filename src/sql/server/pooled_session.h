// Sessions whose statements run in a pool of workers.
#pragma once

#include "sql/server/slow_sources.h"
#include "sql/server/worker_pool.h"

namespace weir {

class AccessLog;

// The sources that a statement begins with, while the node has that list confirmed.
struct Located {
  Locations presumed;
  // Waits; call it once, with what the statement has heard meanwhile.
  absl::AnyInvocable<Result<Locations>(const DirectoryStates&)> confirmed;
};
using LocateSources = std::function<Result<Located>()>;

// What all sessions of a node may hold in its memory together, with this many workers.
CommonAllowance common_allowance(size_t workers);

// `pool`, `slow` and `common` must outlive the session.
std::unique_ptr<Session> open_pooled_session(WorkerPool& pool, SlowSources& slow,
                                             CommonAllowance& common, LocateSources locate,
                                             Caller caller, AccessLog& log);

}  // namespace weir

// Sessions whose statements run in a pool of workers.
#pragma once

#include "sql/server/worker_pool.h"

namespace weir {

// The sources that a statement begins with, while the node has that list confirmed.
struct Located {
  Locations presumed;
  // Waits; call it once, with what the statement has heard meanwhile.
  absl::AnyInvocable<Result<Locations>(const DirectoryStates&)> confirmed;
};
using LocateSources = std::function<Result<Located>()>;

// `pool` must outlive the session.
std::unique_ptr<Session> open_pooled_session(WorkerPool& pool, LocateSources locate);

}  // namespace weir

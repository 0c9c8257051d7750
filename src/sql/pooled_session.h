// Sessions whose statements run in a pool of workers.
#pragma once

#include "sql/worker_pool.h"

namespace weir {

using LocateSources = std::function<Result<Locations>()>;

// `pool` must outlive the session.
std::unique_ptr<Session> open_pooled_session(WorkerPool& pool, LocateSources locate);

}  // namespace weir

#pragma once

#include "sql/server/worker_pool.h"
#include "sql/small/small_statements.h"

namespace weir {

// A front end holds a batch and its spelling, in which JSON may take six bytes for one.
inline constexpr size_t kBytesPerWeight = 8;

// Gives an answer that the node has whole. Null if `allowance` has no room for that. The answer is
// dropped at the pool's time limit, as a worker's is; `hang_up` is as in Loan.
std::unique_ptr<Cursor> open_small_cursor(SmallAnswer answer, Allowance& allowance,
                                          const WorkerPool& pool,
                                          const std::function<void()>& hang_up);

}  // namespace weir

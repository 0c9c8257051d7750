// The operating system's view of a node.
#pragma once

#include <functional>
#include <string>

#include "base/metrics.h"
#include "base/status.h"

namespace weir {

// Holds an exclusive lock on `folder` until the process ends, so that two nodes never share one.
Status lock_folder(const std::string& folder);

// Raises the limit on open files, and makes SIGINT and SIGTERM end the process at once, with 0.
void prepare_process();
// From now on, those signals end it once `last_work` has run on a thread of its own. A second one
// ends it at once.
void before_stopping(std::function<void()> last_work);

// Each thread's allocator keeps what it once needed. At an office that was two thirds of a node.
void release_free_memory();
// Makes the allocator give large blocks back at once. Call it before any thread starts.
void bound_free_memory();

void collect_process_metrics(Metrics& metrics);

}  // namespace weir

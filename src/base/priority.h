// Who gets the processor when it is short. Replication and the loop yield to nobody.
#pragma once

namespace weir {

// The values are niceness, beyond that of the process's first thread.
enum class Priority {
  normal = 0,
  bulk = 10,   // catching up and sealing, at the office
  query = 10,  // SQL workers, and the scans that serve them
  tidy = 19,   // compaction, thinning and the scrub
};

// For good, and for the threads that it starts afterwards.
void lower_own_thread_to(Priority priority);
// Whether this thread yields to the process's first one.
bool is_own_thread_lowered();

}  // namespace weir

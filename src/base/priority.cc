#include "base/priority.h"

#include <sys/resource.h>
#include <unistd.h>

namespace weir {

// On Linux a nice value belongs to the thread, and the first thread's id is the process's.
void lower_own_thread_to(Priority priority) {
  const int niceness = getpriority(PRIO_PROCESS, getpid()) + static_cast<int>(priority);
  setpriority(PRIO_PROCESS, gettid(), niceness);
}

}  // namespace weir

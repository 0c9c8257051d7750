#include "base/priority.h"

#include <sys/resource.h>
#include <unistd.h>

namespace weir {
namespace {

bool& lowered() {
  thread_local bool lowered =
      getpriority(PRIO_PROCESS, gettid()) > getpriority(PRIO_PROCESS, getpid());
  return lowered;
}

}  // namespace

bool is_own_thread_lowered() { return lowered(); }

// On Linux a nice value belongs to the thread, and the first thread's id is the process's.
void lower_own_thread_to(Priority priority) {
  const int niceness = getpriority(PRIO_PROCESS, getpid()) + static_cast<int>(priority);
  setpriority(PRIO_PROCESS, gettid(), niceness);
  lowered() = priority != Priority::normal;
}

}  // namespace weir

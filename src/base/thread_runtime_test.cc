#include "base/thread_runtime.h"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <future>

namespace weir {
namespace {

int own_niceness() { return getpriority(PRIO_PROCESS, gettid()); }

TEST(ThreadRuntime, ALaneYieldsAsItsPrioritySays) {
  constexpr int kNicenessMax = 19;
  ThreadRuntime runtime;
  for (const Priority priority : {Priority::tidy, Priority::bulk, Priority::normal}) {
    std::packaged_task<int()> ask(own_niceness);
    std::future<int> niceness = ask.get_future();
    runtime.on_lane({"work", priority}, std::move(ask));
    EXPECT_EQ(niceness.get(), std::min(own_niceness() + static_cast<int>(priority), kNicenessMax));
  }
}

}  // namespace
}  // namespace weir

#include "base/lane_pool.h"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <future>
#include <latch>

namespace weir {
namespace {

TEST(LanePool, EachLaneRunsItsWorkInOrderOneAtATime) {
  constexpr int kLanes = 50;
  constexpr int kTasks = 200;
  std::vector<int> done(kLanes);
  std::latch all(ptrdiff_t{kLanes} * kTasks);
  LanePool pool;
  for (int task = 0; task < kTasks; ++task) {
    for (int lane = 0; lane < kLanes; ++lane) {
      pool.run(std::to_string(lane), [&, task, lane] {
        EXPECT_EQ(done[lane]++, task);
        all.count_down();
      });
    }
  }
  all.wait();
}

TEST(LanePool, LanesThatHangStopNoOtherAndTheirThreadsEndAfterwards) {
  constexpr int kHanging = 100;
  std::latch all_hang(kHanging);
  std::latch released(1);
  LanePool pool(10ms);
  for (int lane = 0; lane < kHanging; ++lane) {
    pool.run(std::to_string(lane), [&] {
      all_hang.count_down();
      released.wait();
    });
  }
  all_hang.wait();
  EXPECT_EQ(pool.threads(), kHanging);
  pool.run("other", [&] { released.count_down(); });
  while (pool.threads() > 0) std::this_thread::sleep_for(1ms);
}

TEST(LanePool, WorkFromAYieldingLaneDoesNotYield) {
  const auto own_niceness = [] { return getpriority(PRIO_PROCESS, gettid()); };
  std::promise<int> niceness;
  LanePool pool;
  pool.run({"tidy", Priority::tidy},
           [&] { pool.run("live", [&] { niceness.set_value(own_niceness()); }); });
  EXPECT_EQ(niceness.get_future().get(), own_niceness());
}

}  // namespace
}  // namespace weir

#include "base/event_loop.h"

#include <gtest/gtest.h>

#include <future>

namespace weir {
namespace {

TEST(EventLoop, GuestsAndTimersRunOneAtATimeAndEachThreadsTasksInOrder) {
  constexpr int kThreads = 4;
  constexpr int kTasks = 5000;
  EventLoop loop;
  loop.start();
  std::atomic<int> running = 0;
  std::array<int, kThreads> next{};
  int left = kThreads * kTasks * 2;
  std::promise<void> done;
  const auto count = [&] {
    EXPECT_EQ(++running, 1);
    if (--left == 0) done.set_value();
    --running;
  };
  std::vector<std::jthread> threads;
  threads.reserve(kThreads);
  for (int& expected : next) {
    threads.emplace_back([&] {
      for (int number = 0; number < kTasks; ++number) {
        const auto task = [&, number] {
          EXPECT_EQ(expected++, number);
          count();
          loop.at(monotonic_now() + 1us, count);
        };
        number % 3 == 0 ? loop.post(task) : loop.dispatch(task);
      }
    });
  }
  done.get_future().wait();
  loop.stop();
}

TEST(EventLoop, ACancelledTimerHoldsUpNoOther) {
  EventLoop loop;
  loop.start();
  for (int turn = 0; turn < 200; ++turn) {
    auto cancelled = std::make_shared<Task>([] { ADD_FAILURE(); });
    std::promise<void> ran;
    const auto kept = std::make_shared<Task>([&] { ran.set_value(); });
    std::promise<void> settled;
    loop.dispatch([&] {
      loop.at_if_alive(monotonic_now() + 24h, kept);
      loop.at_if_alive(monotonic_now() + turn * 1us, cancelled);
      loop.at_if_alive(monotonic_now() + 100us, kept);
      cancelled.reset();
    });
    ran.get_future().wait();
    loop.post([&] { settled.set_value(); });
    settled.get_future().wait();
  }
}

TEST(EventLoop, AThreadOfLowPriorityIsNoGuest) {
  EventLoop loop;
  loop.start();
  const auto runs_on_caller = [&](Priority priority) {
    return std::async(std::launch::async,
                      [&] {
                        lower_own_thread_to(priority);
                        std::packaged_task<std::thread::id()> task(std::this_thread::get_id);
                        std::future<std::thread::id> runner = task.get_future();
                        loop.dispatch(std::move(task));
                        return runner.get() == std::this_thread::get_id();
                      })
        .get();
  };
  EXPECT_TRUE(runs_on_caller(Priority::normal));
  EXPECT_FALSE(runs_on_caller(Priority::bulk));
}

}  // namespace
}  // namespace weir

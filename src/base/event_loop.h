// A node's loop: tasks that run in order, one at a time. Every method may be called from any
// thread.
//
// It has a thread, but waking that costs more than most tasks do. So a thread that brings a task to
// an idle loop may run it there and then, as a guest. No two threads ever run tasks at once.
#pragma once

#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <thread>

#include "base/runtime.h"

namespace weir {

class EventLoop {
 public:
  ~EventLoop() { stop(); }

  void start();
  // Waits for the running task; pending ones never run.
  void stop();

  void post(Task task);
  // As Runtime::dispatch.
  void dispatch(Task task);
  void at(Duration time, Task task);

 private:
  using Lock = std::unique_lock<std::mutex>;

  void serve();
  void run_next(Lock& lock) noexcept;

  std::mutex mutex_;
  std::condition_variable wake_;
  std::deque<Task> ready_;
  std::multimap<Duration, Task> timers_;
  bool started_ = false;
  bool stopped_ = false;
  bool occupied_ = false;  // some thread is running tasks, and will look at `ready_` afterwards
  std::thread thread_;
};

}  // namespace weir

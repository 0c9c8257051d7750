// A node's loop: tasks that run in order, one at a time. Every method may be called from any
// thread.
//
// It has a thread, but waking that costs more than most tasks do. So a thread that brings a task to
// an idle loop may run it there and then, as a guest. No two threads ever run tasks at once.
#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <thread>
#include <variant>

#include "base/alarm_clock.h"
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
  void at(Duration time, Task task) { add_timer(time, std::move(task)); }
  // As Runtime::after_if_alive.
  void at_if_alive(Duration time, std::weak_ptr<Task> task) { add_timer(time, std::move(task)); }

 private:
  using Lock = std::unique_lock<std::mutex>;
  using Timed = std::variant<Task, std::weak_ptr<Task>>;

  void add_timer(Duration time, Timed task);
  void set_alarm();
  void wake(Lock& lock);
  void serve();
  void run_next(Lock& lock) noexcept;

  std::mutex mutex_;
  AlarmClock alarm_;
  std::optional<Duration> alarm_at_;
  std::deque<Task> ready_;
  std::multimap<Duration, Timed> timers_;
  bool started_ = false;
  bool stopped_ = false;
  bool asleep_ = false;    // the loop's own thread, and nobody has rung for it
  bool occupied_ = false;  // some thread is running tasks, and will look for more afterwards
  std::thread thread_;
};

}  // namespace weir

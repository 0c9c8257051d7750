#include "base/event_loop.h"

#include <pthread.h>

namespace weir {
namespace {

// A guest has work of its own. After this long it leaves the rest to the loop's thread.
constexpr Duration kVisitMax = 500us;

}  // namespace

void EventLoop::start() {
  const std::lock_guard lock(mutex_);
  started_ = true;
  thread_ = std::thread(&EventLoop::serve, this);
}

void EventLoop::stop() {
  Lock lock(mutex_);
  stopped_ = true;
  lock.unlock();
  wake_.notify_one();
  if (thread_.joinable()) thread_.join();
}

void EventLoop::post(Task task) {
  Lock lock(mutex_);
  ready_.push_back(std::move(task));
  if (occupied_) return;
  lock.unlock();
  wake_.notify_one();
}

void EventLoop::dispatch(Task task) {
  if (is_own_thread_lowered()) return post(std::move(task));
  Lock lock(mutex_);
  ready_.push_back(std::move(task));
  if (occupied_ || !started_ || stopped_) return;
  occupied_ = true;
  const Duration leave_at = monotonic_now() + kVisitMax;
  do {
    run_next(lock);
  } while (!ready_.empty() && !stopped_ && monotonic_now() < leave_at);
  occupied_ = false;
  if (!ready_.empty() || stopped_) wake_.notify_one();
}

void EventLoop::at(Duration time, Task task) {
  const std::lock_guard lock(mutex_);
  const auto timer = timers_.emplace(time, std::move(task));
  if (timer == timers_.begin()) wake_.notify_one();
}

void EventLoop::serve() {
  pthread_setname_np(pthread_self(), "loop");
  Lock lock(mutex_);
  while (!stopped_) {
    const Duration now = monotonic_now();
    while (!timers_.empty() && timers_.begin()->first <= now) {
      ready_.push_back(std::move(timers_.extract(timers_.begin()).mapped()));
    }
    if (!ready_.empty() && !occupied_) {
      occupied_ = true;
      run_next(lock);
      occupied_ = false;
    } else if (timers_.empty()) {
      wake_.wait(lock);
    } else {
      wake_.wait_for(lock, std::min<Duration>(timers_.begin()->first - now, 1h));
    }
  }
  wake_.wait(lock, [this] { return !occupied_; });
}

// An exception must end the process, and not reach a guest's handlers.
void EventLoop::run_next(Lock& lock) noexcept {
  Task task = std::move(ready_.front());
  ready_.pop_front();
  lock.unlock();
  task();
  task = nullptr;
  lock.lock();
}

}  // namespace weir

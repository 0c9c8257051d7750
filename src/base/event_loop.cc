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
  wake(lock);
  if (thread_.joinable()) thread_.join();
}

void EventLoop::post(Task task) {
  Lock lock(mutex_);
  ready_.push_back(std::move(task));
  if (!occupied_) wake(lock);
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
  if (ready_.empty() && !stopped_) return set_alarm();
  // With the lock held, since whoever has stopped the loop destroys it as soon as its thread ends.
  if (std::exchange(asleep_, false)) alarm_.ring();
}

void EventLoop::add_timer(Duration time, Timed task) {
  const std::lock_guard lock(mutex_);
  timers_.emplace(time, std::move(task));
  if (!occupied_) set_alarm();
}

void EventLoop::set_alarm() {
  const auto is_cancelled = [](const Timed& timed) {
    const auto* task = std::get_if<std::weak_ptr<Task>>(&timed);
    return task != nullptr && task->expired();
  };
  while (!timers_.empty() && is_cancelled(timers_.begin()->second)) timers_.erase(timers_.begin());
  if (timers_.empty() || alarm_at_ == timers_.begin()->first) return;
  alarm_at_ = timers_.begin()->first;
  alarm_.ring_after(std::min<Duration>(*alarm_at_ - monotonic_now(), 1h));
}

// Releases the lock.
void EventLoop::wake(Lock& lock) {
  const bool was_asleep = std::exchange(asleep_, false);
  lock.unlock();
  if (was_asleep) alarm_.ring();
}

void EventLoop::serve() {
  pthread_setname_np(pthread_self(), "loop");
  Lock lock(mutex_);
  while (!stopped_ || occupied_) {
    const Duration now = monotonic_now();
    while (!timers_.empty() && timers_.begin()->first <= now) {
      Timed due = std::move(timers_.extract(timers_.begin()).mapped());
      Task* task = std::get_if<Task>(&due);
      ready_.push_back(task != nullptr ? std::move(*task)
                                       : run_if_alive(std::get<std::weak_ptr<Task>>(due)));
    }
    if (!ready_.empty() && !occupied_) {
      occupied_ = true;
      run_next(lock);
      occupied_ = false;
      continue;
    }
    set_alarm();
    asleep_ = true;
    lock.unlock();
    alarm_.sleep();
    lock.lock();
    asleep_ = false;
    alarm_at_.reset();  // it may have rung
  }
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

#include "base/lane_pool.h"

#include <pthread.h>

#include "base/log.h"

namespace weir {
namespace {

// A tick that gives hundreds of lanes a few microseconds of work each then starts no thread.
constexpr Duration kWaitMax = 500us;
// With this many threads, more mostly mean that each waits longer for a processor.
constexpr size_t kCrowdThreads = 256;
constexpr Duration kWaitInCrowdMax = 50ms;

// So that a profile shows which lane took the time.
void name_own_thread(const std::string& name) {
  constexpr size_t kThreadNameMax = 15;
  thread_local std::string own;
  if (name.compare(0, kThreadNameMax, own) == 0) return;
  own = name.substr(0, kThreadNameMax);
  pthread_setname_np(pthread_self(), own.c_str());
}

}  // namespace

LanePool::LanePool(Duration idle_life) : idle_life_(idle_life), manager_(&LanePool::manage, this) {}

void LanePool::run(const Lane& lane, Task work) {
  Lock lock(mutex_);
  if (stopped_) return;
  const auto [found, was_idle] = lanes_.try_emplace(lane);
  found->second.push_back(std::move(work));
  if (!was_idle) return;
  Crew& crew = crews_[lane.priority];
  if (crew.idle.empty()) {
    crew.waiting.push_back({found, monotonic_now()});
    if (crew.waiting.size() == 1) manager_woken_.notify_one();
    return;
  }
  const std::shared_ptr<Worker> worker = std::move(crew.idle.back());
  crew.idle.pop_back();
  worker->lane = found;
  lock.unlock();
  worker->woken.notify_one();
}

void LanePool::stop() {
  Lock lock(mutex_);
  if (std::exchange(stopped_, true)) return;
  manager_woken_.notify_one();
  for (const auto& worker : workers_) worker->woken.notify_one();
  lock.unlock();
  manager_.join();
  for (const auto& worker : workers_) worker->thread.join();
}

size_t LanePool::threads() const {
  const std::lock_guard lock(mutex_);
  return workers_.size();
}

void LanePool::manage() {
  name_own_thread("lanes");
  for (Lock lock(mutex_); !stopped_;) {
    std::deque<Waiting>* longest = nullptr;
    for (auto& [priority, crew] : crews_) {
      if (crew.waiting.empty()) continue;
      if (longest == nullptr || crew.waiting.front().since < longest->front().since) {
        longest = &crew.waiting;
      }
    }
    const Duration wait_max = workers_.size() < kCrowdThreads ? kWaitMax : kWaitInCrowdMax;
    if (!retired_.empty()) {
      const std::shared_ptr<Worker> worker = std::move(retired_.back());
      retired_.pop_back();
      workers_.remove(worker);
      lock.unlock();
      worker->thread.join();
      lock.lock();
    } else if (longest == nullptr) {
      manager_woken_.wait(lock);
    } else if (const Duration waited = monotonic_now() - longest->front().since;
               waited < wait_max) {
      manager_woken_.wait_for(lock, wait_max - waited);
    } else {
      const auto lane = longest->front().lane;
      longest->pop_front();
      start_worker(lane, lock);
    }
  }
}

void LanePool::start_worker(Lanes::iterator lane, Lock& lock) {
  const std::shared_ptr<Worker> worker = workers_.emplace_back(std::make_shared<Worker>());
  worker->lane = lane;
  const Priority priority = lane->first.priority;
  lock.unlock();
  try {
    worker->thread = std::thread(&LanePool::work, this, worker, priority);
    lock.lock();
  } catch (const std::system_error& error) {
    log::warning("cannot start a thread: {}", error.what());
    std::this_thread::sleep_for(1s);
    lock.lock();
    workers_.remove(worker);
    crews_[priority].waiting.push_front({lane, monotonic_now()});
  }
}

void LanePool::work(const std::shared_ptr<Worker>& worker, Priority priority) {
  if (priority != Priority::normal) lower_own_thread_to(priority);
  Lock lock(mutex_);
  Crew& crew = crews_[priority];
  while (worker->woken.wait_for(lock, idle_life_, [&] { return stopped_ || worker->lane; })) {
    if (stopped_) return;
    drain(std::exchange(worker->lane, std::nullopt).value(), lock);
    if (crew.waiting.empty()) {
      crew.idle.push_back(worker);
    } else {
      worker->lane = crew.waiting.front().lane;
      crew.waiting.pop_front();
    }
  }
  std::erase(crew.idle, worker);
  retired_.push_back(worker);
  manager_woken_.notify_one();
}

void LanePool::drain(Lanes::iterator lane, Lock& lock) {
  for (std::deque<Task>& tasks = lane->second; !tasks.empty();) {
    if (stopped_) return;
    Task task = std::move(tasks.front());
    tasks.pop_front();
    lock.unlock();
    name_own_thread(lane->first.name);
    task();
    task = nullptr;
    lock.lock();
  }
  lanes_.erase(lane);
}

}  // namespace weir

#include "base/lane_pool.h"

#include <pthread.h>

#include "base/log.h"

namespace weir {
namespace {

// A tick that gives hundreds of lanes a few microseconds of work each then starts no thread.
constexpr Duration kWaitMax = 500us;
constexpr Duration kYieldingWaitMax = 10ms;
constexpr size_t kDoublingsMax = 30;
// With this many threads and waiting lanes, more threads mostly mean that each waits longer for a
// processor.
constexpr size_t kCrowdThreads = 256;
constexpr size_t kCrowdWaiting = 16;
constexpr Duration kWaitInCrowdMax = 100ms;

// So that a profile shows which lane took the time.
void name_own_thread(const std::string& name) {
  constexpr size_t kThreadNameMax = 15;
  thread_local std::string own;
  if (name.compare(0, kThreadNameMax, own) == 0) return;
  own = name.substr(0, kThreadNameMax);
  pthread_setname_np(pthread_self(), own.c_str());
}

}  // namespace

LanePool::LanePool(Duration idle_life, Duration brisk)
    : idle_life_(idle_life), brisk_(brisk), manager_(&LanePool::manage, this) {}

void LanePool::run(const Lane& lane, Task work) {
  Lock lock(mutex_);
  if (stopped_) return;
  const auto [found, was_idle] = lanes_.try_emplace(lane);
  found->second.push_back(std::move(work));
  if (!was_idle) return;
  Crew& crew = crews_[lane.priority];
  const Duration now = monotonic_now();
  if (crew.waiting.empty() && !crew.idle.empty() && now >= brisk_until(crew)) {
    crew.note_begin(now);
    return wake_worker(crew, found, lock);
  }
  if (crew.waiting.empty()) std::tie(crew.queued_since, crew.reinforced) = std::pair(now, 0);
  crew.waiting.push_back({found, now});
  if (next_due(crew) < manager_wakes_at_) {
    manager_wakes_at_ = Duration::min();
    manager_woken_.notify_one();
  }
}

Duration LanePool::brisk_until(const Crew& crew) const {
  return crew.began_at[crew.begun % crew.began_at.size()] + brisk_;
}

// When its first waiting lane should get a thread.
Duration LanePool::next_due(const Crew& crew) const {
  if (crew.waiting.empty()) return Duration::max();
  const bool is_crowded =
      workers_.size() - crew.idle.size() >= kCrowdThreads && crew.waiting.size() >= kCrowdWaiting;
  const bool yields = crew.waiting.front().lane->first.priority != Priority::normal;
  Duration wait = is_crowded ? kWaitInCrowdMax : 0s;
  if (!is_crowded && crew.idle.empty()) wait = yields ? kYieldingWaitMax : kWaitMax;
  // A queue that lasts gets more threads, however quickly it moves: each after twice as long.
  const Duration lasts =
      crew.queued_since + brisk_ * (int64_t{1} << std::min(crew.reinforced, kDoublingsMax));
  return std::max(crew.waiting.front().since + wait, std::min(brisk_until(crew), lasts));
}

// Releases the lock.
void LanePool::wake_worker(Crew& crew, Lanes::iterator lane, Lock& lock) {
  const std::shared_ptr<Worker> worker = std::move(crew.idle.back());
  crew.idle.pop_back();
  worker->lane = lane;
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
    Crew* first = nullptr;
    manager_wakes_at_ = Duration::max();
    for (auto& [priority, crew] : crews_) {
      if (next_due(crew) >= manager_wakes_at_) continue;
      first = &crew;
      manager_wakes_at_ = next_due(crew);
    }
    const Duration now = monotonic_now();
    if (!retired_.empty()) {
      const std::shared_ptr<Worker> worker = std::move(retired_.back());
      retired_.pop_back();
      workers_.remove(worker);
      lock.unlock();
      worker->thread.join();
      lock.lock();
    } else if (first == nullptr) {
      manager_woken_.wait(lock);
    } else if (now < manager_wakes_at_) {
      manager_woken_.wait_for(lock, manager_wakes_at_ - now);
    } else if (first->idle.empty()) {
      ++first->reinforced;
      start_worker(first->take_next(now), lock);
    } else {
      ++first->reinforced;
      wake_worker(*first, first->take_next(now), lock);
      lock.lock();
    }
  }
}

auto LanePool::Crew::take_next(Duration now) -> Lanes::iterator {
  const auto lane = waiting.front().lane;
  waiting.pop_front();
  note_begin(now);
  return lane;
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
      worker->lane = crew.take_next(monotonic_now());
    }
  }
  std::erase(crew.idle, worker);
  retired_.push_back(worker);
  manager_woken_.notify_one();
}

void LanePool::drain(Lanes::iterator lane, Lock& lock) {
  for (std::list<Task>& tasks = lane->second; !tasks.empty();) {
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

#include "query/points/couriers.h"

namespace weir {
namespace {

// None of them is answered before the last, and both ends hold all their answers.
constexpr size_t kVisitsAtOnce = 32;
// By then the reports have ranked it down, if it is dead or paused.
constexpr Duration kFailingFor = 1s;

}  // namespace

void Couriers::send(const std::string& url, Visit visit, Carrier carrier, Done done) {
  std::unique_lock lock(mutex_);
  auto& [own_url, queue] = *queues_.try_emplace(url).first;
  queue.waiting.emplace_back(std::move(visit), std::move(done));
  if (queue.busy_since) return;
  if (carrier == Carrier::caller) carry_once(own_url, queue, lock);
  queue.busy_since.reset();
  if (!queue.waiting.empty()) call_courier(own_url, queue, lock);
}

void Couriers::call_courier(const std::string& url, Queue& queue, Lock& lock) {
  queue.busy_since = monotonic_now();
  lock.unlock();
  threads_.run(fmt::format("{:15}{}", "courier", url), [this, &url, &queue] {
    Lock own(mutex_);
    while (!queue.waiting.empty()) carry_once(url, queue, own);
    queue.busy_since.reset();
  });
}

Duration Couriers::busy_for(const std::string& url) {
  const Duration now = monotonic_now();
  const std::scoped_lock lock(mutex_);
  return now - queues_[url].busy_since.value_or(now);
}

bool Couriers::is_failing(const std::string& url) {
  const Duration now = monotonic_now();
  const std::scoped_lock lock(mutex_);
  const Queue& queue = queues_[url];
  return now < queue.failing_until || now - queue.busy_since.value_or(now) >= kHangsAfter;
}

void Couriers::carry_once(const std::string& url, Queue& queue, Lock& lock) {
  VisitsRequest request;
  std::vector<Done> served;
  for (; !queue.waiting.empty() && served.size() < kVisitsAtOnce; queue.waiting.pop_front()) {
    request.visits.push_back(std::move(queue.waiting.front().first));
    served.push_back(std::move(queue.waiting.front().second));
  }
  queue.busy_since = monotonic_now();
  lock.unlock();
  Result<VisitsReply> reply = exchange_(url, std::move(request));
  const bool is_answered = reply.ok() && reply->finds.size() == served.size();
  // The next would wait in vain as well, though their chains have other replicas.
  if (!is_answered) {
    lock.lock();
    queue.failing_until = monotonic_now() + kFailingFor;
    for (auto& [visit, done] : std::exchange(queue.waiting, {})) served.push_back(std::move(done));
    lock.unlock();
  }
  for (size_t index = 0; index < served.size(); ++index) {
    served[index](is_answered ? std::optional(std::move(reply->finds[index])) : std::nullopt);
  }
  lock.lock();
}

}  // namespace weir

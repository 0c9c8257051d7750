#include "query/points/couriers.h"

namespace weir {
namespace {

// None of them is answered before the last, and both ends hold all their answers.
constexpr size_t kVisitsAtOnce = 32;

}  // namespace

void Couriers::send(const std::string& url, Visit visit, Done done) {
  std::unique_lock lock(mutex_);
  auto& [own_url, queue] = *queues_.try_emplace(url).first;
  queue.waiting.emplace_back(std::move(visit), std::move(done));
  if (queue.busy_since) return;
  queue.busy_since = monotonic_now();
  lock.unlock();
  threads_.run(fmt::format("{:15}{}", "courier", url),
               [this, &url = own_url, &queue = queue] { carry(url, queue); });
}

Duration Couriers::busy_for(const std::string& url) {
  const Duration now = monotonic_now();
  const std::scoped_lock lock(mutex_);
  return now - queues_[url].busy_since.value_or(now);
}

void Couriers::carry(const std::string& url, Queue& queue) {
  std::unique_lock lock(mutex_);
  while (!queue.waiting.empty()) {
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
    for (size_t index = 0; index < served.size(); ++index) {
      served[index](is_answered ? std::optional(std::move(reply->finds[index])) : std::nullopt);
    }
    lock.lock();
  }
  queue.busy_since.reset();
}

}  // namespace weir

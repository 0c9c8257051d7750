#include "base/thread_runtime.h"

#include <pthread.h>
#include <sodium.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <map>
#include <mutex>
#include <thread>

#include "base/event_loop.h"

namespace weir {
namespace {

namespace asio = boost::asio;

class Worker {
 public:
  void start(const Lane& lane) {
    thread_ = std::thread([this, lane] {
      constexpr size_t kThreadNameMax = 15;
      pthread_setname_np(pthread_self(), lane.name.substr(0, kThreadNameMax).c_str());
      if (lane.priority != Priority::normal) lower_own_thread_to(lane.priority);
      const auto keep_running = asio::make_work_guard(context);
      context.run();
    });
  }

  void stop() {
    context.stop();
    if (thread_.joinable()) thread_.join();
  }

  asio::io_context context{1};

 private:
  std::thread thread_;
};

Duration time_after(Duration delay) {
  const Duration from = monotonic_now();
  return from + std::min(delay, Duration::max() - from);
}

}  // namespace

struct ThreadRuntime::State {
  EventLoop loop;
  std::mutex mutex;
  std::map<Lane, Worker> lanes;
  bool stopped = false;
};

ThreadRuntime::ThreadRuntime() : state_(std::make_unique<State>()) {
  WEIR_CHECK(sodium_init() >= 0);
}

ThreadRuntime::~ThreadRuntime() { stop(); }

void ThreadRuntime::start() { state_->loop.start(); }

void ThreadRuntime::stop() {
  {
    const std::lock_guard lock(state_->mutex);
    state_->stopped = true;
  }
  state_->loop.stop();
  for (auto& [lane, worker] : state_->lanes) worker.stop();
}

Duration ThreadRuntime::now() const { return monotonic_now(); }

int64_t ThreadRuntime::wall_ns() const {
  return Duration(std::chrono::system_clock::now().time_since_epoch()).count();
}

uint64_t ThreadRuntime::random() {
  uint64_t value = 0;
  randombytes_buf(&value, sizeof value);
  return value;
}

void ThreadRuntime::post(Task task) { state_->loop.post(std::move(task)); }
void ThreadRuntime::dispatch(Task task) { state_->loop.dispatch(std::move(task)); }

void ThreadRuntime::after(Duration delay, Task task) {
  state_->loop.at(time_after(delay), std::move(task));
}

void ThreadRuntime::after_if_alive(Duration delay, std::weak_ptr<Task> task) {
  state_->loop.at_if_alive(time_after(delay), std::move(task));
}

void ThreadRuntime::on_lane(const Lane& lane, Task work) {
  const std::lock_guard lock(state_->mutex);
  if (state_->stopped) return;
  const auto [found, added] = state_->lanes.try_emplace(lane);
  if (added) found->second.start(lane);
  asio::post(found->second.context, std::move(work));
}

}  // namespace weir

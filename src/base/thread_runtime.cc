#include "base/thread_runtime.h"

#include <sodium.h>

#include "base/event_loop.h"
#include "base/lane_pool.h"
#include "base/wall_clock.h"

namespace weir {
namespace {

Duration time_after(Duration delay) {
  const Duration from = monotonic_now();
  return from + std::min(delay, Duration::max() - from);
}

}  // namespace

struct ThreadRuntime::State {
  EventLoop loop;
  LanePool lanes;
};

ThreadRuntime::ThreadRuntime() : state_(std::make_unique<State>()) {
  WEIR_CHECK(sodium_init() >= 0);
}

ThreadRuntime::~ThreadRuntime() { stop(); }

void ThreadRuntime::start() { state_->loop.start(); }

void ThreadRuntime::stop() {
  state_->loop.stop();
  state_->lanes.stop();
}

Duration ThreadRuntime::now() const { return monotonic_now(); }

int64_t ThreadRuntime::wall_ns() const { return wall_now_ns(); }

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
  state_->lanes.run(lane, std::move(work));
}

}  // namespace weir

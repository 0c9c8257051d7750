#pragma once

#include <memory>

#include "base/runtime.h"

namespace weir {

// The real Runtime: an EventLoop and a LanePool.
class ThreadRuntime final : public Runtime {
 public:
  // The loop runs nothing before `start`, so the creating thread may set the logic up first.
  ThreadRuntime();
  ~ThreadRuntime() override;

  void start();
  // Waits for running tasks; pending ones never run.
  void stop();

  Duration now() const override;
  int64_t wall_ns() const override;
  uint64_t random() override;
  void post(Task task) override;
  void dispatch(Task task) override;
  void after(Duration delay, Task task) override;
  void after_if_alive(Duration delay, std::weak_ptr<Task> task) override;
  void on_lane(const Lane& lane, Task work) override;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace weir

#pragma once

#include "base/runtime.h"

namespace weir {

// Runs a task on the loop after a delay, unless it is cancelled, set again or destroyed first.
// Unlike a guarded `Runtime::after`, it then wakes no thread. Use it on the loop only.
class Timer {
 public:
  explicit Timer(Runtime& runtime) : runtime_(runtime) {}

  void set(Duration delay, Task task) {
    task_ = std::make_shared<Task>(std::move(task));
    runtime_.after_if_alive(delay, task_);
  }
  void cancel() { task_.reset(); }

 private:
  Runtime& runtime_;
  std::shared_ptr<Task> task_;
};

}  // namespace weir

#pragma once

#include <algorithm>

#include "base/runtime.h"

namespace weir {

// Runs a task on the loop at a steady rate, without drifting. Beats that a stall has missed are not
// made up for. Stops when it is destroyed.
class Metronome {
 public:
  // The first beat comes at once, in a task of its own.
  Metronome(Runtime& runtime, Duration period, Task task)
      : runtime_(runtime), period_(period), task_(std::move(task)), next_(runtime.now()) {
    runtime_.post(lifetime_.guard([this] { beat(); }));
  }
  Metronome(const Metronome&) = delete;

  Duration next_beat() const { return next_; }

 private:
  void beat() {
    const Duration now = runtime_.now();
    next_ = std::max(next_ + period_, now + period_ / 2);
    runtime_.after(next_ - now, lifetime_.guard([this] { beat(); }));
    task_();
  }

  Runtime& runtime_;
  Duration period_;
  Task task_;
  Duration next_;
  Lifetime lifetime_;
};

}  // namespace weir

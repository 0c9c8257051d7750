// What a loop's thread sleeps on. Unlike a condition variable's deadline, its time can be changed
// by another thread without waking the sleeper, which would cost ten times as much.
#pragma once

#include "base/time.h"

namespace weir {

class AlarmClock {
 public:
  AlarmClock();
  AlarmClock(const AlarmClock&) = delete;
  ~AlarmClock();

  // Returns once it has rung since the last call. It may also return sooner.
  void sleep() const;
  void ring() const;
  // Makes it ring after `delay`, and no longer at the time that was set before.
  void ring_after(Duration delay) const;

 private:
  int poller_;
  int bell_;
  int timer_;
};

}  // namespace weir

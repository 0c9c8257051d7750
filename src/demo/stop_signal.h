#pragma once

#include <csignal>

#include "base/time.h"

namespace weir {

// Turns SIGINT and SIGTERM into something to wait for. Create it before any thread.
class StopSignal {
 public:
  StopSignal() {
    sigemptyset(&signals_);
    for (const int stop : {SIGINT, SIGTERM}) {
      sigaddset(&signals_, stop);
      // A shell starts its background jobs with SIGINT ignored.
      std::signal(stop, SIG_DFL);
    }
    pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
  }

  // Whether one has come, now or earlier. `patience` is under a second.
  bool wait(Duration patience) {
    const timespec timeout = {.tv_nsec = patience.count()};
    came_ = came_ || sigtimedwait(&signals_, nullptr, &timeout) > 0;
    return came_;
  }

 private:
  sigset_t signals_{};
  bool came_ = false;
};

}  // namespace weir

#include "base/alarm_clock.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "base/status.h"

namespace weir {

AlarmClock::AlarmClock()
    : poller_(epoll_create1(EPOLL_CLOEXEC)),
      bell_(eventfd(0, EFD_CLOEXEC)),
      timer_(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC)) {
  // Each ring is an edge, so neither descriptor need ever be read.
  epoll_event event{.events = EPOLLIN | EPOLLET};
  for (const int source : {bell_, timer_}) {
    WEIR_CHECK(epoll_ctl(poller_, EPOLL_CTL_ADD, source, &event) == 0);
  }
}

AlarmClock::~AlarmClock() {
  for (const int descriptor : {poller_, bell_, timer_}) ::close(descriptor);
}

void AlarmClock::sleep() const {
  std::array<epoll_event, 2> events{};
  epoll_wait(poller_, events.data(), events.size(), -1);
}

void AlarmClock::ring() const { WEIR_CHECK(eventfd_write(bell_, 1) == 0); }

void AlarmClock::ring_after(Duration delay) const {
  delay = std::max(delay, 1ns);  // zero would switch it off
  const itimerspec setting{.it_value = {.tv_sec = delay / 1s, .tv_nsec = delay % 1s / 1ns}};
  WEIR_CHECK(timerfd_settime(timer_, 0, &setting, nullptr) == 0);
}

}  // namespace weir

#include "load/progress.h"

#include <unistd.h>

#include "base/time.h"

namespace weir::load {
namespace {

constexpr const char* kEraseLine = "\r\x1b[K";
constexpr uint64_t kBarWidth = 24;

}  // namespace

Progress::Progress(std::string label, uint64_t total_bytes)
    : label_(std::move(label)),
      total_bytes_(total_bytes),
      on_terminal_(isatty(STDERR_FILENO) == 1) {}

Progress::~Progress() {
  if (drawn_ && on_terminal_) std::fputs(kEraseLine, stderr);
}

void Progress::show(uint64_t done_bytes) {
  const std::lock_guard lock(mutex_);
  done_bytes_ = done_bytes;
  const double left_s = to_seconds(Clock::now() - started_) *
                        static_cast<double>(total_bytes_ - done_bytes) /
                        static_cast<double>(done_bytes);
  draw(fmt::format("{:.0f} s left", left_s));
}

void Progress::show_wait(const std::string& cause) {
  const std::lock_guard lock(mutex_);
  draw("trying again: " + cause.substr(0, on_terminal_ ? 24 : std::string::npos));
}

void Progress::draw(const std::string& note) {
  const Clock::time_point now = Clock::now();
  if (now - last_drawn_ < (on_terminal_ ? 100ms : 10s)) return;
  last_drawn_ = now;
  drawn_ = true;
  fmt::print(stderr, "{}{} [{:<{}}] {:3}% {}{}", on_terminal_ ? kEraseLine : "", label_,
             std::string(kBarWidth * done_bytes_ / total_bytes_, '#'), kBarWidth,
             100 * done_bytes_ / total_bytes_, note, on_terminal_ ? "" : "\n");
}

}  // namespace weir::load

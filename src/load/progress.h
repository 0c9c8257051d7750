// A bar on standard error, redrawn in place on a terminal. Elsewhere, a line every ten seconds.
#pragma once

#include <chrono>
#include <cstdint>
#include <mutex>
#include <string>

namespace weir::load {

// Thread-safe.
class Progress {
 public:
  Progress(std::string label, uint64_t total_bytes);
  Progress(const Progress&) = delete;
  ~Progress();

  void show(uint64_t done_bytes);
  // Why nothing is moving.
  void show_wait(const std::string& cause);

 private:
  using Clock = std::chrono::steady_clock;
  void draw(const std::string& note);

  std::mutex mutex_;
  std::string label_;
  uint64_t total_bytes_;
  uint64_t done_bytes_ = 0;
  bool on_terminal_;
  bool drawn_ = false;
  Clock::time_point started_ = Clock::now();
  Clock::time_point last_drawn_ = started_;
};

}  // namespace weir::load

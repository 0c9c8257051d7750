#include "load/uploader.h"

#include <thread>

namespace weir::load {
namespace {

// Large enough to hide a round trip and a sync, small enough not to hold up live writes.
constexpr size_t kBatchBytes = 2 << 20;

}  // namespace

Uploader::Uploader(Post post, Duration patience, std::function<void(const Status&)> on_wait)
    : post_(std::move(post)), patience_(patience), on_wait_(std::move(on_wait)) {}

Status Uploader::add(std::string_view line) {
  filling_.append(line).push_back('\n');
  return filling_.size() >= kBatchBytes ? start_sending() : ok();
}

Status Uploader::flush() {
  if (!filling_.empty()) WEIR_TRY(start_sending());
  return wait();
}

Status Uploader::start_sending() {
  WEIR_TRY(wait());
  sending_.swap(filling_);
  filling_.clear();
  sent_ = std::async(std::launch::async, [this] { return send(); });
  return ok();
}

Status Uploader::wait() { return sent_.valid() ? sent_.get() : ok(); }

Status Uploader::send() const {
  const auto deadline = std::chrono::steady_clock::now() + patience_;
  for (Duration pause = 50ms;; pause = std::min<Duration>(2 * pause, 2s)) {
    Status status = post_(sending_);
    if (!absl::IsUnavailable(status) || std::chrono::steady_clock::now() >= deadline) return status;
    on_wait_(status);
    std::this_thread::sleep_for(pause);
  }
}

}  // namespace weir::load

#include "load/uploader.h"

#include <thread>

namespace weir::load {
namespace {

// Large enough to hide a round trip and a sync, small enough not to hold up live writes.
constexpr size_t kBatchBytes = 2 << 20;

}  // namespace

Uploader::Uploader(Post post, Duration patience, std::function<void(const Status&)> on_wait)
    : post_(std::move(post)),
      patience_(patience),
      on_wait_(std::move(on_wait)),
      sender_([this](const std::string& batch) { return send(batch); }) {}

Status Uploader::add(std::string_view line) {
  filling_.append(line).push_back('\n');
  if (filling_.size() < kBatchBytes) return ok();
  WEIR_TRY(sender_.hand_over(filling_).status());
  filling_.clear();
  return ok();
}

Status Uploader::flush() {
  if (!filling_.empty()) WEIR_TRY(sender_.hand_over(filling_).status());
  filling_.clear();
  return sender_.wait().status();
}

Result<bool> Uploader::send(std::string_view batch) const {
  const auto deadline = std::chrono::steady_clock::now() + patience_;
  for (Duration pause = 50ms;; pause = std::min<Duration>(2 * pause, 2s)) {
    Status status = post_(batch);
    if (status.ok()) return true;
    if (!absl::IsUnavailable(status) || std::chrono::steady_clock::now() >= deadline) return status;
    on_wait_(status);
    std::this_thread::sleep_for(pause);
  }
}

}  // namespace weir::load

#include "load/uploader.h"

#include <thread>

namespace weir::load {
namespace {

// Large enough to hide a round trip and a sync, small enough not to hold up live writes.
constexpr size_t kBatchBytes = 2 << 20;

// Of a line's key, whatever the order of its tags.
size_t byte_sum_of_key(std::string_view line) {
  size_t end = line.find(' ');
  while (end != std::string_view::npos && end > 0 && line[end - 1] == '\\')
    end = line.find(' ', end + 1);
  size_t sum = 0;
  for (const unsigned char letter : line.substr(0, end)) sum += letter;
  return sum;
}

}  // namespace

Uploader::Uploader(const std::vector<Post>& posts, Duration patience,
                   std::function<void(const Status&)> on_wait)
    : patience_(patience), on_wait_(std::move(on_wait)) {
  for (const Post& post : posts) {
    lanes_.emplace_back([this, post](const std::string& batch) { return send(post, batch); });
  }
}

Status Uploader::Lane::hand_over() {
  if (!filling.empty()) WEIR_TRY(sender.hand_over(filling).status());
  filling.clear();
  return ok();
}

Status Uploader::add(std::string_view line) {
  Lane& lane = lanes_[byte_sum_of_key(line) % lanes_.size()];
  lane.filling.append(line).push_back('\n');
  return lane.filling.size() < kBatchBytes ? ok() : lane.hand_over();
}

Status Uploader::flush() {
  for (Lane& lane : lanes_) WEIR_TRY(lane.hand_over());
  for (Lane& lane : lanes_) WEIR_TRY(lane.sender.wait().status());
  return ok();
}

Result<bool> Uploader::send(const Post& post, std::string_view batch) const {
  const auto deadline = std::chrono::steady_clock::now() + patience_;
  for (Duration pause = 50ms;; pause = std::min<Duration>(2 * pause, 2s)) {
    Status status = post(batch);
    if (status.ok()) return true;
    if (!absl::IsUnavailable(status) || std::chrono::steady_clock::now() >= deadline) return status;
    on_wait_(status);
    std::this_thread::sleep_for(pause);
  }
}

}  // namespace weir::load

#include "load/uploader.h"

#include <numeric>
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
    lanes_.emplace_back([this, post](const Batch& batch) -> Result<bool> {
      WEIR_TRY(send_lines(post, batch, 0, batch.line_starts.size()));
      return true;
    });
  }
}

Status Uploader::Lane::hand_over() {
  if (!filling.text.empty()) WEIR_TRY(sender.hand_over(filling).status());
  filling.text.clear();
  filling.line_starts.clear();
  return ok();
}

Status Uploader::add(std::string_view line) {
  Lane& lane = lanes_[byte_sum_of_key(line) % lanes_.size()];
  lane.filling.line_starts.push_back(lane.filling.text.size());
  lane.filling.text.append(line).push_back('\n');
  return lane.filling.text.size() < kBatchBytes ? ok() : lane.hand_over();
}

Status Uploader::flush() {
  for (Lane& lane : lanes_) WEIR_TRY(lane.hand_over());
  for (Lane& lane : lanes_) WEIR_TRY(lane.sender.wait().status());
  return ok();
}

Status Uploader::send_lines(const Post& post, const Batch& batch, size_t first, size_t end) const {
  const std::vector<uint32_t>& starts = batch.line_starts;
  const size_t end_byte = end < starts.size() ? starts[end] : batch.text.size();
  Status status =
      send(post, std::string_view(batch.text).substr(0, end_byte).substr(starts[first]));
  if (!absl::IsOutOfRange(status) || end - first == 1) return status;
  const size_t middle = std::midpoint(first, end);
  WEIR_TRY(send_lines(post, batch, first, middle));
  return send_lines(post, batch, middle, end);
}

Status Uploader::send(const Post& post, std::string_view text) const {
  const auto deadline = std::chrono::steady_clock::now() + patience_;
  for (Duration pause = 50ms;; pause = std::min<Duration>(2 * pause, 2s)) {
    Status status = post(text);
    if (!absl::IsUnavailable(status) || std::chrono::steady_clock::now() >= deadline) return status;
    on_wait_(status);
    std::this_thread::sleep_for(pause);
  }
}

}  // namespace weir::load

#include "load/uploader.h"

#include <algorithm>
#include <numeric>
#include <thread>
#include <utility>

namespace weir::load {
namespace {

// Large enough to hide a round trip and a sync, small enough not to hold up live writes.
constexpr size_t kBatchBytes = 2 << 20;
constexpr Duration kFirstPause = 50ms;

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
                   std::function<void(const Status&)> on_wait, Pace pace)
    : pace_(pace), patience_(patience), on_wait_(std::move(on_wait)) {
  for (const Post& post : posts) {
    lanes_.emplace_back(
        [this, post, request_bytes = pace.first_bytes](const Batch& batch) mutable -> Result<bool> {
          WEIR_TRY(send(post, batch, request_bytes));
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
  Lane& lane = lanes_[(turn_ ? *turn_ : byte_sum_of_key(line)) % lanes_.size()];
  lane.filling.line_starts.push_back(lane.filling.text.size());
  lane.filling.text.append(line).push_back('\n');
  if (lane.filling.text.size() < kBatchBytes) return ok();
  WEIR_TRY(lane.hand_over());
  // A plant numbers series as they first come, and finds them fastest if that is the file's order.
  return turn_ && (*turn_)++ == 0 ? lane.sender.wait().status() : ok();
}

Status Uploader::flush() {
  for (Lane& lane : lanes_) WEIR_TRY(lane.hand_over());
  for (Lane& lane : lanes_) WEIR_TRY(lane.sender.wait().status());
  return ok();
}

Status Uploader::send(const Post& post, const Batch& batch, size_t& request_bytes) const {
  using Clock = std::chrono::steady_clock;
  const std::vector<uint32_t>& starts = batch.line_starts;
  // Where the halves of requests that were too large end.
  std::vector<size_t> ends = {starts.size()};
  auto deadline = Clock::now() + patience_;
  Duration pause = kFirstPause;
  for (size_t first = 0; first < starts.size();) {
    if (first == ends.back()) ends.pop_back();
    const size_t end =
        std::partition_point(starts.begin() + first + 1, starts.begin() + ends.back(),
                             [&](size_t start) { return start - starts[first] < request_bytes; }) -
        starts.begin();
    const size_t end_byte = end < starts.size() ? starts[end] : batch.text.size();
    const std::string_view text =
        std::string_view(batch.text).substr(0, end_byte).substr(starts[first]);
    const auto began = Clock::now();
    Status status = post(text);
    const auto took = Clock::now() - began;
    if (took > 2 * pace_.brisk) {
      request_bytes = std::max(text.size() / 2, std::min(pace_.first_bytes, request_bytes));
    } else if (status.ok() && took < pace_.brisk) {
      request_bytes = std::max(request_bytes, 2 * text.size());
    }

    if (status.ok()) {
      first = end;
      deadline = Clock::now() + patience_;
      pause = kFirstPause;
    } else if (absl::IsOutOfRange(status) && end - first > 1) {
      ends.push_back(std::midpoint(first, end));
    } else if (absl::IsUnavailable(status) && Clock::now() < deadline) {
      on_wait_(status);
      std::this_thread::sleep_for(std::exchange(pause, std::min<Duration>(2 * pause, 2s)));
    } else {
      return status;
    }
  }
  return ok();
}

}  // namespace weir::load

#include "collect/line_queue.h"

#include <algorithm>

#include "base/log.h"

namespace weir {
namespace {

constexpr size_t kRequestBytes = size_t{512} << 10;
constexpr Duration kRequestTimeout = 5s;

}  // namespace

void LineQueue::add(std::string_view lines) {
  if (lines.empty()) return;
  const std::scoped_lock lock(mutex_);
  if (requests_.empty() || requests_.back().size() + lines.size() > kRequestBytes) {
    requests_.emplace_back().reserve(kRequestBytes);
  }
  requests_.back() += lines;
  for (bytes_ += lines.size(); bytes_ > bytes_max_; requests_.pop_front()) {
    bytes_ -= requests_.front().size();
    lost_lines_ += std::ranges::count(requests_.front(), '\n');
  }
}

Status LineQueue::send() {
  for (bool is_last = false; !is_last; sending_.clear()) {
    if (sending_.empty()) {
      const std::scoped_lock lock(mutex_);
      if (requests_.empty()) break;
      sending_ = std::move(requests_.front());
      requests_.pop_front();
      bytes_ -= sending_.size();
      is_last = requests_.empty();
    }
    Status saved = client_
                       .fetch({.method = "POST",
                               .url = urls_[0] + path_,
                               .body = sending_,
                               .timeout = kRequestTimeout})
                       .status();
    if (absl::IsInvalidArgument(saved) || absl::IsOutOfRange(saved)) {
      log::error("the plant has refused lines for good: {}", message_of(saved));
    } else if (!saved.ok()) {
      std::ranges::rotate(urls_, urls_.begin() + 1);
      return saved;
    }
  }
  return ok();
}

}  // namespace weir

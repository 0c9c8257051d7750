#include "gateway/stall_watch.h"

namespace weir::gateway {

void StallWatch::add(const UploadPtr& upload, bool may_be_early) {
  // A file in a folder stays there until it is finished.
  const bool is_safe = !std::holds_alternative<SharedBytes>(upload->offer.file);
  if (waiting_.empty()) moved_at_ = runtime_.now();
  waiting_.emplace_back(upload, may_be_early && !is_safe);
  if (may_be_early && is_safe) upload->accept(upload->receipt());
  look();
}

void StallWatch::remove(const UploadPtr& upload) {
  const auto own = std::ranges::find(waiting_, upload, &std::pair<UploadPtr, bool>::first);
  WEIR_CHECK(own != waiting_.end());
  if (own == waiting_.begin()) moved_at_ = runtime_.now();
  waiting_.erase(own);
  look();
}

void StallWatch::look() {
  if (waiting_.empty()) return;
  const Duration left = moved_at_ + kStalledAfter - runtime_.now();
  if (left > 0s) {
    if (std::exchange(will_look_, true)) return;
    return runtime_.after(left, [this] {
      will_look_ = false;
      look();
    });
  }
  std::vector<UploadPtr> stalled;
  for (auto& [upload, may_be_early] : waiting_) {
    if (std::exchange(may_be_early, false)) stalled.push_back(upload);
  }
  for (const UploadPtr& upload : stalled) upload->accept_early(upload);
}

}  // namespace weir::gateway

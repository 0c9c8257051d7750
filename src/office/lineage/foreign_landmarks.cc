#include "office/lineage/foreign_landmarks.h"

#include <algorithm>

#include "office/lineage/succession.h"

namespace weir::office {
namespace {

constexpr size_t kOldestOfEach = 4;
constexpr size_t kOldestMax = 256;
constexpr size_t kRecentMax = 2048;
constexpr size_t kRecentSampled = 64;

}  // namespace

void ForeignLandmarks::add(const Manifest& manifest, Position from) {
  std::vector<Landmark> foreign = landmarks_in(manifest);
  std::erase_if(foreign, [from](const Landmark& landmark) { return landmark.position < from; });
  std::ranges::sort(foreign);
  for (size_t index = 0; index < foreign.size(); ++index) {
    if (index < kOldestOfEach && oldest_.size() < kOldestMax) oldest_.insert(foreign[index]);
    note_recent(foreign[index]);
  }
}

void ForeignLandmarks::add(const ForeignLandmarks& others) {
  if (oldest_.size() + others.oldest_.size() > kOldestMax) oldest_.clear();
  oldest_.insert(others.oldest_.begin(), others.oldest_.end());
  for (const Landmark& landmark : others.recent_order_) note_recent(landmark);
}

void ForeignLandmarks::note_recent(const Landmark& landmark) {
  if (!recent_.insert(landmark).second) return;
  recent_order_.push_back(landmark);
  if (recent_order_.size() <= kRecentMax) return;
  recent_.erase(recent_order_.front());
  recent_order_.pop_front();
}

bool ForeignLandmarks::follow(const Manifest& manifest) {
  if (recent_.empty()) return false;
  std::vector<Landmark> known = landmarks_in(manifest);
  std::erase_if(known, [this](const Landmark& landmark) { return !has(landmark); });
  if (!known.empty()) add(manifest, std::ranges::min(known).position);
  return !known.empty();
}

bool ForeignLandmarks::has(const Landmark& landmark) const {
  return oldest_.contains(landmark) || recent_.contains(landmark);
}

std::vector<Landmark> ForeignLandmarks::sample() const {
  std::vector<Landmark> landmarks(oldest_.begin(), oldest_.end());
  std::copy_n(recent_order_.rbegin(), std::min(recent_order_.size(), kRecentSampled),
              std::back_inserter(landmarks));
  return landmarks;
}

}  // namespace weir::office

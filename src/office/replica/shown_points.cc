#include "office/replica/shown_points.h"

#include "store/common/retention_vote.h"

namespace weir::office {

ReadPoint later_of(const ReadPoint& one, const ReadPoint& other) {
  ReadPoint later = one.position > other.position ? one : other;
  later.complete_through_ns = std::max(one.complete_through_ns, other.complete_through_ns);
  storage::merge(later.expired, (one.position > other.position ? other : one).expired);
  return later;
}

void ShownPoints::agree(const ReadPoint& point, bool is_own_read) {
  agreed_ = later_of(agreed_, point);
  is_complete_ |= is_own_read;
}

void ShownPoints::pledge(const ReadPoint& point) {
  pledged_ = later_of(pledged_.value_or(ReadPoint{}), point);
}

void ShownPoints::end_offer(Position position, bool may_have_agreed) {
  offers_.erase(offers_.find(position));
  if (may_have_agreed) offered_ = std::max(offered_, position);
}

Position ShownPoints::offered() const {
  return std::max(
      {offered_, furthest().position, offers_.empty() ? Position{} : *offers_.rbegin()});
}

void ShownPoints::settle(const ReadPoint& point) {
  offered_ = std::max(offered_, agreed_.position);
  agreed_ = point;
  is_complete_ = true;
}

std::optional<ReadPoint> ShownPoints::redeem(Position position) {
  if (!pledged_ || position < pledged_->position) return std::nullopt;
  agreed_ = furthest();
  return std::exchange(pledged_, std::nullopt);
}

void ShownPoints::heed_time(std::optional<int64_t> complete_through_ns) {
  if (agreed_.complete_through_ns <= complete_through_ns) return;
  agreed_.complete_through_ns.reset();
  is_complete_ = false;
}

void ShownPoints::start_over() {
  agreed_.complete_through_ns.reset();
  pledged_.reset();
  is_complete_ = false;
}

}  // namespace weir::office

#include "net/body_room.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <set>
#include <utility>

namespace weir {
namespace {

// Then a body gives way to any other.
constexpr Duration kOverdueAfter = 10min;
constexpr Duration kFreedWithin = 1s;
constexpr Duration kLookAgainAfter = 100ms;

size_t if_small(size_t bytes) { return bytes <= BodyRoom::kSmallBytesMax ? bytes : 0; }

Status no_room() { return unavailable("too many large requests at once"); }

}  // namespace

void BodyRoom::resize(const std::string& token, size_t from_bytes, size_t to_bytes) {
  Share& share = shares_[token];
  bytes_ += to_bytes - from_bytes;
  share.bytes += to_bytes - from_bytes;
  share.small_bytes += if_small(to_bytes) - if_small(from_bytes);
}

BodyRoom::Holding::Holding(BodyRoom& room, std::string token, std::function<void()> hang_up)
    : room_(room), token_(std::move(token)), hang_up_(std::move(hang_up)) {
  const std::scoped_lock lock(room_.mutex_);
  place_ = room_.holdings_.insert(room_.holdings_.end(), this);
}

BodyRoom::Holding::~Holding() {
  const std::scoped_lock lock(room_.mutex_);
  room_.resize(token_, bytes_, 0);
  room_.holdings_.erase(place_);
  if (room_.in_spare_place_ == this) room_.in_spare_place_ = nullptr;
  room_.freed_.notify_all();
}

void BodyRoom::Holding::note_arrival() {
  const std::scoped_lock lock(room_.mutex_);
  hang_up_ = nullptr;
}

bool BodyRoom::Holding::fits(size_t bytes) const {
  const size_t total = room_.bytes_ - bytes_ + bytes;
  if (total == bytes || total <= room_.bytes_max_ / 5 * 4) return true;
  const size_t tokens_others = room_.shares_[token_].small_bytes - if_small(bytes_);
  return bytes <= kSmallBytesMax && total + tokens_others <= room_.bytes_max_;
}

size_t BodyRoom::Holding::share_with(size_t bytes) const {
  return room_.shares_[token_].bytes - bytes_ + bytes;
}

bool BodyRoom::Holding::keeps_another_waiting(size_t bytes) const {
  if (room_.waiting_ == 0) return false;
  const size_t own = share_with(bytes);
  const bool has_most =
      std::ranges::all_of(room_.shares_, [&](const auto& one) { return one.second.bytes <= own; });
  return has_most && std::ranges::any_of(room_.holdings_, [&](const Holding* other) {
           return other->awaited_bytes_ > 0 && other->token_ != token_ &&
                  other->share_with(other->awaited_bytes_) < own;
         });
}

// Each token's oldest upload is spared, so each gets some through however slow its network is.
// Of the others the youngest goes, which loses least.
BodyRoom::Holding* BodyRoom::Holding::find_one_to_give_way(size_t bytes, Duration patience) const {
  const Duration now = monotonic_now();
  const size_t own_share = share_with(bytes);
  std::set<std::string_view> spared;
  Holding* youngest = nullptr;
  for (Holding* other : room_.holdings_) {
    const Duration age = now - other->began_;
    if (age < patience) break;
    if (other == this || !other->hang_up_ || other->bytes_ == 0) continue;
    if (age >= kOverdueAfter) return other;
    if (spared.insert(other->token_).second) continue;
    const bool is_far_larger = bytes <= kSmallBytesMax && other->bytes_ > 2 * bytes;
    const bool has_more =
        other->token_ == token_ ? is_far_larger : room_.shares_[other->token_].bytes > own_share;
    if (has_more) youngest = other;
  }
  return youngest;
}

Status BodyRoom::Holding::take_spare_place() {
  const Share& share = room_.shares_[token_];
  const bool has_other_large = share.bytes - share.small_bytes > bytes_ - if_small(bytes_);
  if (room_.in_spare_place_ != nullptr || has_other_large) return no_room();
  room_.in_spare_place_ = this;
  room_.resize(token_, std::exchange(bytes_, 0), 0);
  return ok();
}

Status BodyRoom::Holding::grow_to(size_t bytes) {
  if (bytes <= bytes_) return ok();
  std::unique_lock lock(room_.mutex_);
  // A write must be saved within 4 s of its arrival.
  const Duration wait_until = monotonic_now() + room_.patience_ / 5;
  const absl::Cleanup stop_waiting = [this] {
    room_.waiting_ -= std::exchange(awaited_bytes_, 0) > 0 ? 1 : 0;
  };
  const auto holds_more = [this, bytes](const auto& one) {
    return one.second.bytes > share_with(bytes);
  };
  if (const Holding* spare = room_.in_spare_place_; spare != nullptr && spare->token_ == token_) {
    if (spare == this) return ok();
    if (bytes > kSmallBytesMax) return no_room();
  }
  if (bytes > kSmallBytesMax && keeps_another_waiting(bytes)) return no_room();
  while (!fits(bytes)) {
    const bool has_less = std::ranges::any_of(room_.shares_, holds_more);
    const bool has_waited = monotonic_now() >= wait_until;
    Holding* slow = find_one_to_give_way(bytes, has_less && has_waited ? 0s : room_.patience_);
    if (slow == nullptr && (has_waited || !has_less))
      return bytes > kSmallBytesMax ? take_spare_place() : no_room();
    room_.waiting_ += std::exchange(awaited_bytes_, bytes) == 0 ? 1 : 0;
    if (slow == nullptr) {
      room_.freed_.wait_for(lock, kLookAgainAfter);
      continue;
    }
    std::exchange(slow->hang_up_, nullptr)();
    room_.freed_.wait_for(lock, kFreedWithin,
                          [&] { return std::ranges::count(room_.holdings_, slow) == 0; });
  }
  room_.resize(token_, std::exchange(bytes_, bytes), bytes);
  return ok();
}

}  // namespace weir

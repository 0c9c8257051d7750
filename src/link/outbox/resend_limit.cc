#include "link/outbox/resend_limit.h"

#include <algorithm>
#include <utility>

namespace weir {
namespace {

constexpr Duration kMemory = 24h;
constexpr double kBytesPerSMax = 1e15;
constexpr double kSlowDown = 4;
constexpr double kLinkShareMin = 1.0 / 64;
// Live spans and their repeats go first, and must leave the resend some room.
constexpr double kLiveMultipleMin = 6;

constexpr double kRoomyLiveMultiple = 1.5;
constexpr Duration kShortForMax = 30s;
// It makes up for the shortfall, and is still less than any link on which outages heal.
constexpr double kRaisedLiveMultiple = 2;

}  // namespace

void ResendLimit::begin(const Request& request, double link_bytes_per_s, double live_bytes_per_s) {
  const bool overlaps = request.range.after < last.last && last.after < request.range.last;
  if (request.bytes_per_s) {
    last_bytes_per_s = static_cast<uint64_t>(std::min(*request.bytes_per_s, kBytesPerSMax));
  } else if (ended_at && overlaps && request.now - *ended_at < kMemory) {
    const double before = last_bytes_per_s > 0 ? last_bytes_per_s : link_bytes_per_s;
    const double least =
        std::max(kLinkShareMin * link_bytes_per_s, kLiveMultipleMin * live_bytes_per_s);
    last_bytes_per_s = static_cast<uint64_t>(std::min(before, std::max(before / kSlowDown, least)));
  } else if (ended_at) {
    last_bytes_per_s = 0;
  }
  last = request.range;
  ended_at.reset();
}

void ResendLimit::end(Duration now) { ended_at = ended_at.value_or(now); }

std::optional<double> ResendLimit::bytes_per_s() const {
  if (ended_at || last_bytes_per_s == 0) return std::nullopt;
  return last_bytes_per_s;
}

double ResendRoom::least_bytes_per_s(double live_bytes_per_s) {
  return kRoomyLiveMultiple * live_bytes_per_s;
}

void ResendRoom::follow(std::optional<double> limit_bytes_per_s, double live_bytes_per_s,
                        Duration now) {
  const Duration elapsed = now - std::exchange(followed_at_, now);
  if (const std::optional<double> rate = held_to(limit_bytes_per_s)) {
    const double lacking_bytes_per_s = least_bytes_per_s(live_bytes_per_s) - *rate;
    shortfall_bytes_ = std::max(shortfall_bytes_ + lacking_bytes_per_s * to_seconds(elapsed), 0.0);
  } else {
    shortfall_bytes_ = 0;
  }
  short_for_ = shortfall_bytes_ > 0 ? short_for_ + elapsed : 0s;
  raised_bytes_per_s_ = short_for_ >= kShortForMax ? kRaisedLiveMultiple * live_bytes_per_s : 0;
}

std::optional<double> ResendRoom::held_to(std::optional<double> limit_bytes_per_s) const {
  if (!limit_bytes_per_s) return std::nullopt;
  return std::max(*limit_bytes_per_s, raised_bytes_per_s_);
}

}  // namespace weir

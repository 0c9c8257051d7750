#include "link/outbox/resend_limit.h"

#include <algorithm>

namespace weir {
namespace {

constexpr Duration kMemory = 24h;
constexpr double kSlowDown = 4;
constexpr double kLinkShareMin = 1.0 / 64;
// Live spans and their repeats go first, and must leave the resend some room.
constexpr double kLiveMultipleMin = 6;

}  // namespace

void ResendLimit::begin(const Request& request, double live_bytes_per_s) {
  const bool overlaps = request.range.after < last_.last && last_.after < request.range.last;
  if (request.bytes_per_s) {
    limit_ = request.bytes_per_s;
  } else if (ended_at_ && overlaps && request.now - *ended_at_ < kMemory) {
    const double before = limit_.value_or(link_bytes_per_s_);
    const double least =
        std::max(kLinkShareMin * link_bytes_per_s_, kLiveMultipleMin * live_bytes_per_s);
    limit_ = std::min(before, std::max(before / kSlowDown, least));
  } else if (ended_at_) {
    limit_.reset();
  }
  last_ = request.range;
  ended_at_.reset();
}

void ResendLimit::end(Duration now) { ended_at_ = ended_at_.value_or(now); }

}  // namespace weir

#include "link/outbox/resend_limit.h"

#include <algorithm>

namespace weir {
namespace {

constexpr Duration kMemory = 24h;
constexpr double kBytesPerSMax = 1e15;
constexpr double kSlowDown = 4;
constexpr double kLinkShareMin = 1.0 / 64;
// Live spans and their repeats go first, and must leave the resend some room.
constexpr double kLiveMultipleMin = 6;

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

}  // namespace weir

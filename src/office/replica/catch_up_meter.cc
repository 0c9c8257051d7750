#include "office/replica/catch_up_meter.h"

#include <algorithm>

namespace weir::office {
namespace {

constexpr Duration kRateWindow = 30s;
// A queue of less than this is only the last file, or a poller's batch, on its way.
constexpr Duration kLastingQueue = 2s;

Duration bounded(double seconds) { return from_seconds(std::min(seconds, 1e9)); }

}  // namespace

void CatchUpMeter::observe(const Reading& reading) {
  if (readings_.empty()) first_ = reading;
  missing_max_ = std::max(missing_max_, reading.missing);
  readings_.push_back(reading);
  while (readings_.front().now < reading.now - kRateWindow) readings_.pop_front();
}

CatchUp CatchUpMeter::estimate(std::optional<Duration> link_time) {
  CatchUp result{.missing = readings_.back().missing};
  if (link_time && *link_time > elapsed()) result.left = *link_time - elapsed();
  const std::optional<Duration> office = office_time_left(link_time.value_or(0s));
  if (office && *office > result.left.value_or(0s) + kLastingQueue) {
    result.left = office;
    result.office_is_slower = true;
  }
  if (!result.left) result.left = extrapolated();

  if (result.left && *result.left > 0s) {
    result.progress = to_seconds(elapsed()) / to_seconds(elapsed() + *result.left);
  } else if (missing_max_ > 0s) {
    result.progress = 1 - to_seconds(result.missing) / to_seconds(missing_max_);
  }
  return result;
}

std::optional<Duration> CatchUpMeter::office_time_left(Duration link_time) {
  const Reading& newest = readings_.back();
  const auto taken = static_cast<double>(newest.taken_bytes - first_.taken_bytes);
  const auto queued = static_cast<double>(newest.queued_bytes);
  // What comes after the link's time repeats what is queued already.
  if (elapsed() > 0s && elapsed() <= link_time) {
    const auto at_first = static_cast<double>(first_.queued_bytes);
    needed_bytes_ =
        at_first + (taken + queued - at_first) * to_seconds(link_time) / to_seconds(elapsed());
  }
  if (newest.queued_bytes == 0) return std::nullopt;
  // Until packets queued, the rate was the link's.
  const Reading& oldest =
      *std::ranges::find_if(readings_, [](const Reading& one) { return one.queued_bytes > 0; });
  if (newest.taken_bytes <= oldest.taken_bytes) return std::nullopt;
  const double bytes_per_s = static_cast<double>(newest.taken_bytes - oldest.taken_bytes) /
                             to_seconds(newest.now - oldest.now);
  return bounded((needed_bytes_ > taken ? needed_bytes_ - taken : queued) / bytes_per_s);
}

std::optional<Duration> CatchUpMeter::extrapolated() const {
  const Reading& newest = readings_.back();
  // From when it began to fall, not from the start of the wait before that.
  const Duration most = std::ranges::max(readings_, {}, &Reading::missing).missing;
  const auto near_most = [&](const Reading& reading) {
    return reading.missing >= most - most / 200;
  };
  const Reading& peak = *std::find_if(readings_.rbegin(), readings_.rend(), near_most);
  const Duration gained = peak.missing - newest.missing;
  if (gained <= 0s) return std::nullopt;
  return bounded(to_seconds(newest.now - peak.now) * to_seconds(newest.missing) /
                 to_seconds(gained));
}

}  // namespace weir::office

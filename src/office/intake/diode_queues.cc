#include "office/intake/diode_queues.h"

#include <algorithm>
#include <cmath>
#include <ranges>

namespace weir::office {
namespace {

// A file may also be late from the plant or inside the diode, which no peer's restraint would mend.
// It waits for this node only if uploads follow each other with hardly a pause.
constexpr Duration kBusyWindow = 1s;
constexpr Duration kBusyMin = 700ms;
// Uploads run side by side, so the wait is the least of a few.
constexpr size_t kUploadsCompared = 3;
// The two clocks may drift apart by this part of the time.
constexpr int kDriftDivisor = 1000;

// Two ticks of a plant, within which files leave unevenly anyway.
constexpr Duration kHarmlessWait = 150ms;
// A steeper fall would swing, since peers take about a quarter of a second to obey.
constexpr Duration kHalvesEvery = 100ms;
constexpr double kRoomMax = 256e6;
// Replicas must move on even where the diodes alone are too much.
constexpr double kRoomMin = 4e6;
constexpr Duration kShortFor = 5s;

// From here on the peers are at kRoomMin.
constexpr Duration kLongWait = 750ms;
constexpr Duration kTrialLength = 2s;
// More than the waver of a full buffer's wait.
constexpr Duration kGainMin = 100ms;
constexpr Duration kIgnoredMin = 5s;
constexpr Duration kIgnoredMax = 5min;

std::optional<double> room_at(Duration wait) {
  if (wait <= kHarmlessWait) return std::nullopt;
  const double halvings = to_seconds(wait - kHarmlessWait) / to_seconds(kHalvesEvery);
  return std::max(kRoomMax * std::exp2(-halvings), kRoomMin);
}

}  // namespace

void DiodeQueues::note(const std::string& source, const Manifest& manifest, Duration upload_took,
                       Duration now) {
  if (manifest.standing != Standing::leading) return;
  const Duration delay = now - upload_took - manifest.log_time;
  Diode& diode = diodes_[source];
  if (diode.recent.empty() || diode.session != manifest.session) {
    diode = {manifest.session, delay};
  } else {
    const Duration drift = (now - diode.recent.back().ended_at) / kDriftDivisor;
    diode.least_delay = std::min(delay, diode.least_delay + drift);
  }
  diode.recent.push_back({now, upload_took, delay - diode.least_delay});
  while (now - diode.recent.front().ended_at > kBusyWindow) diode.recent.pop_front();
}

Duration DiodeQueues::Diode::wait(Duration now) const {
  Duration busy{};
  Duration least = Duration::max();
  size_t compared = 0;
  for (const Upload& upload : recent | std::views::reverse) {
    if (now - upload.ended_at > kBusyWindow) break;
    busy += upload.took;
    if (++compared <= kUploadsCompared) least = std::min(least, upload.waited);
  }
  return busy >= kBusyMin ? least : Duration{};
}

bool DiodeQueues::Diode::is_helped(Duration wait, Duration now) {
  if (wait <= kHarmlessWait && now > ignored_until + ignored_for) ignored_for = {};
  if (now < ignored_until) return false;
  if (wait < kLongWait) {
    trial.reset();
  } else if (!trial || wait < trial->second - kGainMin) {
    trial = {now, wait};
  } else if (now - trial->first >= kTrialLength) {
    trial.reset();
    ignored_for = std::clamp(2 * ignored_for, kIgnoredMin, kIgnoredMax);
    ignored_until = now + ignored_for;
    return false;
  }
  return true;
}

void DiodeQueues::tick(Duration now) {
  wait_ = {};
  Duration helped{};
  for (auto& [source, diode] : diodes_) {
    const Duration wait = diode.wait(now);
    wait_ = std::max(wait_, wait);
    if (diode.is_helped(wait, now)) helped = std::max(helped, wait);
  }
  room_.now = room_at(helped);
  if (room_.now) short_until_ = now + kShortFor;
  room_.was_short = now < short_until_;
}

}  // namespace weir::office

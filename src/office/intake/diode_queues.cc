#include "office/intake/diode_queues.h"

#include <algorithm>
#include <cmath>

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

Duration DiodeQueues::wait(Duration now) const {
  Duration longest{};
  for (const auto& [source, diode] : diodes_) {
    Duration busy{};
    Duration least = Duration::max();
    size_t compared = 0;
    for (auto upload = diode.recent.rbegin(); upload != diode.recent.rend(); ++upload) {
      if (now - upload->ended_at > kBusyWindow) break;
      busy += upload->took;
      if (++compared <= kUploadsCompared) least = std::min(least, upload->waited);
    }
    if (busy >= kBusyMin) longest = std::max(longest, least);
  }
  return longest;
}

std::optional<double> DiodeQueues::room_for_a_peer(Duration now) const {
  const Duration excess = wait(now) - kHarmlessWait;
  if (excess <= 0s) return std::nullopt;
  return std::max(kRoomMax * std::exp2(-to_seconds(excess) / to_seconds(kHalvesEvery)), kRoomMin);
}

}  // namespace weir::office

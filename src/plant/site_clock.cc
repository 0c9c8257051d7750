#include "plant/site_clock.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "base/log.h"
#include "base/wall.h"
#include "base/wire.h"

namespace weir {
namespace {

constexpr std::string_view kChannel = "clock";
constexpr Duration kTellEvery = 250ms;
// A peer's reading is old by its time on the way. So a node keeps to its own clock within this.
constexpr Duration kTolerance = 1s;
// A message that was held up, as while this node was paused, looks like a clock that stepped back.
// The next ones tell the two apart.
constexpr Duration kStepBackAfter = 2s;

bool agree(int64_t one_ns, int64_t other_ns) {
  return add_saturating(std::min(one_ns, other_ns), kTolerance.count()) >=
         std::max(one_ns, other_ns);
}

}  // namespace

int64_t SiteClock::PeerClock::at(Duration now) const {
  return add_saturating(wall_ns, (now - read_at).count());
}

SiteClock::SiteClock(Environment environment, std::vector<NodeName> nodes)
    : own_(environment.runtime), transport_(environment.transport), peers_(std::move(nodes)) {
  std::erase(peers_, transport_.self());
  transport_.listen(kChannel,
                    lifetime_.guard([this](const NodeName& from, const std::string& text) {
                      const Result<int64_t> wall_ns = wire::decode<int64_t>(text);
                      if (wall_ns.ok() && std::ranges::count(peers_, from) > 0)
                        hear(from, *wall_ns);
                    }));
}

int64_t SiteClock::wall_ns() const {
  const std::lock_guard lock(mutex_);
  const Duration now = own_.now();
  const int64_t own_ns = own_.wall_ns();
  absl::InlinedVector<int64_t, 3> all{own_ns};
  for (const auto& [peer, clock] : clocks_) all.push_back(clock.at(now));
  std::ranges::sort(all);
  const int64_t median_ns = all[all.size() / 2];
  return agree(own_ns, median_ns) ? own_ns : median_ns;
}

int64_t SiteClock::stamp_ns() const {
  std::unique_lock lock(mutex_);
  const bool has_median = clocks_.size() == peers_.size();
  lock.unlock();
  return has_median ? wall_ns() : own_.wall_ns();
}

void SiteClock::tell_peers() {
  const int64_t own_ns = own_.wall_ns();
  for (const NodeName& peer : peers_) transport_.send(peer, kChannel, wire::encode(own_ns));
  const bool is_outvoted = !agree(own_ns, wall_ns());
  if (!std::exchange(is_outvoted_, is_outvoted) && is_outvoted) {
    log::warning("this machine's clock says {}, so the node goes by its peers', which say {}",
                 format_wall(own_ns), format_wall(wall_ns()));
  }
  own_.after(kTellEvery, lifetime_.guard([this] { tell_peers(); }));
}

void SiteClock::hear(const NodeName& peer, int64_t wall_ns) {
  const std::lock_guard lock(mutex_);
  const Duration now = own_.now();
  const PeerClock heard{wall_ns, now};
  PeerClock& clock = clocks_.try_emplace(peer, heard).first->second;
  if (add_saturating(wall_ns, kTolerance.count() / 4) < clock.at(now)) {
    if (!clock.behind_since) clock.behind_since = now;
    if (now - *clock.behind_since < kStepBackAfter) return;
  }
  clock = heard;
}

}  // namespace weir

#include "node/peer_clocks.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "base/wall.h"

namespace weir {
namespace {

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

int64_t PeerClocks::Clock::at(Duration now) const {
  return add_saturating(wall_ns, (now - read_at).count());
}

void PeerClocks::hear(const NodeName& peer, int64_t wall_ns, Duration now) {
  const Clock heard{wall_ns, now};
  Clock& clock = clocks_.try_emplace(peer, heard).first->second;
  if (add_saturating(wall_ns, kTolerance.count() / 4) < clock.at(now)) {
    if (!clock.behind_since) clock.behind_since = now;
    if (now - *clock.behind_since < kStepBackAfter) return;
  }
  clock = heard;
}

void PeerClocks::forget_all_but(const std::vector<NodeName>& peers) {
  std::erase_if(clocks_,
                [&](const auto& clock) { return std::ranges::count(peers, clock.first) == 0; });
}

int64_t PeerClocks::median_ns(int64_t own_ns, Duration now, OfTwo of_two) const {
  absl::InlinedVector<int64_t, 3> all{own_ns};
  for (const auto& [peer, clock] : clocks_) all.push_back(clock.at(now));
  std::ranges::sort(all);
  const int64_t median_ns = all[(all.size() - (of_two == OfTwo::earlier ? 1 : 0)) / 2];
  return agree(own_ns, median_ns) ? own_ns : median_ns;
}

}  // namespace weir

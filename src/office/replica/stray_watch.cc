#include "office/replica/stray_watch.h"

#include <algorithm>

namespace weir::office {
namespace {

// Time for a ruling to arrive, and for the peers to compare their earlier eras.
constexpr Duration kForGoodAfter = 3s;

}  // namespace

void StrayWatch::tick(Duration now) {
  astray_since_ = is_astray() ? astray_since_.value_or(now) : std::optional<Duration>();
}

// Whether that peer has the history that is shown, at least up to there.
bool StrayWatch::shows_beyond(const NodeName& peer, Position position) const {
  const ReplicaReport* report = peers_.report_of(peer);
  return peers_.is_open(peer) && report->placement_version == peers_.placement.version &&
         report->shown >= position;
}

std::set<NodeName> StrayWatch::dissenters() const {
  std::set<NodeName> found;
  for (const NodeName& peer : peers_.replicas()) {
    const ReplicaReport* report = peers_.report_of(peer);
    if (report == nullptr || report->state == ReplicaState::failed) continue;
    const bool ends_otherwise = report->holdings.breaks == store_.breaks().size() &&
                                report->position == store_.position() &&
                                report->hash != store_.hash_at_position();
    if (ends_otherwise || repair_.contradicting().contains(peer) ||
        (copy_.stand() == BoardCopy::Stand::astray && peers_.is_open(peer))) {
      found.insert(peer);
    }
  }
  return found;
}

bool StrayWatch::is_astray() const {
  const BoardCopy::Stand stand = copy_.stand();
  if (stand != BoardCopy::Stand::behind) return stand == BoardCopy::Stand::astray;
  return std::ranges::any_of(repair_.contradicting(), [this](const NodeName& peer) {
    return shows_beyond(peer, store_.position());
  });
}

bool StrayWatch::is_astray_for_good(Duration now) const {
  return astray_since_ && now - *astray_since_ >= kForGoodAfter &&
         std::ranges::any_of(peers_.replicas(), [this](const NodeName& peer) {
           return shows_beyond(peer, std::min(copy_.chain().point.position, store_.position()));
         });
}

}  // namespace weir::office

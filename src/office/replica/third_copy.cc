#include "office/replica/third_copy.h"

namespace weir::office {
namespace {

// A smaller hole is no burden, and is mended at once.
constexpr Duration kFarBehind = 1min;
constexpr Duration kSilenceMax = 1s;
// A chain that never stops catching up must not keep others at two copies.
constexpr int kCatchUpsWaitedMax = 3;

}  // namespace

void ThirdCopy::tick(Duration now, const ChainReport& own, bool is_passed_over, bool node_is_busy) {
  size_t current_peers = 0;
  bool a_peer_catches_up = false;
  exists_ = false;
  for (const NodeName& peer : peers_.replicas()) {
    const ReplicaReport* report = peers_.report_of(peer);
    if (report == nullptr) continue;
    const bool sound =
        report->state == ReplicaState::open && peers_.of(peer).silent_for < kSilenceMax;
    current_peers += sound && report->chain.state == ChainState::live ? 1 : 0;
    a_peer_catches_up |= report->is_catching_up;
    exists_ |= report->copies_later;
  }
  const bool left_behind = (is_passed_over || current_peers >= peers_.placement.majority()) &&
                           own.catch_up && own.catch_up->missing >= kFarBehind;
  since_ = left_behind ? since_.value_or(now) : std::optional<Duration>();
  exists_ |= is_this();
  gives_way_ = since_ && own.budget &&
               (now - *since_) / kCatchUpsWaitedMax < own.budget->catch_up &&
               (node_is_busy || a_peer_catches_up);
}

}  // namespace weir::office

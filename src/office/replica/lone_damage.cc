#include "office/replica/lone_damage.h"

#include <algorithm>

#include "base/log.h"

namespace weir::office {
namespace {

// Time for a repair to be tried with each peer.
constexpr Duration kGiveUpAfter = 10s;

}  // namespace

// Where all peers stand on a stopped chain, if a damaged file keeps them from coming this far.
// Or where an earlier lineage was ended, if one reaches beyond that.
std::optional<EraPosition> LoneDamage::begins_after(bool forked) const {
  if (std::optional<EraPosition> end = store_.damage_past_an_end()) return end;
  const std::vector<Range> damage = store_.proved_damage();
  if (damage.empty() || peers_.replicas().empty()) return std::nullopt;
  const Holdings own = store_.holdings();
  bool stopped = forked;
  Position furthest;
  for (const NodeName& peer : peers_.replicas()) {
    const ReplicaReport* report = peers_.report_of(peer);
    if (report == nullptr || report->state == ReplicaState::failed ||
        report->holdings.era != own.era) {
      return std::nullopt;
    }
    stopped |= report->chain.state == ChainState::halted;
    furthest = std::max(furthest, report->holdings.applied);
  }
  const auto blocks = [&](Range range) { return range.after <= furthest && furthest < range.last; };
  if (!stopped || std::ranges::none_of(damage, blocks)) return std::nullopt;
  return EraPosition{own.era, furthest};
}

void LoneDamage::tick(Duration now, bool forked) {
  const std::optional<EraPosition> after = begins_after(forked);
  since_ = after ? since_.value_or(now) : std::optional<Duration>();
  if (!after || now - *since_ < kGiveUpAfter) return;
  since_.reset();
  log::warning("no sound copy of {} goes beyond position {}", store_.source(), after->position);
  store_.give_up_damage(*after, [this](const Status& removed) { given_up_ = removed.ok(); });
}

}  // namespace weir::office

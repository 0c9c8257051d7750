#include "office/lag/complete_through.h"

#include <algorithm>

#include "base/wall.h"

namespace weir::office {
namespace {

// Files overtake each other on their way to the replicas by less than this.
constexpr Duration kDisorderMax = 10s;

}  // namespace

CompleteThrough::CompleteThrough(const std::optional<Anchor>& anchor, Saved saved)
    : rulings_heeded_(saved.rulings), last_file_(saved.last_file) {
  if (anchor && !last_file_) last_file_ = {anchor->sent.monotonic, anchor->arrived.wall_ns};
  if (saved.through_ns) ahead_ = {saved.position, *saved.through_ns};
}

// An absent time is less than any other, so an unknown beginning leaves none.
void CompleteThrough::follow(std::vector<Ruling> rulings) {
  rulings_ = std::move(rulings);
  // A restore can leave out the last breaks.
  if (rulings_heeded_ > rulings_.size()) ahead_.reset();
  for (; rulings_heeded_ < rulings_.size(); ++rulings_heeded_) {
    const Ruling& ruling = rulings_[rulings_heeded_];
    through_ns_ =
        position_ > ruling.ended_at ? std::nullopt : std::min(through_ns_, ruling.began_ns);
    if (ahead_ && (ahead_->first > ruling.ended_at || !ruling.began_ns)) ahead_.reset();
    if (ahead_ && ruling.began_ns) ahead_->second = std::min(ahead_->second, *ruling.began_ns);
    last_file_ = ruling.heard;
  }
  rulings_heeded_ = rulings_.size();
}

void CompleteThrough::stand_at(Position position) {
  if (std::exchange(position_, position) > position) through_ns_.reset();
  if (!ahead_ || position < ahead_->first) return;
  vouch(ahead_->second);
  ahead_.reset();
}

void CompleteThrough::heard(Instant sent, int64_t arrived_wall_ns) {
  last_file_ = {sent.monotonic, arrived_wall_ns};
  // If both sides now say that the time is yet to come, both were fast when it was reached.
  const int64_t now_ns = std::max(sent.wall_ns, arrived_wall_ns);
  if (through_ns_ > add_saturating(now_ns, kDisorderMax.count())) through_ns_.reset();
}

void CompleteThrough::reach(Instant moment, Duration margin, int64_t wall_now_ns) {
  if (!last_file_) return;
  const Duration later = moment.monotonic - last_file_->monotonic;
  const int64_t wall_ns =
      std::min({moment.wall_ns, wall_now_ns, add_saturating(last_file_->wall_ns, later.count())});
  vouch(add_saturating(wall_ns, -margin.count()));
}

std::optional<int64_t> CompleteThrough::unchecked_ns(uint64_t era, int64_t boundary_wall_ns,
                                                     int64_t wall_now_ns) const {
  std::optional<int64_t> through_ns =
      std::min({boundary_wall_ns, wall_now_ns, ahead_ ? ahead_->second : INT64_MAX});
  for (const Ruling& ruling : rulings_) {
    if (ruling.era >= era) through_ns = std::min(through_ns, ruling.began_ns);
  }
  return through_ns;
}

CompleteThrough::Saved CompleteThrough::saved() const {
  if (ahead_ && !through_ns_) return {rulings_heeded_, ahead_->first, ahead_->second, last_file_};
  return {rulings_heeded_, position_, through_ns_, last_file_};
}

}  // namespace weir::office

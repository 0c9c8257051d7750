#include "office/lag/complete_through.h"

#include <algorithm>

#include "base/wall.h"

namespace weir::office {
namespace {

// The latest wall time that this file allows for a moment of the plant's.
int64_t allowed_by(const Instant& file, const Instant& moment) {
  return add_saturating(file.wall_ns, (moment.monotonic - file.monotonic).count());
}

// If both sides now say so of a time, both were fast when it was reached.
bool is_yet_to_come(std::optional<int64_t> ns, int64_t now_ns) {
  return ns > add_saturating(now_ns, CompleteThrough::kDisorderMax.count());
}

}  // namespace

CompleteThrough::CompleteThrough(const std::optional<Anchor>& anchor, Saved saved)
    : rulings_heeded_(saved.rulings),
      last_file_(saved.last_file),
      least_heard_ns_(saved.least_heard_ns) {
  if (anchor && !last_file_) {
    const Duration on_its_way = anchor->transit + anchor->delay;
    last_file_ = {anchor->sent.monotonic,
                  add_saturating(anchor->arrived.wall_ns, -on_its_way.count())};
  }
  saved_files_.fill(last_file_);
  if (saved.through_ns) ahead_ = {saved.position, *saved.through_ns};
}

// An absent time is less than any other, and so leaves none.
void CompleteThrough::lower_to(std::optional<int64_t> ns) {
  for (std::optional<int64_t>* one : {&through_ns_, &unsaved_ns_, &saving_ns_})
    *one = std::min(*one, ns);
}

void CompleteThrough::follow(std::vector<Ruling> rulings) {
  rulings_ = std::move(rulings);
  // A restore can leave out the last breaks.
  if (rulings_heeded_ > rulings_.size()) ahead_.reset();
  for (; rulings_heeded_ < rulings_.size(); ++rulings_heeded_) {
    const Ruling& ruling = rulings_[rulings_heeded_];
    lower_to(position_ > ruling.ended_at ? std::nullopt : ruling.began_ns);
    if (ahead_ && (ahead_->first > ruling.ended_at || !ruling.began_ns)) ahead_.reset();
    if (ahead_ && ruling.began_ns) ahead_->second = std::min(ahead_->second, *ruling.began_ns);
    least_heard_ns_.reset();
    last_file_ = ruling.heard;
    saved_files_.fill(last_file_);
  }
  rulings_heeded_ = rulings_.size();
}

void CompleteThrough::stand_at(Position position) {
  if (std::exchange(position_, position) > position) lower_to(std::nullopt);
  if (!ahead_ || position < ahead_->first) return;
  vouch(ahead_->second);
  ahead_.reset();
}

void CompleteThrough::heard(Instant sent, int64_t arrived_wall_ns, Duration on_its_way) {
  last_file_ = {sent.monotonic, add_saturating(arrived_wall_ns, -on_its_way.count())};
  const int64_t now_ns = std::max(sent.wall_ns, arrived_wall_ns);
  if (!rulings_.empty()) least_heard_ns_ = std::min(least_heard_ns_.value_or(now_ns), now_ns);
  if (is_yet_to_come(std::max(through_ns_, unsaved_ns_), now_ns)) lower_to(std::nullopt);
}

void CompleteThrough::reach(Instant boundary, int64_t wall_now_ns) {
  if (!last_file_) return;
  reach_heartbeat(boundary, 0s, wall_now_ns);
  int64_t ns = std::min({boundary.wall_ns, wall_now_ns, allowed_by(*last_file_, boundary)});
  for (const std::optional<Instant>& file : saved_files_) {
    if (file) ns = std::min(ns, allowed_by(*file, boundary));
  }
  vouch(ns);
}

void CompleteThrough::reach_heartbeat(Instant moment, Duration margin, int64_t wall_now_ns) {
  if (!last_file_) return;
  const int64_t ns = std::min({moment.wall_ns, wall_now_ns, allowed_by(*last_file_, moment)});
  unsaved_ns_ = std::max(unsaved_ns_, std::optional(add_saturating(ns, -margin.count())));
}

CompleteThrough::Unchecked CompleteThrough::unchecked(uint64_t era, int64_t boundary_wall_ns,
                                                      int64_t wall_now_ns, int64_t now_ns) const {
  std::optional<int64_t> through_ns =
      std::min(boundary_wall_ns, ahead_ ? ahead_->second : INT64_MAX);
  for (const Ruling& ruling : rulings_) {
    if (ruling.era >= era) through_ns = std::min(through_ns, ruling.began_ns);
  }
  if (!through_ns) return {};
  // Cut off at the present, such a time would follow the clock though nothing arrives.
  if (is_yet_to_come(through_ns, wall_now_ns) || came_from_fast_clocks(through_ns, now_ns)) {
    return {set_right_ns(*through_ns), through_ns};
  }
  return {std::min(*through_ns, wall_now_ns)};
}

// A little before it really was, if later files show by how much the last ruling's clocks were
// fast.
std::optional<int64_t> CompleteThrough::set_right_ns(int64_t fast_ns) const {
  const int64_t ruled_ns = last_ruled_ns();
  if (rulings_.empty() || !is_yet_to_come(rulings_.back().heard.wall_ns, ruled_ns) ||
      fast_ns > rulings_.back().heard.wall_ns) {
    return std::nullopt;
  }
  const int64_t before_ruling_ns = rulings_.back().heard.wall_ns - fast_ns;
  return add_saturating(ruled_ns, -add_saturating(before_ruling_ns, kDisorderMax.count()));
}

// Later files say when the last ruling really was, should all clocks have been fast then.
int64_t CompleteThrough::last_ruled_ns() const {
  if (rulings_.empty() || !last_file_ || last_file_->monotonic <= rulings_.back().heard.monotonic)
    return INT64_MAX;
  return allowed_by(*last_file_, rulings_.back().heard);
}

// Right clocks come to such a time in the end, and it then takes two signs. The first also follows
// from clocks that were slow for a while, and the second from a file that was long on its way.
bool CompleteThrough::came_from_fast_clocks(std::optional<int64_t> given_ns, int64_t now_ns) const {
  return is_yet_to_come(given_ns, now_ns) ||
         (is_yet_to_come(given_ns, least_heard_ns_.value_or(now_ns)) && given_ns > last_ruled_ns());
}

std::optional<int64_t> CompleteThrough::inherited_ns(uint64_t era, int64_t now_ns) const {
  std::optional<int64_t> through_ns;
  for (const Ruling& ruling : rulings_) {
    if (ruling.era < era && ruling.given_ns <= last_ruled_ns() &&
        !is_yet_to_come(ruling.given_ns, now_ns)) {
      through_ns = std::max(through_ns, ruling.given_ns);
    }
    through_ns = std::min(through_ns, ruling.began_ns);
  }
  return through_ns;
}

std::optional<int64_t> CompleteThrough::taken_back_ns(int64_t now_ns) const {
  std::optional<int64_t> latest;
  for (const Ruling& ruling : rulings_) {
    if (position_ >= ruling.ended_at && ruling.began_ns < ruling.given_ns &&
        !came_from_fast_clocks(ruling.given_ns, now_ns)) {
      latest = std::max(latest, ruling.given_ns);
    }
  }
  return latest;
}

CompleteThrough::Saved CompleteThrough::saved() const {
  if (ahead_ && !through_ns_) {
    return {rulings_heeded_, ahead_->first, ahead_->second, last_file_, least_heard_ns_};
  }
  return {rulings_heeded_, position_, std::max(through_ns_, unsaved_ns_), last_file_,
          least_heard_ns_};
}

CompleteThrough::Saved CompleteThrough::begin_saving() {
  saving_ns_ = ahead_ && !through_ns_ ? std::nullopt : unsaved_ns_;
  saved_files_[1] = last_file_;
  return saved();
}

void CompleteThrough::end_saving(bool succeeded) {
  if (!succeeded) return;
  vouch(saving_ns_);
  saved_files_[0] = saved_files_[1];
}

}  // namespace weir::office

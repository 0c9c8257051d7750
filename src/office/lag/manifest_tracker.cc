#include "office/lag/manifest_tracker.h"

#include <algorithm>

#include "base/wall.h"

namespace weir::office {
namespace {

constexpr size_t kSessionsKept = 32;
constexpr size_t kAwaitedMax = 256;
// After this long without a file from the sender, another node's word counts.
constexpr Duration kSenderQuiet = 3s;
// A heartbeat may leave with a tick still open, or from a leader that is being deposed.
constexpr Duration kHeartbeatMargin = 1s;
// A plant reads its log time and its wall time one after the other.
constexpr Duration kReadingsApartMax = 2ms;

Duration stamp_lead_of(const PlantHealth& health) {
  const bool disagree = std::ranges::count(health.alarms, "clocks_disagree", &Alarm::code) > 0;
  return health.stamp_lead.value_or(disagree ? PlantHealth::kUnknownLead : 0ns);
}

}  // namespace

ManifestTracker::ManifestTracker(Duration transit, ManifestMemory memory,
                                 const CompleteThrough::Saved& saved)
    : transit_(transit),
      estimator_(transit, memory.lag),
      sessions_(std::move(memory.sessions)),
      through_(memory.lag.anchor, saved) {}

// Another history's log time is its own, so of the clocks only their offset is kept.
void ManifestTracker::start_over(bool keep_sessions) {
  ManifestMemory kept{{estimator_.memory().clock_offset}};
  if (keep_sessions) kept.sessions = sessions_;
  CompleteThrough through = std::move(through_);
  *this = ManifestTracker(transit_, std::move(kept));
  through_ = std::move(through);
  follows_ruling_ = !keep_sessions;
}

std::optional<int64_t> ManifestTracker::plant_wall_ns() const {
  return complete_ ? through_.backed_ns(complete_->plant.wall_ns) : std::nullopt;
}

ManifestTracker::Novelty ManifestTracker::note(const Manifest& manifest) {
  const auto mark = std::ranges::find_if(sessions_, [&](const SessionMark& one) {
    return one.session == manifest.session && one.link == manifest.link;
  });
  if (mark == sessions_.end()) {
    const bool is_new = std::ranges::count(sessions_, manifest.session, &SessionMark::session) == 0;
    if (sessions_.size() >= kSessionsKept) sessions_.erase(sessions_.begin());
    sessions_.push_back({manifest.session, manifest.counter, manifest.link});
    return is_new ? Novelty::new_session : Novelty::known_session;
  }
  if (manifest.counter <= mark->counter) return Novelty::replay;
  mark->counter = manifest.counter;
  std::rotate(mark, mark + 1, sessions_.end());
  return Novelty::known_session;
}

// A deposed sender may go on for a while beside its successor, but its head stands still.
bool ManifestTracker::takes_over(const Manifest& manifest, Novelty novelty, Duration now) const {
  if (!newest_ || !heard_at_) return true;
  if (manifest.session == newest_->session) {
    // Of two diodes, the first to bring a moment counts. It stands still while a leader cannot
    // commit.
    return manifest.link == newest_->link || manifest.log_time > newest_->log_time ||
           (manifest.log_time == newest_->log_time && now - *heard_at_ >= kSenderQuiet);
  }
  if (manifest.head.position != newest_->head.position) {
    return manifest.head.position > newest_->head.position;
  }
  return novelty == Novelty::new_session || now - *heard_at_ >= kSenderQuiet;
}

void ManifestTracker::heard(const Manifest& manifest, uint64_t file_bytes, Instant arrived,
                            const Boundary& applied, const Passage& passage) {
  const Duration now = arrived.monotonic;
  const Novelty novelty = note(manifest);
  const bool news = novelty != Novelty::replay && takes_over(manifest, novelty, now) &&
                    (newest_ || manifest.head.position >= applied.position);
  if (news) take_news(manifest, arrived, applied);
  if (!newest_ || !heard_at_ || manifest.session != newest_->session) return;
  const Duration behind = (newest_->log_time - manifest.log_time) + (now - *heard_at_);
  diodes_.heard(manifest, file_bytes, now, delay() + behind, passage);
  diodes_.speak_for_all(*newest_);
}

void ManifestTracker::take_news(const Manifest& manifest, Instant arrived,
                                const Boundary& applied) {
  const Duration now = arrived.monotonic;
  if (newest_ && !manifest.epochs.empty() && newest_->epochs != manifest.epochs) {
    end_moments_before(manifest.epochs.back().log_time);
  }
  newest_ = manifest;
  heard_at_ = now;
  is_contradicted_ = false;
  health_ = manifest.health;
  plant_has_quorum_ = true;
  const Instant sent{manifest.log_time, manifest.wall_ns};
  estimator_.heard(manifest.session, sent, arrived, manifest.budget.pick_up);
  if (!manifest.epochs.empty()) estimator_.leads_since(manifest.epochs.back().log_time);
  if (awaited_.size() >= kAwaitedMax) awaited_.pop_back();
  awaited_.push_back(moment_at(manifest.head.position, sent, now));
  awaited_.back().hash = manifest.head.hash;
  const Duration lead = stamp_lead_of(manifest.health);
  awaited_.back().stamp_lead = lead;
  awaited_.back().earlier_lead = std::max(lead, newest_lead_);
  // A leader soon hears a second clock, and its next file then speaks for its earlier stamps too.
  if (lead != PlantHealth::kUnknownLead) newest_lead_ = lead;
  through_.heard(*last_file(arrived), manifest);
  this->applied(applied, arrived.wall_ns);
  if (complete_) estimator_.still_held_at(complete_->plant);
}

std::optional<Instant> ManifestTracker::last_file(Instant now) const {
  if (!newest_ || !heard_at_) return std::nullopt;
  const Duration age =
      now.monotonic - *heard_at_ + transit_ + std::max(estimator_.delay_at_most(), 0ns);
  int64_t left_ns = add_saturating(now.wall_ns, -age.count());
  // That is too late by the diode's least delay, which the plant's clocks know nothing of.
  if (const Duration lead = stamp_lead_of(newest_->health); lead != PlantHealth::kUnknownLead) {
    const Duration excess = std::max(lead, 0ns) - kReadingsApartMax;
    left_ns = std::min(left_ns, add_saturating(newest_->wall_ns, -excess.count()));
  }
  return Instant{newest_->log_time, left_ns};
}

// A new leader's log time goes on from the last entry, which its predecessor's heartbeats may have
// passed. Such a moment would seem to lie after the election, and so after any outage before that.
void ManifestTracker::end_moments_before(Duration elected_at) {
  const auto move_back = [elected_at](Instant& plant) {
    const Duration excess = std::max(plant.monotonic - elected_at + 1ns, 0ns);
    plant = {plant.monotonic - excess, add_saturating(plant.wall_ns, -excess.count())};
  };
  if (complete_) move_back(complete_->plant);
  for (Moment& moment : awaited_) move_back(moment.plant);
}

void ManifestTracker::overheard(const Manifest& manifest, Duration now) {
  if (note(manifest) == Novelty::replay || (heard_at_ && now - *heard_at_ < kSenderQuiet)) return;
  // A file that was delayed. A node that has restarted may be behind in log time, and one with a
  // slow clock in wall time, so it takes both to tell.
  if (newest_ && manifest.log_time < newest_->log_time && manifest.wall_ns < newest_->wall_ns)
    return;
  health_ = manifest.health;
  overheard_at_ = now;
  plant_has_quorum_ = manifest.standing == Standing::leading;
}

ManifestTracker::Moment ManifestTracker::moment_at(Position head, Instant plant,
                                                   Duration now) const {
  const Result<Duration> office_time = estimator_.office_time_of(plant);
  return {head,
          plant,
          office_time.ok() ? std::optional(*office_time) : std::nullopt,
          estimator_.office_wall_ns_of(plant),
          estimator_.basis(),
          now};
}

void ManifestTracker::applied(const Boundary& boundary, int64_t wall_now_ns) {
  const auto covers = [&](const Moment& moment) {
    return moment.head >= boundary.position && moment.stamp_lead != PlantHealth::kUnknownLead;
  };
  if (const auto next = std::ranges::find_if(awaited_, covers); !awaited_.empty()) {
    const bool is_new = !complete_ || boundary.position > complete_->head || through_.lacks_time();
    Duration lead = (next == awaited_.end() ? awaited_.back() : *next).earlier_lead;
    // The last file bounds no time before its sender's election, since log time omits that pause.
    // So what the stamps have gained on log time there may be a fast clock's doing.
    if (newest_ && !newest_->epochs.empty() &&
        boundary.log_time < newest_->epochs.back().log_time) {
      const Instant before =
          complete_ ? complete_->plant : Instant{boundary.log_time, boundary.wall_ns};
      const int64_t backed_ns = through_.backed_ns(before.wall_ns).value_or(before.wall_ns);
      const int64_t sure_ns =
          add_saturating(backed_ns, (boundary.log_time - before.monotonic).count());
      lead = std::max(lead,
                      Duration(add_saturating(boundary.wall_ns, -std::max<int64_t>(sure_ns, 0))));
    }
    if (is_new) through_.set_stamp_lead(lead);
  }
  if (boundary.position > (complete_ ? complete_->head : Position{})) {
    complete_ = moment_at(boundary.position, {boundary.log_time, boundary.wall_ns}, {});
    through_.reach(complete_->plant, wall_now_ns);
  } else if (through_.lacks_time() && boundary.position > Position{}) {
    through_.reach({boundary.log_time, boundary.wall_ns}, wall_now_ns);
  }
  for (; !awaited_.empty() && awaited_.front().head <= boundary.position; awaited_.pop_front()) {
    // Across a gap, a copy of the plant passes for the chain's own. Where a lineage begins, the
    // store has no hash.
    const bool is_same = awaited_.front().hash == boundary.hash || boundary.hash == 0;
    if (awaited_.front().head == boundary.position && is_same && newest_) {
      complete_ = awaited_.front();
      through_.set_stamp_lead(complete_->stamp_lead);
      through_.reach_heartbeat(boundary, complete_->plant, kHeartbeatMargin + newest_->budget.tick,
                               wall_now_ns);
    }
  }
}

std::optional<Duration> ManifestTracker::behind_since() const {
  if (awaited_.empty()) return std::nullopt;
  return awaited_.front().heard_at;
}

std::optional<PlantClock> ManifestTracker::plant_clock(Duration now) const {
  std::optional<PlantClock> clock = estimator_.plant_clock(now);
  if (!clock || !newest_ || !heard_at_) return std::nullopt;
  clock->counter = newest_->counter;
  clock->link = newest_->link;
  clock->silent_for = now - *heard_at_;
  return clock;
}

// A file that waited for this replica in the office crossed no later than the peer's last one did.
void ManifestTracker::suggest_clock(const PlantClock& clock, Duration now) {
  estimator_.suggest_clock(clock, now);
  if (!follows_ruling_) estimator_.borrow_clock(clock, now);
  if (!newest_ || !heard_at_ || clock.session != newest_->session) return;
  const Duration peer_heard_at = now - clock.silent_for;
  if (clock.link == newest_->link && clock.counter >= newest_->counter &&
      peer_heard_at < *heard_at_ - kLagTolerance) {
    heard_at_ = peer_heard_at;
  }
}

// A wall clock that has gained on the lag has stepped, or this machine has been suspended. A peer
// or a file that shows a suspend raises the lag by as much.
LagBasis ManifestTracker::lag_basis(Instant now) const {
  const Result<Duration> known = lag(now.monotonic);
  if (!complete_ || !known.ok()) return estimator_.basis();
  const std::optional<int64_t> then_ns = complete_->office_time
                                             ? complete_->office_wall_ns
                                             : estimator_.office_wall_ns_of(complete_->plant);
  if (then_ns && now.wall_ns > add_saturating(*then_ns, (*known + kLagTolerance).count())) {
    return LagBasis::least_delay;
  }
  return complete_->office_time ? complete_->basis : estimator_.basis();
}

void ManifestTracker::heed_fork(bool is_forked, Instant now) {
  doubts_baseline_ = false;
  if (!is_forked || !complete_) return;
  const Result<Duration> known = lag(now.monotonic);
  doubts_baseline_ = known.ok() && now.wall_ns > add_saturating(complete_->plant.wall_ns,
                                                                (*known + kLagTolerance).count());
}

Result<Duration> ManifestTracker::lag(Duration now) const {
  if (doubts_baseline_)
    return unavailable("it may have been measured on the other history's files");
  if (is_contradicted_) return unavailable("the other replicas have long heard nothing");
  if (!complete_) {
    return unavailable("{}", newest_ ? "none of the history has arrived yet"
                                     : "nothing has been heard from the plant");
  }
  Result<Duration> reckoned =
      lag_of({.log_time = complete_->plant.monotonic, .wall_ns = complete_->plant.wall_ns}, now);
  if (!complete_->office_time) return reckoned;
  // The baseline has fallen since, if this machine was suspended.
  const Duration timed = std::max<Duration>(now - *complete_->office_time, 0s);
  return reckoned.ok() && *reckoned > timed + kLagTolerance ? *reckoned : timed;
}

Result<Duration> ManifestTracker::lag_of(const Boundary& last, Duration now) const {
  WEIR_ASSIGN(const Duration office_time, estimator_.office_time_of({last.log_time, last.wall_ns}));
  return std::max<Duration>(now - office_time, 0s);
}

}  // namespace weir::office

#include "office/lag/complete_through.h"

#include <algorithm>

#include "base/wall.h"

namespace weir::office {
namespace {

// A replica saves its anchor every 5 s.
constexpr Duration kAnchorAgeMax = 6s;

// The latest wall time that this file allows for a moment of the plant's.
int64_t allowed_by(const Instant& file, const Instant& moment) {
  return add_saturating(file.wall_ns, (moment.monotonic - file.monotonic).count());
}

bool is_well_after(std::optional<int64_t> ns, int64_t other_ns) {
  return ns > add_saturating(other_ns, CompleteThrough::kDisorderMax.count());
}

}  // namespace

CompleteThrough::CompleteThrough(const std::optional<Anchor>& anchor, const Saved& saved)
    : rulings_heeded_(saved.rulings),
      accepted_{saved.acceptances},
      doubt_(saved.doubt),
      quiet_(saved.quiet),
      stamp_lead_(saved.stamp_lead),
      reckoning_(saved.reckoning),
      peer_may_have_time_(saved.reckoning.began_empty) {
  reckoning_.began_empty |= !anchor && !saved.last_file;
  go_by(saved.last_file);
  if (saved.through_ns) ahead_ = {saved.position, *saved.through_ns};
  if (!reckoning_.dated && reckoning_.elected_at <= 0s) {
    reckoning_.elected_at = Duration::min();
    unreckoned_ = ahead_;
  }
  if (!anchor || last_file_ || ahead_ || doubt_ || saved.acceptances > 0) return;
  // Releases before 0.3.0 saved only the anchor.
  const int64_t arrived_ns = anchor->arrived.wall_ns;
  const Duration on_its_way = anchor->transit + anchor->delay;
  go_by(Instant{anchor->sent.monotonic, add_saturating(arrived_ns, -on_its_way.count())});
  doubt_ = {add_saturating(arrived_ns, kAnchorAgeMax.count()), TimeDoubt::unsaved};
}

void CompleteThrough::go_by(std::optional<Instant> file) {
  last_file_ = file;
  saved_files_.fill(file);
}

// An absent time is less than any other, and so leaves none.
void CompleteThrough::lower_to(std::optional<int64_t> ns) {
  for (std::optional<int64_t>* one : {&through_ns_, &unsaved_ns_, &saving_ns_, &reached_ns_})
    *one = std::min(*one, ns);
  quiet_.reset();
  reckoning_.dated.reset();
  unreckoned_.reset();
}

bool CompleteThrough::follow(std::vector<Ruling> rulings, const ClockAcceptance& accepted) {
  rulings_ = std::move(rulings);
  // A restore can leave out the last breaks.
  if (rulings_heeded_ > rulings_.size()) ahead_.reset();
  const bool is_news = std::exchange(accepted_, accepted).count < accepted.count;
  if (is_news) {
    heed_rulings(accepted.rulings_before);
    lower_to(std::nullopt);
    ahead_.reset();
    // Unless this replica had doubts, its last file may be from before the clocks went back.
    go_by(std::exchange(doubt_, std::nullopt) ? last_file_ : std::nullopt);
  }
  heed_rulings(rulings_.size());
  rulings_heeded_ = rulings_.size();
  return is_news;
}

void CompleteThrough::heed_rulings(size_t count) {
  for (; rulings_heeded_ < std::min(count, rulings_.size()); ++rulings_heeded_) {
    const Ruling& ruling = rulings_[rulings_heeded_];
    lower_to(position_ > ruling.ended_at ? std::nullopt : ruling.began_ns);
    if (ahead_ && (ahead_->first > ruling.ended_at || !ruling.began_ns)) ahead_.reset();
    if (ahead_) ahead_->second = std::min(ahead_->second, *ruling.began_ns);
    go_by(ruling.heard);
    reckoning_ = {.began_empty = reckoning_.began_empty};
  }
}

auto CompleteThrough::rulings_since_acceptance() const -> std::span<const Ruling> {
  return std::span(rulings_).subspan(std::min(accepted_.rulings_before, rulings_.size()));
}

void CompleteThrough::stand_at(Position position, uint64_t era) {
  if (std::exchange(position_, position) > position) lower_to(std::nullopt);
  if (ahead_ && position >= ahead_->first) vouch(std::exchange(ahead_, std::nullopt)->second);
  // A new era begins by repeating older boundaries, and a restored replica may have nothing else to
  // go by than what the earlier ones gave.
  std::optional<int64_t> inherited_ns;
  for (const Ruling& ruling : rulings_since_acceptance()) {
    if (ruling.era < era) inherited_ns = std::max(inherited_ns, ruling.given_ns);
    inherited_ns = std::min(inherited_ns, ruling.began_ns);
  }
  vouch(inherited_ns);
}

void CompleteThrough::heed_clocks(int64_t wall_now_ns, std::optional<Instant> file) {
  const std::optional<int64_t> given_ns = std::max(through_ns_, unsaved_ns_);
  if (!is_well_after(given_ns, wall_now_ns)) return;
  if (!doubt_ || is_well_after(reached_ns_, wall_now_ns)) {
    reached_ns_.reset();
    go_by(file);
  }
  doubt_ = {*given_ns, TimeDoubt::clocks_went_back};
}

void CompleteThrough::doubt(Doubt doubt, std::optional<Instant> file) {
  if (doubt_ || is_well_after(through_ns_, doubt.given_ns) || reached_ns_ > doubt.given_ns) return;
  doubt_ = doubt;
  reached_ns_.reset();
  go_by(file);
}

// A time that is well past the doubted one is by clocks that have come there again.
void CompleteThrough::vouch(std::optional<int64_t> through_ns) {
  through_ns_ = std::max(through_ns_, through_ns);
  if (doubt_ && (std::min(through_ns_, reached_ns_) > doubt_->given_ns ||
                 is_well_after(through_ns_, doubt_->given_ns))) {
    doubt_.reset();
  }
}

// A write within the quiet spell shows that the heartbeat came from a copy of the plant, which was
// resumed from a snapshot. A clock that was set back does not count, and log time tells that.
void CompleteThrough::end_quiet(Instant boundary) {
  if (!quiet_ || boundary.monotonic < quiet_->after.monotonic) return;
  // A later boundary may have the same log time, which stands still during an election.
  if (boundary.monotonic == quiet_->after.monotonic && boundary.wall_ns == quiet_->after.wall_ns)
    return;
  const Quiet quiet = *std::exchange(quiet_, std::nullopt);
  if (std::max(boundary.wall_ns, allowed_by(quiet.after, boundary)) >= quiet.until_ns) return;
  doubt({saved().through_ns.value_or(quiet.until_ns), TimeDoubt::second_plant}, last_file_);
}

std::optional<int64_t> CompleteThrough::backed_ns(int64_t stamp_ns) const {
  if (stamp_lead_ == PlantHealth::kUnknownLead) return std::nullopt;
  return add_saturating(stamp_ns, -std::max(stamp_lead_, 0ns).count());
}

void CompleteThrough::heard(Instant file, const Manifest& manifest) {
  last_file_ = file;
  if (!manifest.epochs.empty()) reckoning_.elected_at = manifest.epochs.back().log_time;
  const Duration lead(add_saturating(manifest.wall_ns, -std::max<int64_t>(file.wall_ns, 0)));
  reckoning_.plant_lead = lead > kLagTolerance ? lead : 0ns;
}

// Empty if a peer knows better.
std::optional<int64_t> CompleteThrough::latest_ns_of(Instant boundary) const {
  const bool follows_election = boundary.monotonic >= reckoning_.elected_at;
  if (unreckoned_ && unreckoned_->first == position_ &&
      (!follows_election || reckoning_.elected_at == Duration::min())) {
    return unreckoned_->second;
  }
  if (follows_election) return INT64_MAX;
  if (reckoning_.dated) return allowed_by(*reckoning_.dated, boundary);
  if (reckoning_.began_empty && peer_may_have_time_) return std::nullopt;
  return add_saturating(boundary.wall_ns, -reckoning_.plant_lead.count());
}

void CompleteThrough::reach(Instant boundary, int64_t wall_now_ns) {
  end_quiet(boundary);
  const std::optional<int64_t> latest_ns = latest_ns_of(boundary);
  if (!last_file_ || !latest_ns || stamp_lead_ == PlantHealth::kUnknownLead) return;
  int64_t ns = reach_unsaved(boundary, 0s, std::min(wall_now_ns, *latest_ns));
  for (const std::optional<Instant>& file : saved_files_) {
    if (file) ns = std::min(ns, allowed_by(*file, boundary));
  }
  vouch(ns);
}

void CompleteThrough::reach_heartbeat(const Boundary& last, Instant moment, Duration margin,
                                      int64_t wall_now_ns) {
  if (!last_file_ || stamp_lead_ == PlantHealth::kUnknownLead) return;
  const int64_t ns = reach_unsaved(moment, margin, wall_now_ns);
  quiet_ = {{last.log_time, last.wall_ns}, quiet_ ? std::max(quiet_->until_ns, ns) : ns};
}

int64_t CompleteThrough::reach_unsaved(Instant moment, Duration margin, int64_t latest_ns) {
  const int64_t moment_ns =
      std::min({*backed_ns(moment.wall_ns), latest_ns, allowed_by(*last_file_, moment)});
  reckoning_.dated = {moment.monotonic, moment_ns};
  reckoning_.began_empty = false;
  const std::optional<int64_t> ns = add_saturating(moment_ns, -margin.count());
  unsaved_ns_ = std::max(unsaved_ns_, ns);
  reached_ns_ = std::max(reached_ns_, ns);
  return *ns;
}

std::optional<int64_t> CompleteThrough::taken_back_ns() const {
  std::optional<int64_t> latest;
  for (const Ruling& ruling : rulings_since_acceptance()) {
    if (position_ >= ruling.ended_at && ruling.began_ns < ruling.given_ns) {
      latest = std::max(latest, ruling.given_ns);
    }
  }
  return latest;
}

// Without a time of its own, a replica has only the plant's word. That is so if it stops at a gap
// before a break, or was filled from exports or an old backup. The word counts for what had
// passed when an operator accepted the clocks, or else when the last file came.
auto CompleteThrough::caveat(const std::optional<std::pair<uint64_t, Boundary>>& last,
                             int64_t wall_now_ns) const -> Caveat {
  if (doubt_) return {reached_ns_, doubt_->given_ns, doubt_->cause};
  if (!last) return {};
  std::optional<int64_t> word_ns =
      std::min(last->second.wall_ns, ahead_ ? ahead_->second : INT64_MAX);
  for (const Ruling& ruling : rulings_) {
    if (ruling.era >= last->first) word_ns = std::min(word_ns, ruling.began_ns);
  }
  if (!word_ns) return {};
  if (accepted_.count > 0 || last_file_) {
    const int64_t passed_ns = accepted_.count > 0 ? accepted_.wall_ns : last_file_->wall_ns;
    if (!is_well_after(word_ns, passed_ns)) return {std::min(*word_ns, passed_ns)};
  }
  return {std::nullopt, std::max(*word_ns, wall_now_ns)};
}

void CompleteThrough::Caveat::apply_to(SourceStatus& status) const {
  std::optional<int64_t>& through_ns = status.complete_through_ns;
  if (through_ns && doubt == TimeDoubt::plant_unheard) return;
  if (doubted_ns) {
    status.taken_back_ns = std::max({status.taken_back_ns, through_ns, doubted_ns});
    status.doubt = doubt;
  }
  through_ns = through_ns ? std::min(through_ns, sure_ns) : sure_ns;
}

CompleteThrough::Saved CompleteThrough::saved() const {
  const bool is_ahead = ahead_ && !through_ns_;
  return {.rulings = rulings_heeded_,
          .position = is_ahead ? ahead_->first : position_,
          .through_ns = is_ahead ? ahead_->second : std::max(through_ns_, unsaved_ns_),
          .last_file = last_file_,
          .acceptances = accepted_.count,
          .doubt = doubt_,
          .quiet = quiet_,
          .stamp_lead = stamp_lead_,
          .reckoning = reckoning_};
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

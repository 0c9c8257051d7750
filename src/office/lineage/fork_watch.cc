#include "office/lineage/fork_watch.h"

#include <algorithm>

#include "link/format/resend_code.h"
#include "office/cluster/requests.h"
#include "office/lineage/succession.h"

namespace weir::office {
namespace {

// Two histories that were both heard within this are both being sent.
constexpr Duration kContestedWithin = 2s;
constexpr Duration kRetiredHeardFor = 10s;
// A leader that cannot commit an entry gives up sooner.
constexpr Duration kSavedWithin = 5s;
constexpr size_t kRivalEpochsMax = 256;
constexpr size_t kOthersMax = 16;
constexpr size_t kOwnSinceForkMax = 512;

std::string another_way(const Manifest& manifest) {
  return fmt::format("it is at position {}, by another way", manifest.head.position);
}

// Whether that history had left this epoch by `position`.
bool has_left(const Descent& history, uint64_t epoch, Position position) {
  const auto found = std::ranges::find(history.epochs, epoch, &Epoch::id);
  return history.epochs.end() - found > 1 && std::next(found)->first <= position;
}

}  // namespace

// An epoch that both histories share cannot be retired whole while the store lacks some of it.
bool ForkWatch::is_retired(uint64_t epoch, Position head) const {
  return record_.retired_epochs.contains(epoch) ||
         (record_.kept && has_left(*record_.kept, epoch, head) && has_left(furthest_, epoch, head));
}

// A stopped chain takes a rival's packets for a gap that the two share.
bool ForkWatch::is_foreign(uint64_t epoch, const Landmark& head) const {
  return is_retired(epoch, head.position) || set_aside_landmarks_.has(head) ||
         (!fork_ && has_left(furthest_, epoch, head.position));
}

// If only the history that was set aside goes on, at the pace of a living plant, then the ruling
// was a mistake. Replays come faster, or out of order. Files that have waited for the ruling are
// taken in first.
bool ForkWatch::is_still_sent(const Manifest& retired) {
  const Duration now = runtime_.now();
  if (retired.standing != Standing::leading) return false;
  // A file that waits for the ruling is offered again and again.
  if (fork_ && retired_since_ && retired_since_->session == retired.session &&
      retired.log_time < retired_since_->log_time) {
    return false;
  }
  if (!retired_since_ || retired_since_->session != retired.session ||
      retired_since_->position != store_.position() ||
      abs((retired.log_time - retired_since_->log_time) - (now - retired_since_->at)) >
          kRetiredHeardFor / 4) {
    retired_since_ = Heard{retired.session, retired.log_time, now, store_.position()};
  }
  const std::optional<Duration> own_heard_at = manifests_.heard_at();
  return now - retired_since_->at >= kRetiredHeardFor &&
         (!own_heard_at || now - *own_heard_at >= kRetiredHeardFor);
}

std::optional<std::string> ForkWatch::evidence_against(const Manifest& manifest) const {
  if (manifest.lineage == 0) return std::nullopt;
  if (!store_.contradicts(manifest.lineage, manifest.epochs, manifest.head) &&
      !furthest_.contradicts(descent_of(manifest)) &&
      !(rival_search_.continues(manifest) && rival_search_.finding()->parting.from_newest)) {
    return std::nullopt;
  }
  const uint64_t own_lineage = store_.lineage() != 0 ? store_.lineage() : furthest_.lineage;
  return manifest.lineage == own_lineage ? another_way(manifest)
                                         : "its plant has begun again from nothing";
}

ForkWatch::Claim ForkWatch::judge(const Manifest& manifest, bool is_set_aside) {
  const bool leading = manifest.standing == Standing::leading;
  if (is_set_aside) {
    set_aside_landmarks_.add(manifest, record_.breaks.back().facts.doubted_through + 1);
  }
  // A history that has had an election since it was set aside forks the chain anew.
  is_set_aside |= is_own(newest_epoch(manifest)) && set_aside_landmarks_.follow(manifest);
  if (is_set_aside) set_aside_heard_at_ = runtime_.now();
  if (is_set_aside || is_retired(newest_epoch(manifest), manifest.head.position)) {
    if (!is_still_sent(manifest)) return Claim::retired;
    declare("the history that was set aside is the only one being sent");
  } else if (std::optional<std::string> evidence = evidence_against(manifest)) {
    declare(*std::move(evidence));
    rival_landmarks_.follow(manifest);
  } else if (fork_ && rival_landmarks_.follow(manifest)) {
    // The search may have gone on to another of its files.
  } else {
    if (manifest.head.position > furthest_.head.position) furthest_ = descent_of(manifest);
    if (leading) own_ = manifest;
    if (leading && fork_) own_since_fork_.try_emplace(manifest.head.landmark(), manifest);
    if (own_since_fork_.size() > kOwnSinceForkMax) own_since_fork_.erase(own_since_fork_.begin());
    return Claim::own;
  }
  if (leading) note_rival(manifest);
  return Claim::rival;
}

// Across a gap, or to an empty store, a rival passes for the chain's own, and the chain's own for a
// rival. The two change places once the store has come far enough to tell.
bool ForkWatch::follow_store() {
  if (!store_.contradicts(furthest_.lineage, furthest_.epochs, furthest_.head)) return false;
  furthest_ = {};
  if (!rival_ || record_.retired_epochs.contains(newest_epoch(*rival_)) ||
      evidence_against(*rival_))
    return true;
  furthest_ = descent_of(*rival_);
  own_ = std::exchange(rival_, std::nullopt);
  rival_search_.forget();
  own_since_fork_.clear();
  beginning_.reset();
  if (fork_) std::erase_if(fork_->rival_epochs, [this](uint64_t epoch) { return is_own(epoch); });
  return true;
}

// The plant would have saved that position by now. It can never fill the gap before such a span.
void ForkWatch::look_for_stray_spans() {
  const std::optional<Manifest>& newest = manifests_.newest();
  if (fork_ || !record_.kept || !newest) return;
  for (const Gap& gap : store_.gaps()) {
    if (gap.last.position > newest->head.position &&
        gap.last.log_time + kSavedWithin < newest->log_time) {
      return declare(fmt::format("a span of it waits after position {}", gap.last.position));
    }
  }
}

bool ForkWatch::tick() {
  const bool strayed = follow_store();
  if (!strayed && store_.complete_through().era == store_.breaks().size()) {
    look_for_stray_spans();
    look_for_partings();
  }
  return strayed;
}

void ForkWatch::look_for_partings() {
  if (rival_) rival_search_.look(*rival_, [this] { note_parting(*rival_search_.finding()); });
  if (!own_) return;
  own_search_.look(*own_, [this] {
    if (!own_search_.finding()->parting.from_newest) return;
    const Manifest manifest = own_search_.finding()->manifest;
    declare(another_way(manifest));
    if (newest_epoch(furthest_) == newest_epoch(manifest)) furthest_ = {};
    note_parting(*own_search_.finding());
    own_.reset();
    rival_.reset();
    note_rival(manifest);
    rival_search_.take_over(own_search_);
  });
}

void ForkWatch::note_parting(const PartingSearch::Finding& found) {
  const Descent rival = descent_of(found.manifest);
  if (!beginning_ || beginning_->rival.contradicts(rival) ||
      rival.head.position < beginning_->rival.head.position) {
    beginning_ = {rival, beginning_of(found.manifest, found.parting, runtime_.wall_ns())};
  }
  if (!found.parting.from_newest) return;
  rival_landmarks_.add(found.manifest, found.parting.apart->position);
  std::erase_if(own_since_fork_,
                [this](const auto& own) { return rival_landmarks_.follow(own.second); });
  if (rival_landmarks_.has(furthest_.head.landmark())) furthest_ = {};
  if (!own_since_fork_.empty() &&
      furthest_.head.position < own_since_fork_.rbegin()->first.position) {
    furthest_ = descent_of(own_since_fork_.rbegin()->second);
  }
}

void ForkWatch::note_other(Descent other) {
  const auto same = std::ranges::find_if(
      others_, [&](const Descent& known) { return !known.contradicts(other); });
  if (same == others_.end()) {
    if (others_.size() < kOthersMax) others_.push_back(std::move(other));
  } else if (same->head.position < other.head.position) {
    *same = std::move(other);
  }
}

void ForkWatch::note_rival(const Manifest& manifest) {
  note_other(descent_of(manifest));
  if (rival_ && manifest.session == rival_->session && manifest.counter <= rival_->counter) return;
  rival_ = manifest;
  rival_heard_at_ = runtime_.now();
  if (!fork_ || fork_->rival_epochs.size() >= kRivalEpochsMax) return;
  for (const uint64_t epoch : foreign_epochs(store_, manifest)) {
    // The store lacks the epochs that began in a gap, or after it.
    if (is_own(epoch) || std::ranges::count(fork_->rival_epochs, epoch) > 0) continue;
    fork_->rival_epochs.push_back(epoch);
  }
  // The rival goes on in an epoch that the chain's own history has left. The store has all of that
  // epoch that is its own, so it needs no more files from then.
  const uint64_t newest = newest_epoch(manifest);
  if (std::ranges::count(store_.epochs(), newest, &Epoch::id) > 0 &&
      std::ranges::count(fork_->rival_epochs, newest) == 0) {
    fork_->rival_epochs.push_back(newest);
  }
  heed_store();
}

void ForkWatch::declare(std::string evidence) {
  if (!fork_) fork_ = Fork{record_.rulings, runtime_.wall_ns(), std::move(evidence)};
}

void ForkWatch::adopt(const std::optional<Fork>& peers_fork) {
  if (!fork_ && peers_fork && peers_fork->rulings >= record_.rulings) fork_ = peers_fork;
}

bool ForkWatch::take_for_own(const Descent& history) {
  const bool strayed = furthest_.contradicts(history);
  if (strayed || history.head.position > furthest_.head.position) furthest_ = history;
  if (!strayed) return false;
  own_.reset();
  rival_.reset();
  own_search_.forget();
  rival_search_.forget();
  own_since_fork_.clear();
  beginning_.reset();
  if (fork_) std::erase_if(fork_->rival_epochs, [this](uint64_t epoch) { return is_own(epoch); });
  return true;
}

bool ForkWatch::adopt_kept() {
  const std::optional<Descent>& kept = record_.kept;
  if (!kept || store_.contradicts(kept->lineage, kept->epochs, kept->head)) return false;
  // No plant has that epoch, and a new replica lacks the spans that would show whose it is.
  if (furthest_.epochs.empty() && kept->has_unseen_epoch()) return false;
  const bool strayed = furthest_.contradicts(*kept);
  if (strayed) note_other(furthest_);
  if (strayed || furthest_.epochs.empty()) furthest_ = *kept;
  return strayed;
}

bool ForkWatch::heed_rulings() {
  if (fork_ && fork_->rulings < record_.rulings) fork_.reset();
  // A dismissal keeps the history that has been heard, and with it what shows the rival for one.
  const bool dismissed = std::exchange(breaks_, record_.breaks.size()) == record_.breaks.size();
  if (rulings_ >= record_.rulings) return false;
  const bool gave_up_a_gap = !record_.breaks.empty() && !record_.breaks.back().followed;
  // Until the store has the history that was chosen, only this tells it from a third. Past a gap,
  // only this knows the epochs from before it.
  if (!dismissed && !record_.breaks.empty() &&
      (!gave_up_a_gap || rulings_ + 1 != record_.rulings)) {
    furthest_ = record_.breaks.back().followed.value_or(Descent());
  }
  if (dismissed) {
    set_aside_landmarks_.add(rival_landmarks_);
    set_aside_heard_at_ = runtime_.now();
  } else {
    set_aside_landmarks_ = {};
    others_.clear();
  }
  rival_landmarks_ = {};
  own_since_fork_.clear();
  if (!dismissed) beginning_.reset();
  rulings_ = record_.rulings;
  own_.reset();
  rival_.reset();
  own_search_.forget();
  rival_search_.forget();
  retired_since_.reset();
  return adopt_kept();
}

void ForkWatch::heed_store() {
  if (fork_ && !store_.epochs().empty()) std::erase(fork_->rival_epochs, store_.epochs().back().id);
}

bool ForkWatch::is_own(uint64_t epoch) const {
  const auto has_it = [epoch](const std::vector<Epoch>& epochs) {
    return std::ranges::count(epochs, epoch, &Epoch::id) > 0;
  };
  return has_it(furthest_.epochs) || has_it(store_.epochs());
}

std::vector<Landmark> ForkWatch::foreign_landmarks() const {
  if (!fork_ && runtime_.now() - set_aside_heard_at_ > kRetiredHeardFor) return {};
  std::vector<Landmark> landmarks = rival_landmarks_.sample();
  std::ranges::copy(set_aside_landmarks_.sample(), std::back_inserter(landmarks));
  return landmarks;
}

std::optional<Position> ForkWatch::shared_gap_end() const {
  const std::optional<PartingSearch::Finding>& found = rival_search_.finding();
  const Position applied = store_.applied().position;
  if (!fork_ || !rival_ || !found || found->held_seal <= applied || found->parting.apart) {
    return std::nullopt;
  }
  // Past that seal it is expected to differ from what is held.
  const Boundary& head = rival_->head.position > found->held_seal ? store_.applied() : rival_->head;
  if (store_.contradicts(rival_->lineage, rival_->epochs, head)) return std::nullopt;
  // Then the held span is the rival's own.
  const auto parts_earlier = [&](const Epoch& epoch) {
    return epoch.first > applied && epoch.first <= found->held_seal && !is_own(epoch.id);
  };
  if (std::ranges::any_of(found->manifest.epochs, parts_earlier)) return std::nullopt;
  return found->held_seal;
}

// Whoever sends in an epoch has the same history up to where that began.
bool ForkWatch::shares_gap(uint64_t epoch, Position end) const {
  if (shared_gap_end() != end) return false;
  const std::vector<Epoch>& epochs = rival_search_.finding()->manifest.epochs;
  const auto found = std::ranges::find(epochs, epoch, &Epoch::id);
  // If it missed an election of the chain's own history, the held span is the rival's own.
  return found != epochs.end() && found->first > end &&
         !lacks_an_epoch(epochs, furthest_.epochs, epochs.front().first, end);
}

std::optional<Successor> ForkWatch::successor() const {
  // A rival that parted just before a gap passes for the chain's own, until a span shows it.
  const std::optional<PartingSearch::Finding>& found =
      (rival_ ? rival_search_ : own_search_).finding();
  if (!fork_ || !found) return std::nullopt;
  std::vector<Epoch> old_epochs;
  if (rival_) old_epochs = manifests_.newest() ? manifests_.newest()->epochs : furthest_.epochs;
  Successor successor = successor_of_fork(store_, found->manifest, found->parting, old_epochs);
  successor.began_ns = rival_ && beginning_
                           ? beginning_->wall_ns
                           : beginning_of(found->manifest, found->parting, runtime_.wall_ns());
  if (!rival_) {
    successor.may_be_own =
        knows_epoch_of(store_, found->manifest) ||
        (record_.kept && newest_epoch(*record_.kept) == newest_epoch(found->manifest));
    return successor;
  }
  if (const std::optional<Position> end = shared_gap_end();
      end && rival_->kept_after.position <= store_.applied().position) {
    Range missing{store_.applied().position, store_.applied().position};
    for (const Gap& gap : store_.gaps()) {
      if (gap.last.position <= *end) missing.last = gap.last.position;
    }
    successor.resend_code = resend_code(store_.source(), rival_->lineage, missing);
  }
  successor.old_head = furthest_.head.position;
  // What was held behind a gap may have made another history the chain's own after all.
  for (const Descent& other : others_) {
    if (other.contradicts(descent_of(*rival_)) &&
        !store_.contradicts(other.lineage, other.epochs, other.head)) {
      successor.old_head = std::max(successor.old_head, other.head.position);
    }
  }
  const std::optional<Duration> own_heard_at = manifests_.heard_at();
  successor.contested = own_heard_at && *own_heard_at > rival_heard_at_ - kContestedWithin;
  return successor;
}

}  // namespace weir::office

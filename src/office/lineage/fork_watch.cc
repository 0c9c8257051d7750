#include "office/lineage/fork_watch.h"

#include <algorithm>
#include <ranges>

#include "office/cluster/requests.h"
#include "store/lineage/admitted_runs.h"

namespace weir::office {
namespace {

// Spans that have waited at a gateway for some minutes still find their head.
constexpr size_t kLandmarksRemembered = 4096;
constexpr size_t kLandmarksSaved = 32;
constexpr size_t kArrivalsRemembered = 64;

std::string evidence_against(const Head& head, uint64_t own_lineage) {
  if (head.manifest.lineage != own_lineage) return "its plant has begun again from nothing";
  return fmt::format("it is at position {}, by another way", head.tip().position);
}

Landmarks ends_of_admitted_runs(const std::vector<LineageBreak>& breaks) {
  Landmarks ends;
  for (size_t era = 1; era < breaks.size(); ++era) {
    if (storage::run_shown_by(era, breaks) != nullptr) ends.insert(breaks[era].old_end());
  }
  return ends;
}

// An ended history may have gone on with an election that no file told of before the ruling. A
// plant that is later restored to its very end differs only by the time of its files. If a slow
// clock hides that, it forks the chain all the same, as the only history that is still sent.
bool is_of_a_late_election(const Manifest& manifest, const SourceRecord& record) {
  const std::vector<Epoch>& epochs = manifest.epochs;
  if (std::ranges::count(epochs, newest_epoch(record.path.head), &Epoch::id) > 0) return false;
  const auto is_retired = [&](const Epoch& one) { return record.retired_epochs.contains(one.id); };
  const auto unheard = std::find_if(epochs.rbegin(), epochs.rend(), is_retired).base();
  if (unheard == epochs.begin() || unheard == epochs.end()) return false;
  return std::ranges::any_of(record.breaks, [&](const BreakRecord& one) {
    return one.followed && unheard->follows.position >= one.facts.old_last &&
           manifest.wall_ns < one.followed->head.wall_ns;
  });
}

}  // namespace

void ForkWatch::start(ForkMemory memory, const std::vector<SignedHead>& heads) {
  fork_ = std::move(memory.fork);
  rulings_ = record_.rulings;
  breaks_ = store_.breaks().size();
  if (fork_ && fork_->rulings < rulings_) fork_.reset();
  // Those releases made up an epoch 1 for spans whose head they had forgotten.
  const std::vector<Epoch>& epochs = memory.furthest.epochs;
  if (memory.rulings == rulings_ && std::ranges::count(epochs, 1, &Epoch::id) == 0) {
    learn({head_of(memory.furthest)});
  }
  learn(heads);
  vouch_for_held_runs();
  heed_rulings();
}

void ForkWatch::learn(const std::vector<SignedHead>& heads) {
  for (const SignedHead& head : heads) {
    if (head.manifest.head.position > Position{}) weigh(add(head));
  }
}

void ForkWatch::learn_from_peer(const std::vector<SignedHead>& heads) {
  learn(heads);
  if (!trusts_own_order_) heads_.defer_to(heads);
}

Head& ForkWatch::add(SignedHead signed_head) {
  if (breaks_ != store_.breaks().size()) heed_rulings();
  const auto [closest, shared] = heads_.closest_to(signed_head.landmarks);
  const bool goes_on = closest != nullptr && !closest->is_aside && !closest->may_be_ended &&
                       shared.position > parted_by();
  const bool is_new = shared != signed_head.manifest.head.landmark();
  Head& head = heads_.add(std::move(signed_head));
  if (is_new && !goes_on && !head.is_aside) head.may_be_ended = may_have_been_ended(head);
  stand(head);
  return head;
}

// An epoch that both histories share cannot be retired whole while the store lacks some of it.
bool ForkWatch::is_retired(uint64_t epoch, Position head) const {
  return record_.retired_epochs.contains(epoch) || record_.path.head.had_left(epoch, head);
}

// A plant that was resumed with its memory goes on in its old epoch, so no ruling can retire that.
bool ForkWatch::is_in_an_ended_era(uint64_t epoch) const {
  if (parted_by() == Position{}) return false;
  const std::vector<LineageExtent> eras = store_.lineages();
  for (size_t era = 0; era + 1 < eras.size(); ++era) {
    if (std::ranges::count(eras[era].epochs, epoch, &Epoch::id) > 0) return true;
  }
  return false;
}

// A head that stands for a run of spans has no epoch that a ruling could retire. It may outlast the
// ruling on a node that was away.
bool ForkWatch::may_have_been_ended(const Head& head) const {
  if (head.epoch() != 0) return is_in_an_ended_era(head.epoch());
  return std::ranges::any_of(record_.breaks,
                             [](const BreakRecord& one) { return one.followed.has_value(); });
}

// Of the last ruling that followed another history.
Position ForkWatch::parted_by() const {
  Position parted;
  for (const BreakRecord& record : record_.breaks) {
    if (record.followed) parted = record.facts.doubted_through;
  }
  return parted;
}

// The store knows of no election in a range that it has given up, but the head that it follows
// does.
bool ForkWatch::parts_in_a_gap(const Head& head) const {
  if (store_.breaks().empty() || (!fork_ && !is_choosing())) return false;
  return std::ranges::any_of(heads_.all(), [&](const Head& stored) {
    if (!stored.parting || stored.parting->era != store_.breaks().size() ||
        stored.manifest.epochs.empty() || stored.manifest.lineage != head.manifest.lineage) {
      return false;
    }
    return lacks_an_epoch(stored.manifest.epochs, head.manifest.epochs,
                          stored.manifest.epochs.front().first,
                          std::min(head.tip().position, stored.parting->shared.position));
  });
}

void ForkWatch::stand(Head& head) {
  const Boundary& applied = store_.applied();
  const Manifest& manifest = head.manifest;
  const Boundary& comparable = manifest.head.position > applied.position ? applied : manifest.head;
  const Parting parting = head.parting.value_or(Parting{});
  const bool parts_before_a_gap =
      parting.apart && parting.era < store_.breaks().size() &&
      parting.apart->position <= std::min(applied.position, store_.shared_with_newest(parting.era));
  head.is_off =
      has_ruled_breaks() && (parting.from_newest || parts_before_a_gap || parts_in_a_gap(head) ||
                             store_.contradicts(manifest.lineage, manifest.epochs, comparable));
  head.own_from.reset();
  const auto is_its_own_from = [&](Position position) {
    head.own_from = std::min(head.own_from.value_or(position), position);
  };
  if (head.is_off && parting.apart) is_its_own_from(parting.apart->position);
  // Another history may go on from the chosen head too, if the store has passed that.
  const Landmark chosen = record_.path.head.head.landmark();
  if (chosen.position > Position{} && head.landmarks.contains(chosen) &&
      head.epoch() == newest_epoch(record_.path.head) &&
      (!head.is_off || parting.shared.position < chosen.position)) {
    head.is_aside = head.is_off && !is_choosing();
    head.is_ended = head.may_be_ended = false;
    return;
  }
  head.is_aside = head.is_ended || is_retired(head.epoch(), manifest.head.position) ||
                  (head.is_off && is_of_a_late_election(manifest, record_));
  if (head.is_ended && parting.shared.position > parted_by()) is_its_own_from(parted_by() + 1);
  for (const Tip& tip : record_.path.set_aside) {
    if (tip.epoch != head.epoch() || !head.landmarks.contains(tip.landmark)) continue;
    head.is_aside = true;
    is_its_own_from(tip.landmark.position);
  }
}

void ForkWatch::weigh(const Head& head) {
  const auto is_open = [](const Head& one) { return !one.is_aside && !one.may_be_ended; };
  if (fork_ || record_.pending_break || !has_ruled_breaks() || !is_open(head)) return;
  if (head.is_off) return declare(evidence_against(head, store_.lineage()));
  for (const Head& other : heads_.all()) {
    if (!is_open(other) || !other.contradicts(head)) continue;
    const auto [first, second] =
        head.place < other.place ? std::pair(&head, &other) : std::pair(&other, &head);
    return declare(evidence_against(*second, first->manifest.lineage));
  }
}

ForkWatch::Claim ForkWatch::claim_of(const Head& head) const {
  if (head.is_aside || head.may_be_ended) return Claim::retired;
  if (head.is_off) return Claim::rival;
  if (!fork_ && !is_choosing()) return Claim::own;
  const Head* first = head.is_own ? nullptr : own();
  return head.is_own.value_or(first != nullptr && !first->contradicts(head)) ? Claim::own
                                                                             : Claim::rival;
}

// If only the history that was set aside goes on, at the pace of a living plant, then the ruling
// was a mistake. Replays come faster, or out of order. A diode may deliver in batches, and only the
// newest files of those then keep that pace.
bool ForkWatch::is_still_sent(const Manifest& retired) {
  const Heard heard{retired.session, retired.log_time, runtime_.now(), store_.position()};
  if (!retired_heard_.empty()) {
    const Heard& last = retired_heard_.back();
    if (last.session != heard.session || last.position != heard.position) {
      retired_heard_.clear();
    } else if (heard.log_time <= last.log_time) {
      return false;
    } else if (heard.at / 1s == last.at / 1s) {
      retired_heard_.pop_back();
    }
  }
  if (retired_heard_.size() >= kArrivalsRemembered) retired_heard_.pop_front();
  retired_heard_.push_back(heard);
  const auto keeps_pace_since = [&](const Heard& earlier) {
    const Duration passed = heard.at - earlier.at;
    return passed >= kRetiredHeardFor &&
           abs(heard.log_time - earlier.log_time - passed) <= kRetiredHeardFor / 4;
  };
  const std::optional<Duration> own_heard_at = manifests_.heard_at();
  return std::ranges::any_of(retired_heard_, keeps_pace_since) &&
         (!own_heard_at || heard.at - *own_heard_at >= kRetiredHeardFor);
}

ForkWatch::Claim ForkWatch::judge(const Manifest& manifest, bool waited) {
  if (manifest.head.position == Position{}) return fork_ ? Claim::rival : Claim::own;
  Head& head = add(head_of(manifest));
  head.has_come = true;
  if (!head.may_be_ended) unheard_epochs_.erase(head.epoch());
  weigh(head);
  Claim claim = claim_of(head);
  const bool is_its_newest = manifest.standing == Standing::leading &&
                             manifest.head.landmark() == head.tip() &&
                             (!waited || (claim != Claim::own && !head.heard_at));
  if (claim != Claim::own) other_heard_at_ = runtime_.now();
  if (is_its_newest && head.is_aside && !record_.pending_break && is_still_sent(manifest)) {
    declare("the history that was set aside is the only one being sent");
    head.has_returned = true;
    claim = Claim::rival;
  }
  if (is_its_newest && claim != Claim::retired) {
    head.heard_at = runtime_.now();
    last_heard_ = head.id;
  }
  if (head.may_be_ended) check();
  return claim;
}

void ForkWatch::look() {
  if (breaks_ != store_.breaks().size()) heed_rulings();
  vouch_for_headless_runs();
  heads_.join(tree_);
  for (Head& head : heads_.all()) stand(head);
  look_for_overdue_spans();
  tidy();
  const Head* first = fork_ || is_choosing() ? own() : nullptr;
  const std::vector<const Head*> along =
      first != nullptr ? heads_.along(*first) : std::vector<const Head*>();
  for (Head& head : heads_.all()) {
    head.is_own.reset();
    if (fork_ || is_choosing()) head.is_own = std::ranges::count(along, &head) > 0;
  }
  if (runtime_.now() >= next_check_at_ || (is_choosing() && !is_settled())) check();
}

// The store itself stands for a head that it has passed.
void ForkWatch::tidy() {
  if (!record_.pending_break) heads_.drop_those_without_spans(tree_);
  const Landmarks admitted = ends_of_admitted_runs(store_.breaks());
  heads_.all().remove_if([&](const Head& head) {
    const bool is_passed = head.parting && head.checked->first == head.tip() &&
                           (head.parting->shared == head.tip() ||
                            (!head.is_off && !head.is_aside && !needs_a_check(head) &&
                             head.tip().position <= store_.applied().position));
    // Without its head, a replayed file of an admitted history would pass for the chain's own.
    const size_t era = head.parting.value_or(Parting{}).era;
    if (head.is_aside && storage::run_shown_by(era, store_.breaks()) != nullptr) return false;
    // A late span of a gap that was given up may have no other proof of whose it is.
    const auto ends_a_late_run = [&](const Landmark& landmark) {
      return tree_.spans().contains(landmark) || (head.is_aside && admitted.contains(landmark));
    };
    if (is_passed && breaks_ > 0 && std::ranges::any_of(head.landmarks, ends_a_late_run))
      return false;
    return is_passed && head.id != last_heard_ && !record_.pending_break &&
           head.tip() != store_.applied().landmark();
  });
  for (Head& head : heads_.all()) {
    if (head.landmarks.size() < 2 * kLandmarksRemembered) continue;
    head.landmarks = heads_.thinned(head, tree_, named_by_the_record(), kLandmarksRemembered);
  }
}

Landmarks ForkWatch::named_by_the_record() const {
  Landmarks named = ends_of_admitted_runs(store_.breaks());
  named.insert(record_.path.head.head.landmark());
  if (is_choosing()) named.insert(record_.pending_break->followed->head.landmark());
  for (const Tip& tip : record_.path.set_aside) named.insert(tip.landmark);
  return named;
}

std::vector<SignedHead> ForkWatch::signed_heads() const {
  std::vector<const Head*> ordered;
  for (const Head& head : heads_.all()) ordered.push_back(&head);
  std::ranges::sort(ordered, {}, &Head::place);
  const Landmarks named = named_by_the_record();
  std::vector<SignedHead> heads;
  heads.reserve(ordered.size());
  for (const Head* head : ordered) {
    heads.push_back(
        {head->manifest, heads_.thinned(*head, tree_, named, kLandmarksSaved), head->lacks});
  }
  return heads;
}

void ForkWatch::declare(std::string evidence) {
  if (fork_) return;
  fork_ = Fork{record_.rulings, runtime_.wall_ns(), std::move(evidence)};
  next_check_at_ = Duration::min();
}

void ForkWatch::adopt(const std::optional<Fork>& peers_fork) {
  if (!fork_ && peers_fork && peers_fork->rulings >= record_.rulings) fork_ = peers_fork;
}

void ForkWatch::heed_rulings() {
  if (fork_ && fork_->rulings < record_.rulings) fork_.reset();
  if (std::exchange(rulings_, record_.rulings) != record_.rulings && !is_choosing()) {
    retired_heard_.clear();
    for (Head& head : heads_.all()) head.has_returned = false;
  }
  if (std::exchange(breaks_, store_.breaks().size()) != store_.breaks().size()) {
    lifetime_.renew();
    checking_ = false;
    if (!is_choosing()) beginning_.reset();
    for (Head& head : heads_.all()) {
      head.parting.reset();
      head.checked.reset();
      head.may_be_ended = may_have_been_ended(head);
    }
  }
  for (Head& head : heads_.all()) {
    head.is_own.reset();
    stand(head);
  }
  // Until the store has the history that was chosen, only its head tells it from a third.
  std::vector<SignedHead> chosen{head_of(record_.path.head)};
  if (is_choosing()) chosen.push_back(head_of(*record_.pending_break->followed));
  learn(chosen);
  const Head* named = is_choosing() ? heads_.with(chosen.back().manifest.head.landmark()) : nullptr;
  for (Head& head : heads_.all()) {
    head.is_chosen = &head == named;
    weigh(head);
  }
}

bool ForkWatch::hears_another() const {
  return other_heard_at_ && runtime_.now() - *other_heard_at_ < kRetiredHeardFor;
}

}  // namespace weir::office

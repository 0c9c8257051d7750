#include "office/lineage/fork_watch.h"

#include <algorithm>

#include "office/cluster/requests.h"
#include "office/lineage/choice.h"
#include "office/lineage/succession.h"

namespace weir::office {
namespace {

// Two histories that were both heard within this are both being sent.
constexpr Duration kContestedWithin = 2s;
constexpr Duration kRetiredHeardFor = 10s;
// A leader that cannot commit an entry gives up sooner.
constexpr Duration kSavedWithin = 5s;
constexpr Duration kCheckEvery = 500ms;
// Time for the sender's next few files, or for a peer's word of a fork.
constexpr Duration kManifestPatience = 2s;
constexpr size_t kUnheardEpochsMax = 256;
// Packets that have waited in a queue for some minutes still find their head.
constexpr size_t kLandmarksRemembered = 4096;
constexpr size_t kLandmarksSaved = 32;
constexpr std::string_view kLane = "office-partings";

// Whether that history had left this epoch by `position`.
bool has_left(const Descent& history, uint64_t epoch, Position position) {
  const auto found = std::ranges::find(history.epochs, epoch, &Epoch::id);
  return history.epochs.end() - found > 1 && std::next(found)->first <= position;
}

std::string evidence_against(const Head& head, uint64_t own_lineage) {
  if (head.manifest.lineage != own_lineage) return "its plant has begun again from nothing";
  return fmt::format("it is at position {}, by another way", head.tip().position);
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
  Landmarks ends;
  for (const auto& [last, span] : tree_.spans()) {
    if (span.is_held && tree_.ends_a_run(last)) ends.insert(last);
  }
  vouch_for_held(ends);
  heed_rulings();
}

// A held run that no head is known to lead to stands for itself.
void ForkWatch::vouch_for_held(const Landmarks& ends) {
  const Paths known = paths();
  for (const auto& [last, span] : tree_.spans()) {
    if (!span.is_held || !ends.contains(last)) continue;
    if (known.followed.contains(last) || known.others.contains(last)) continue;
    const SpanHeader& header = span.stored.header();
    add(head_of(Descent{.lineage = header.lineage, .head = header.last}));
  }
}

void ForkWatch::learn(const std::vector<SignedHead>& heads) {
  for (const SignedHead& head : heads) {
    if (head.manifest.head.position > Position{}) weigh(add(head));
  }
}

Head& ForkWatch::add(SignedHead signed_head) {
  if (breaks_ != store_.breaks().size()) heed_rulings();
  const auto [closest, shared] = heads_.closest_to(signed_head.landmarks);
  const bool goes_on = closest != nullptr && !closest->is_aside && !closest->may_be_ended &&
                       shared.position > parted_by();
  const bool is_new = shared != signed_head.manifest.head.landmark();
  Head& head = heads_.add(std::move(signed_head));
  if (is_new && !goes_on && !head.is_aside) head.may_be_ended = is_in_an_ended_era(head.epoch());
  stand(head);
  return head;
}

// An epoch that both histories share cannot be retired whole while the store lacks some of it.
bool ForkWatch::is_retired(uint64_t epoch, Position head) const {
  return record_.retired_epochs.contains(epoch) || has_left(record_.path.head, epoch, head);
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

// Of the last ruling that followed another history.
Position ForkWatch::parted_by() const {
  Position parted;
  for (const BreakRecord& record : record_.breaks) {
    if (record.followed) parted = record.facts.doubted_through;
  }
  return parted;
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
      has_ruled_breaks() && (parting.from_newest || parts_before_a_gap ||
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
  head.is_aside = head.is_ended || is_retired(head.epoch(), manifest.head.position);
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
// was a mistake. Replays come faster, or out of order.
bool ForkWatch::is_still_sent(const Manifest& retired) {
  const Duration now = runtime_.now();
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

ForkWatch::Claim ForkWatch::judge(const Manifest& manifest) {
  if (manifest.head.position == Position{}) return fork_ ? Claim::rival : Claim::own;
  Head& head = add(head_of(manifest));
  weigh(head);
  Claim claim = claim_of(head);
  const bool is_its_newest =
      manifest.standing == Standing::leading && manifest.head.landmark() == head.tip();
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
  if (claim == Claim::rival && !head.rival_since) head.rival_since = runtime_.now();
  if (is_its_newest && claim == Claim::own && fork_) note_rivals_beside(head);
  if (head.may_be_ended) check();
  return claim;
}

// The old plant's last files may come late, so what counts is when they were written.
void ForkWatch::note_rivals_beside(const Head& own) {
  const Duration now = runtime_.now();
  const Result<Duration> age = manifests_.lag_of(own.manifest.head, now);
  for (Head& other : heads_.all()) {
    other.ran_beside |= age.ok() && other.rival_since && other.contradicts(own) &&
                        now - *age > *other.rival_since + kContestedWithin;
  }
}

std::optional<ForkWatch::Claim> ForkWatch::judge(const Origin& origin,
                                                 const std::vector<PacketLabel>& packets) {
  Head* head = heads_.with(origin.head);
  if (head == nullptr && is_retired(origin.epoch, origin.head.position)) return Claim::retired;
  // A file's packets may overtake its manifest. Its epoch tells, if only one history has that.
  const auto doubts = [&](const Head& one) {
    return one.epoch() == origin.epoch && claim_of(one) != Claim::own;
  };
  const auto has_it = [&](const Head& one) {
    return std::ranges::count(one.manifest.epochs, origin.epoch, &Epoch::id) > 0;
  };
  const bool is_shared =
      is_in_an_ended_era(origin.epoch) || std::ranges::any_of(heads_.all(), doubts);
  const bool is_known = origin.epoch == 0 || std::ranges::any_of(heads_.all(), has_it) ||
                        std::ranges::count(store_.epochs(), origin.epoch, &Epoch::id) > 0;
  if (head != nullptr ? head->may_be_ended : is_shared || !is_known) {
    if (unheard_epochs_.size() >= kUnheardEpochsMax) unheard_epochs_.clear();
    const Duration since = unheard_epochs_.try_emplace(origin.epoch, runtime_.now()).first->second;
    if (runtime_.now() - since < kManifestPatience) return std::nullopt;
    return is_shared || fork_ ? Claim::retired : Claim::own;
  }
  unheard_epochs_.erase(origin.epoch);
  if (head == nullptr) return Claim::own;
  for (const PacketLabel& packet : packets) {
    for (const Term& term : packet.terms) {
      head->landmarks.insert({term.span.range.last, term.span.last_hash});
    }
  }
  return claim_of(*head);
}

void ForkWatch::look() {
  if (breaks_ != store_.breaks().size()) heed_rulings();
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

// A leader would long have saved a span that it wrote itself. So if it has yet to come that far, it
// is another history, though no boundary of the two may ever meet.
void ForkWatch::look_for_overdue_spans() {
  const auto head = std::ranges::find(heads_.all(), last_heard_, &Head::id);
  if (head == heads_.all().end() || head->is_aside || head->is_off) return;
  const auto beyond = std::ranges::find_if(tree_.spans().lower_bound({head->tip().position + 1, 0}),
                                           tree_.spans().end(),
                                           [](const auto& span) { return span.second.is_held; });
  if (beyond == tree_.spans().end() ||
      beyond->second.stored.header().last.log_time + kSavedWithin > head->manifest.log_time) {
    return;
  }
  for (Head& other : heads_.all()) {
    if (other.epoch() != head->epoch() || other.contradicts(*head) ||
        !tree_.proved_by(other.landmarks).contains(beyond->first) || &other == &*head) {
      continue;
    }
    other.landmarks.insert(beyond->first);
    head->lacks.insert(beyond->first);
  }
  weigh(*head);
}

// The store itself stands for a head that it has passed.
void ForkWatch::tidy() {
  if (!record_.pending_break) heads_.drop_those_without_spans(tree_);
  heads_.all().remove_if([this](const Head& head) {
    const bool is_passed = head.parting && head.checked->first == head.tip() &&
                           (head.parting->shared == head.tip() ||
                            (!head.is_off && !head.is_aside && !needs_a_check(head) &&
                             head.tip().position <= store_.applied().position));
    return is_passed && head.id != last_heard_ && !record_.pending_break &&
           head.tip() != store_.applied().landmark();
  });
  for (Head& head : heads_.all()) {
    if (head.landmarks.size() < 2 * kLandmarksRemembered) continue;
    head.landmarks = heads_.thinned(head, tree_, named_by_the_record(), kLandmarksRemembered);
  }
}

Landmarks ForkWatch::named_by_the_record() const {
  Landmarks named{record_.path.head.head.landmark()};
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
    heads.push_back({head->manifest, heads_.thinned(*head, tree_, named, kLandmarksSaved),
                     head->lacks, head->ran_beside});
  }
  return heads;
}

bool ForkWatch::needs_a_check(const Head& head) const {
  if (!head.checked) return true;
  if (head.checked->second == store_.position()) return false;
  return fork_ || is_choosing() ||
         (!head.is_aside && head.tip().position <= store_.applied().position &&
          store_.shown(head.tip().position) > head.checked->second);
}

bool ForkWatch::is_settled() const {
  return std::ranges::none_of(heads_.all(), [this](const Head& head) {
    return !head.is_aside && needs_a_check(head) && head.id != last_heard_;
  });
}

void ForkWatch::check() {
  if (checking_ || !has_ruled_breaks()) return;
  struct Check {
    uint64_t id = 0;
    Landmark tip;
    absl::AnyInvocable<Result<HeadFinding>()> work;
    Result<HeadFinding> finding = unavailable("it has not been checked");
  };
  const auto checks = std::make_shared<std::vector<Check>>();
  for (const Head& head : heads_.all()) {
    const bool has_news = head.id == last_heard_ || (fork_ && !head.is_aside);
    if (!has_news && !needs_a_check(head) && head.checked->first == head.tip()) continue;
    std::optional<Landmarks> claimed;
    const auto is_claimed = [&](const TreeSpan& span) {
      if (!claimed) {
        std::vector<const Head*> unopposed;
        for (const Head& other : heads_.all()) {
          if (!other.is_aside && !other.contradicts(head)) unopposed.push_back(&other);
        }
        claimed = tree_.proved_by(landmarks_of(unopposed));
      }
      return claimed->contains(span.last);
    };
    const auto in_doubt = [&](const TreeSpan& span) {
      return (span.is_held && !fork_ && !head.is_aside) || is_claimed(span);
    };
    checks->push_back({head.id, head.tip(), check_head(head, store_, tree_, in_doubt)});
  }
  if (checks->empty()) return;
  checking_ = true;
  runtime_.offload(
      kLane,
      [checks] {
        for (Check& one : *checks) one.finding = std::exchange(one.work, nullptr)();
        return ok();
      },
      lifetime_.guard([this, checks, position = store_.position()](const Status& /*ran*/) {
        checking_ = false;
        next_check_at_ = runtime_.now() + kCheckEvery;
        for (Check& one : *checks) {
          const auto head = std::ranges::find(heads_.all(), one.id, &Head::id);
          if (head == heads_.all().end() || !one.finding.ok()) continue;  // the store mends a file
          head->checked = {one.tip, position};
          note(*head, *std::move(one.finding));
        }
      }));
}

void ForkWatch::note(Head& head, HeadFinding finding) {
  const Parting& parting = finding.parting;
  const bool shares_an_earlier_era =
      parting.era < store_.breaks().size() &&
      parting.shared.position > store_.shared_with_newest(parting.era);
  head.is_ended = shares_an_earlier_era && is_in_an_ended_era(head.epoch()) &&
                  (parting.shared == head.tip() || parting.shared.position > parted_by());
  head.may_be_ended &= !head.is_ended && head.checked->first != head.tip();
  // Reads stop at a gap in an earlier era, so they say nothing of the newest.
  if (store_.complete_through().era == store_.breaks().size()) head.parting = parting;
  head.landmarks.merge(finding.has);
  stand(head);
  const uint64_t id = head.id;
  if (!finding.lacks.empty()) vouch_for_held({*finding.lacks.rbegin()});
  const auto still_here = std::ranges::find(heads_.all(), id, &Head::id);
  if (still_here == heads_.all().end()) return;
  for (Head& other : heads_.all()) {
    if (finding.lacks.empty() || &other == &head || other.contradicts(head)) continue;
    const Landmarks theirs = tree_.proved_by(other.landmarks);
    const auto lacked = std::ranges::find_if(
        finding.lacks, [&](const Landmark& landmark) { return theirs.contains(landmark); });
    if (lacked == finding.lacks.end()) continue;
    other.landmarks.insert(*lacked);
    head.lacks.insert(*lacked);
  }
  weigh(head);
  if (head.parting && (fork_ || is_choosing()) && &head == rival()) note_beginning(head);
}

void ForkWatch::note_beginning(const Head& rival) {
  const Descent history = descent_of(rival.manifest);
  if (!beginning_ || beginning_->rival.contradicts(history) ||
      history.head.position < beginning_->rival.head.position) {
    beginning_ = {history, beginning_of(rival.manifest, *rival.parting, runtime_.wall_ns())};
  }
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
    retired_since_.reset();
    for (Head& head : heads_.all()) head.has_returned = false;
  }
  if (std::exchange(breaks_, store_.breaks().size()) != store_.breaks().size()) {
    lifetime_.renew();
    checking_ = false;
    if (!is_choosing()) beginning_.reset();
    for (Head& head : heads_.all()) {
      head.parting.reset();
      head.checked.reset();
      head.may_be_ended = is_in_an_ended_era(head.epoch());
      head.ran_beside &= is_choosing();
      head.rival_since.reset();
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
  for (const Head& head : heads_.all()) weigh(head);
}

bool ForkWatch::hears_another() const {
  return other_heard_at_ && runtime_.now() - *other_heard_at_ < kRetiredHeardFor;
}

bool ForkWatch::is_astray() const {
  const Head* chosen = heads_.with(record_.path.head.head.landmark());
  return chosen != nullptr && chosen->is_off && chosen->is_aside && !record_.pending_break;
}

const Head* ForkWatch::own() const {
  if (is_choosing()) return heads_.with(record_.path.head.head.landmark());
  const std::vector<const Head*> found = heads_.candidates(store_.applied().position);
  return found.empty() ? nullptr : found.front();
}

const Head* ForkWatch::rival() const {
  if (is_choosing()) return heads_.with(record_.pending_break->followed->head.landmark());
  const Head* first = own();
  const Head* latest = nullptr;
  const auto recency = [](const Head& head) { return std::pair(head.heard_at, head.place); };
  for (const Head& head : heads_.all()) {
    const bool claims = !head.is_aside || head.has_returned;
    const bool differs =
        head.is_off || head.is_aside || (first != nullptr && first->contradicts(head));
    if (!claims || !differs || head.epoch() == 0) continue;
    if (latest == nullptr || recency(head) > recency(*latest)) latest = &head;
  }
  return latest;
}

ForkWatch::Paths ForkWatch::paths() const {
  std::vector<const Head*> followed;
  std::vector<const Head*> others;
  const bool is_disputed = fork_ || is_choosing();
  if (const Head* first = is_disputed ? own() : nullptr) followed = heads_.along(*first);
  for (const Head& head : heads_.all()) {
    if (!is_disputed && claim_of(head) == Claim::own) {
      followed.push_back(&head);
    } else if (!head.may_be_ended && std::ranges::count(followed, &head) == 0) {
      others.push_back(&head);
    }
  }
  return {tree_.proved_by(landmarks_of(followed)), tree_.proved_by(landmarks_of(others))};
}

std::optional<Successor> ForkWatch::successor() const {
  const Head* next = fork_ || is_choosing() ? rival() : nullptr;
  if (next == nullptr || !next->parting || !has_ruled_breaks() || needs_a_check(*next)) {
    return std::nullopt;
  }
  const Head* old = own();
  Successor successor = successor_of_head(store_, heads_, tree_, old, *next);
  const bool has_beginning = beginning_ && !beginning_->rival.contradicts(*successor.rival);
  successor.began_ns = has_beginning
                           ? beginning_->wall_ns
                           : beginning_of(next->manifest, *next->parting, runtime_.wall_ns());
  // The tracker heeds no sender that is behind the last one, which may have been of the rival.
  const std::optional<Duration> own_heard_at =
      std::max(manifests_.heard_at(), old != nullptr ? old->heard_at : std::nullopt);
  if (next->heard_at) successor.silent_for = runtime_.now() - *next->heard_at;
  successor.contested =
      own_heard_at && (!next->heard_at || *own_heard_at > *next->heard_at - kContestedWithin);
  return successor;
}

std::vector<Choice> ForkWatch::choices() const {
  std::vector<Choice> choices;
  if (!fork_ || !is_settled()) return choices;
  for (const Head* head : heads_.candidates(store_.applied().position)) {
    choices.push_back(choice_of(store_, heads_, head));
    choices.back().is_being_sent = head->heard_at > runtime_.now() - kRetiredHeardFor;
  }
  if (choices.empty()) choices.push_back(choice_of(store_, heads_, nullptr));
  return choices;
}

}  // namespace weir::office

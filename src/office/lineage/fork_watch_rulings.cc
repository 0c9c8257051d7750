// Which histories a ruling can choose between, and which way through the spans it has chosen.
#include <algorithm>

#include "base/wall.h"
#include "office/cluster/requests.h"
#include "office/lineage/choice.h"
#include "office/lineage/fork_watch.h"
#include "office/lineage/succession.h"

namespace weir::office {
namespace {

// A diode may deliver in batches that its plant cannot see.
constexpr Duration kBatchesWithin = 30s;
// Log time stands still for less in a failover, and for more in any restore.
constexpr Duration kRestoreTakes = 5s;
// A smaller error feigns no overlap.
constexpr Duration kFastBy = 1s;

// A rival's later head takes an earlier one's place, even if no hash links it to that one's tip.
const Head* head_for(const Descent& chosen, const Heads& heads) {
  if (const Head* head = heads.with(chosen.head.landmark())) return head;
  const auto later = std::ranges::find_if(heads.all(), &Head::is_chosen);
  return later == heads.all().end() ? nullptr : &*later;
}

// Whether its plant had sent its last file before the office heard of it. Such files have waited
// somewhere, so the order in which the histories came says nothing.
bool had_ended_by(const Fork& fork, const Head& head, const ManifestTracker& hearing) {
  const Duration offset = hearing.memory().lag.clock_offset.value_or(0s);
  return add_saturating(head.manifest.wall_ns, std::min(offset, 0ns).count()) < fork.found_ns;
}

// The longest time up to the last file in which the files came at the pace of their log time.
std::optional<Duration> paced_for(const std::map<Duration, Duration>& times) {
  constexpr Duration kAtLeast = 2s;
  for (const auto& [at, log_time] : times) {
    const Duration passed = times.rbegin()->first - at;
    if (passed >= kAtLeast && abs(times.rbegin()->second - log_time - passed) <= passed / 8)
      return passed;
  }
  return std::nullopt;
}

// Whether its clock is behind the parting, and so dates nothing.
bool has_a_useless_clock(const Head& rival) {
  return add_saturating(rival.manifest.wall_ns, Duration(kRestoreTakes).count()) <
         rival.parting->shared_boundary.wall_ns;
}

// Whether the store's history may itself have begun at the parting, as that of a restored plant.
// Its log time has then stood still since, while the time of day went on.
bool may_be_restored(const Parting& parting, const Boundary& newest, Duration clock_offset) {
  const Boundary& shared = parting.shared_boundary;
  const double stood_s = to_seconds(Duration(newest.wall_ns)) -
                         to_seconds(Duration(shared.wall_ns)) - to_seconds(newest.log_time) +
                         to_seconds(shared.log_time);
  return shared.position == Position{} || std::abs(stood_s) > to_seconds(kRestoreTakes) ||
         clock_offset > kRestoreTakes;
}

}  // namespace

void ForkWatch::note_newest_writes() {
  std::map<Landmark, Duration> known{{store_.applied().landmark(), runtime_.now()}};
  for (const Head& head : heads_.all()) known.emplace(head.tip(), runtime_.now());
  for (auto& [boundary, since] : known) {
    if (const auto before = known_since_.find(boundary); before != known_since_.end())
      since = before->second;
  }
  known_since_ = std::move(known);
}

void ForkWatch::note_beginning(const Head& rival) {
  const Descent history = descent_of(rival.manifest);
  if (!beginning_ || beginning_->rival.contradicts(history) ||
      history.head.position < beginning_->rival.head.position) {
    beginning_ = {history, beginning_of(rival.manifest, *rival.parting, runtime_.wall_ns())};
  }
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
  if (is_choosing()) return head_for(*record_.pending_break->followed, heads_);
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

const Manifest* ForkWatch::furthest_own() const {
  const Head* furthest = nullptr;
  for (const Head& head : heads_.all()) {
    if (claim_of(head) == Claim::own && (furthest == nullptr || head.tip() > furthest->tip()))
      furthest = &head;
  }
  return furthest != nullptr ? &furthest->manifest : nullptr;
}

// Files that have waited somewhere come at another pace than they were sent at, and then no more.
// Empty until that can be told.
std::optional<bool> ForkWatch::is_running(const Head& rival) const {
  std::map<Duration, Duration> times;
  for (const Head* head : heads_.along(rival))
    times.insert(head->log_times.begin(), head->log_times.end());
  if (times.empty()) return false;
  const auto [last_at, last_log_time] = *times.rbegin();
  const Duration silent_for = runtime_.now() - last_at;
  if (manifests_.heard_at() > last_at + kContestedWithin) return false;
  // Only arrival can date such a history then, unless its files came as a pile.
  const auto [first_at, first_log_time] = *times.begin();
  const Duration heard_for = last_at - first_at;
  if (has_a_useless_clock(rival) && heard_for >= kContestedWithin &&
      last_log_time - first_log_time <= heard_for + heard_for / 8) {
    return true;
  }
  const std::optional<Manifest>& own = manifests_.newest();
  if (silent_for >= (own ? silence_allowed(own->budget, kBatchesWithin) : kBatchesWithin))
    return false;
  if (const std::optional<Duration> paced = paced_for(times))
    return silent_for < *paced ? std::optional(true) : std::nullopt;
  return heard_for < 2 * kBatchesWithin ? std::nullopt : std::optional(false);
}

// Each of the two times is taken both by its plant's clock and by the office's. Empty while files
// that seem old may be either late, or those of a plant with a slow clock.
auto ForkWatch::end_of(const Head* old, const Head& rival) const -> std::optional<Dating> {
  const bool is_further = old != nullptr && old->tip().position > store_.applied().position;
  const Boundary& written = is_further ? old->manifest.head : store_.applied();
  const int64_t written_ns = written.wall_ns;
  if (written_ns == 0) return Dating{};
  const auto seconds = [](int64_t wall_ns) { return to_seconds(Duration(wall_ns)); };
  const Duration offset = manifests_.memory().lag.clock_offset.value_or(0s);
  const double offset_s = to_seconds(offset);
  const double sent_s = seconds(rival.manifest.wall_ns);
  const auto wall_s_at = [&](std::optional<Duration> at) {
    return seconds(runtime_.wall_ns()) - to_seconds(runtime_.now() - at.value_or(runtime_.now()));
  };
  const double heard_s = wall_s_at(rival.heard_at);
  const auto log_time_by = [&](double manifest_s, double late_s) {
    const double ago_s = manifest_s - (seconds(written_ns) + late_s);
    return from_seconds(std::clamp(to_seconds(rival.manifest.log_time) - ago_s, -4e9, 4e9));
  };
  // The offset takes this node's own error out. An overlap that a fast clock feigns only lists
  // conflicts, while one that is missed undoes later writes. So only a proved error counts.
  // The offset follows a step of this node's clock only slowly, since the files may be late. Those
  // that have not even kept pace say nothing of a clock.
  const double old_late_s = old != nullptr && old->heard_at && paced_for(own_log_times_)
                                ? wall_s_at(old->heard_at) - seconds(old->manifest.wall_ns)
                                : offset_s;
  const double by_old_clock_s = std::max(sent_s, heard_s - std::max(offset_s, old_late_s));
  const bool was_fast =
      seconds(written_ns) > by_old_clock_s + (seconds(runtime_.wall_ns()) - heard_s);
  const bool seems_older =
      !was_fast && rival.manifest.wall_ns != 0 &&
      sent_s < std::min(seconds(written_ns), by_old_clock_s - to_seconds(kContestedWithin));
  const std::optional<bool> is_on_time = seems_older ? is_running(rival) : true;
  if (!is_on_time) return std::nullopt;
  const bool is_fresh = std::abs(heard_s - sent_s) <= to_seconds(kContestedWithin);
  Dating dating{
      .end = {was_fast ? Duration::min() : log_time_by(*is_on_time ? by_old_clock_s : sent_s, 0),
              log_time_by(std::min(sent_s, heard_s), std::max(offset_s, 0.0))},
      .may_be_late = seems_older && *is_on_time && !is_fresh &&
                     may_be_restored(*rival.parting, written, offset)};
  // Nothing was written after this replica knew of it, whatever the old plant's clock said. That
  // takes a right clock here and a prompt diode, which the rival's clock must bear out.
  if (const auto known = known_since_.find(written.landmark());
      is_fresh && known != known_since_.end()) {
    const Duration bound =
        log_time_by(std::min(sent_s, heard_s), wall_s_at(known->second) - seconds(written_ns));
    dating.saw_a_fast_clock = bound + kFastBy < dating.end.earliest;
    if (dating.saw_a_fast_clock) dating.end = {bound, bound};
  }
  return dating;
}

std::optional<Successor> ForkWatch::successor() const {
  const Head* next = fork_ || is_choosing() ? rival() : nullptr;
  if (next == nullptr || !next->parting || !has_ruled_breaks() || needs_a_check(*next)) {
    return std::nullopt;
  }
  const Head* old = own();
  const std::optional<Dating> dating = end_of(old, *next);
  if (!dating) return std::nullopt;
  Successor successor = successor_of_head(store_, heads_, tree_, old, dating->end, *next);
  successor.may_be_late = dating->may_be_late;
  successor.saw_a_fast_clock = dating->saw_a_fast_clock;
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
  successor.came_late = fork_ && own_heard_at &&
                        next->heard_at < *own_heard_at - kContestedWithin &&
                        had_ended_by(*fork_, *next, manifests_);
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

// Which histories a ruling can choose between, and which way through the spans it has chosen.
#include <algorithm>

#include "office/cluster/requests.h"
#include "office/lineage/choice.h"
#include "office/lineage/fork_watch.h"
#include "office/lineage/succession.h"

namespace weir::office {
namespace {

// Each lengthens every report. The others are listed once a ruling has followed one of these.
constexpr size_t kFurtherRivalsMax = 4;

// A rival's later head takes an earlier one's place, even if no hash links it to that one's tip.
const Head* head_for(const Descent& chosen, const Heads& heads) {
  if (const Head* head = heads.with(chosen.head.landmark())) return head;
  const auto later = std::ranges::find_if(heads.all(), &Head::is_chosen);
  return later == heads.all().end() ? nullptr : &*later;
}

}  // namespace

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
  const std::vector<const Head*> all = rivals();
  return all.empty() ? nullptr : all.front();
}

// Each head of another history than the chain's own. The one that was heard last comes first.
std::vector<const Head*> ForkWatch::rivals() const {
  const Head* first = own();
  std::vector<const Head*> found;
  for (const Head& head : heads_.all()) {
    const bool claims = !head.is_aside || head.has_returned;
    const bool differs =
        head.is_off || head.is_aside || (first != nullptr && first->contradicts(head));
    if (claims && differs && head.epoch() != 0) found.push_back(&head);
  }
  std::ranges::stable_sort(found, std::greater(),
                           [](const Head* head) { return std::pair(head->heard_at, head->place); });
  return found;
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

std::optional<Successor> ForkWatch::successor_for(const Head& next) const {
  if (!next.parting || !has_ruled_breaks() || needs_a_check(next)) return std::nullopt;
  const Head* old = own();
  Successor successor = successor_of_head(store_, heads_, tree_, old, next);
  const bool is_further = old != nullptr && old->tip().position > store_.applied().position;
  successor.may_be_late =
      next.manifest.wall_ns < (is_further ? old->manifest.head : store_.applied()).wall_ns;
  const bool has_beginning = beginning_ && !beginning_->rival.contradicts(*successor.rival);
  successor.began_ns = has_beginning
                           ? beginning_->wall_ns
                           : beginning_of(next.manifest, *next.parting, runtime_.wall_ns());
  // The tracker heeds no sender that is behind the last one, which may have been of the rival.
  const std::optional<Duration> own_heard_at =
      std::max(manifests_.heard_at(), old != nullptr ? old->heard_at : std::nullopt);
  if (next.heard_at) successor.silent_for = runtime_.now() - *next.heard_at;
  successor.contested =
      own_heard_at && (!next.heard_at || *own_heard_at > *next.heard_at - kContestedWithin);
  return successor;
}

std::optional<Successor> ForkWatch::successor() const {
  const Head* next = fork_ || is_choosing() ? rival() : nullptr;
  return next != nullptr ? successor_for(*next) : std::nullopt;
}

std::vector<Successor> ForkWatch::further_successors() const {
  std::vector<const Head*> heads = fork_ && !is_choosing() ? rivals() : std::vector<const Head*>();
  std::vector<Successor> successors;
  if (heads.empty()) return successors;
  // A history may have several heads, and the furthest stands for it.
  std::vector<const Head*> listed{heads.front()};
  std::ranges::stable_sort(heads, std::greater(), &Head::tip);
  for (const Head* head : heads) {
    const auto differs = [&](const Head* other) { return other->contradicts(*head); };
    if (listed.size() > kFurtherRivalsMax || !std::ranges::all_of(listed, differs)) continue;
    listed.push_back(head);
    if (std::optional<Successor> found = successor_for(*head))
      successors.push_back(*std::move(found));
  }
  return successors;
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

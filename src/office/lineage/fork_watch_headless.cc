// Runs of spans that no head leads to, as when a gateway has passed on only its newest manifests.
// One gets a head of its own once it is known to be no rival's, so that a ruling shows it.
#include <algorithm>
#include <ranges>

#include "office/lineage/fork_watch.h"
#include "office/lineage/succession.h"

namespace weir::office {
namespace {

// Whether what a sender at `origin` had up to `last` is of `old`, even if that sender was `other`.
bool is_old_beside(const Descent& other, const Descent& old, const SpanOrigin& origin,
                   Position last) {
  const auto epoch = std::ranges::find(old.epochs, origin.epoch, &Epoch::id);
  if (epoch == old.epochs.end()) return false;
  if (last <= epoch->follows.position) return true;
  if (old.had_left(origin.epoch, origin.head.position)) return false;
  if (other.epochs.empty()) return true;
  const std::optional<Epoch> next = other.after(origin.epoch);
  return other.had_left(origin.epoch, origin.head.position) ||
         (next && next == old.after(origin.epoch)) ||
         lacks_an_epoch(other.epochs, {epoch, 1}, other.epochs.front().first, kNoEnd);
}

std::vector<const Head*> all_but(const std::vector<const Head*>& some, const Heads& heads) {
  std::vector<const Head*> others;
  for (const Head& head : heads.all()) {
    if (std::ranges::count(some, &head) == 0) others.push_back(&head);
  }
  return others;
}

Descent within(const std::vector<Epoch>& epochs, Descent end) {
  const auto has_begun = [&](const Epoch& epoch) { return epoch.first <= end.head.position; };
  std::ranges::copy_if(epochs, std::back_inserter(end.epochs), has_begun);
  return end;
}

}  // namespace

void ForkWatch::vouch_for_headless_runs() {
  senders_.erase(senders_.begin(), senders_.lower_bound({store_.applied().position + 1, 0}));
  const Head* other = fork_ && !record_.pending_break ? rival() : nullptr;
  if (other == nullptr) return;
  // No run of the old lineage can be a rebuilt plant's.
  if (other->manifest.lineage != store_.lineage()) vouch_for_held_runs();
  const uint64_t lineage = own() != nullptr ? own()->manifest.lineage : store_.lineage();
  if (other->manifest.lineage != lineage && !has_set_any_aside()) {
    const auto is_ours = [&](const TreeSpan& span) {
      return lineage != 0 && span.lineage == lineage;
    };
    for (const Descent& end : headless_ends(is_ours)) add(head_of(end));
  }
  credit_to_its_sender(*other);
  const Head* old = own();
  if (old == nullptr) return;
  const std::vector<const Head*> along = heads_.along(*old);
  const std::vector<const Head*> others = all_but(along, heads_);
  std::vector<SignedHead> found = heads_by_senders(along, others);
  if (found.empty()) found = heads_by_hashes(*old, others);
  if (found.empty()) found = heads_by_place(*other, *old, others);
  for (SignedHead& head : found) add(std::move(head));
}

// The rival has what was sent in an epoch that no other history had.
void ForkWatch::credit_to_its_sender(const Head& rival) {
  const std::vector<const Head*> others = all_but(heads_.along(rival), heads_);
  const Descent history = descent_of(rival.manifest);
  const auto is_only_its_own = [&](uint64_t id) {
    const auto epoch = std::ranges::find(history.epochs, id, &Epoch::id);
    return epoch != history.epochs.end() && std::ranges::count(store_.epochs(), *epoch) == 0 &&
           std::ranges::none_of(others, [&](const Head* other) {
             return std::ranges::count(other->manifest.epochs, *epoch) > 0;
           });
  };
  Landmarks& landmarks = std::ranges::find(heads_.all(), rival.id, &Head::id)->landmarks;
  for (const auto& [last, origin] : senders_) {
    if (origin.head < rival.tip() && !history.had_left(origin.epoch, origin.head.position) &&
        tree_.spans().contains(last) && is_only_its_own(origin.epoch)) {
      landmarks.insert(last);
    }
  }
}

// Unless there is a sign of a third history, a span that lies before the old one's end is that
// one's in two places: before an election or a boundary that both share, and beyond the end of a
// rival that is being heard.
std::vector<SignedHead> ForkWatch::heads_by_place(const Head& rival, const Head& old,
                                                  const std::vector<const Head*>& others) const {
  const auto is_a_third = [&](const Head* other) {
    return other->contradicts(rival) || other->tip() > rival.tip();
  };
  if (has_set_any_aside() || std::ranges::any_of(others, is_a_third) || !rival.contradicts(old))
    return {};
  Position shared;
  for (const Epoch& epoch : old.manifest.epochs) {
    if (std::ranges::count(rival.manifest.epochs, epoch) > 0) shared = epoch.follows.position;
  }
  const Landmarks olds = tree_.proved_by(landmarks_of(heads_.along(old)));
  for (const Landmark& landmark : tree_.proved_by(landmarks_of(heads_.along(rival)))) {
    if (olds.contains(landmark)) shared = std::max(shared, landmark.position);
  }
  const bool is_heard = rival.heard_at >= runtime_.now() - kContestedWithin;
  const Landmarks rivals_next = tree_.continuing({rival.tip()});
  const auto is_old = [&](const TreeSpan& span) {
    const std::optional<Descent> end = span.descent();
    if (!end || end->lineage != old.manifest.lineage) return false;
    return span.last.position <= shared ||
           (is_heard && Range{rival.tip().position, old.tip().position}.covers(span.range()) &&
            end->head.wall_ns < rival.manifest.head.wall_ns && !rivals_next.contains(span.last) &&
            !senders_.contains(span.last));
  };
  std::vector<SignedHead> heads;
  for (const Descent& end : headless_ends(is_old)) {
    const bool is_shared = end.head.position <= shared;
    heads.push_back(head_of(is_shared ? within(old.manifest.epochs, end) : end));
    if (!is_shared) heads.back().lacks = {rival.tip()};
  }
  return heads;
}

// One for each epoch, at the furthest span that was sent in it.
std::vector<SignedHead> ForkWatch::heads_by_senders(const std::vector<const Head*>& old,
                                                    const std::vector<const Head*>& others) const {
  if (senders_.empty() || others.empty()) return {};
  const auto knowledge = [](const Head* head) {
    return std::pair(head->epoch() != 0, head->tip());
  };
  const Descent history = descent_of(std::ranges::max(old, {}, knowledge)->manifest);
  const auto is_old = [&](const TreeSpan& span) {
    const auto sender = senders_.find(span.last);
    if (sender == senders_.end()) return false;
    const SpanOrigin& origin = sender->second;
    return !is_retired(origin.epoch, origin.head.position) &&
           std::ranges::all_of(others, [&](const Head* other) {
             return is_old_beside(descent_of(other->manifest), history, origin, span.last.position);
           });
  };
  std::map<uint64_t, size_t> by_epoch;
  std::vector<SignedHead> heads;
  for (const Descent& end : headless_ends(is_old)) {
    const auto [index, is_new] =
        by_epoch.emplace(senders_.at(end.head.landmark()).epoch, heads.size());
    if (is_new) heads.push_back(head_of(within(history.epochs, end)));
    heads[index->second].landmarks.insert(end.head.landmark());
  }
  return heads;
}

// What goes on from a boundary that no other history has.
std::vector<SignedHead> ForkWatch::heads_by_hashes(const Head& old,
                                                   const std::vector<const Head*>& others) const {
  // A leader that has yet to save anything differs from the others only by its election.
  if (old.epoch() != 0 && old.manifest.epochs.back().first > old.tip().position) return {};
  Landmarks lacked;
  for (const Head* other : others) {
    if (!other->contradicts(old)) return {};
    if (other->epoch() == 0 || other->manifest.epochs.back().first <= other->tip().position)
      lacked.insert(other->tip());
  }
  const Landmarks later = tree_.continuing({old.tip()});
  if (later.empty()) return {};
  std::vector<SignedHead> heads;
  for (const Descent& end :
       headless_ends([&](const TreeSpan& span) { return later.contains(span.last); }))
    heads.emplace_back(head_of(end)).lacks = lacked;
  return heads;
}

// In each run that no head leads to, the last span that `counts`. The furthest comes first.
std::vector<Descent> ForkWatch::headless_ends(
    const std::function<bool(const TreeSpan&)>& counts) const {
  Paths known = paths();
  std::vector<Descent> ends;
  for (const auto& [last, span] : tree_.spans() | std::views::reverse) {
    if (!known.followed.contains(last) && !known.others.contains(last) && counts(span)) {
      const std::optional<Descent> end = span.descent();
      if (!end) continue;
      ends.push_back(*end);
      known.followed.insert(last);
    }
    if (known.followed.contains(last)) known.followed.insert(span.after);
  }
  return ends;
}

void ForkWatch::vouch_for_held_runs() {
  Landmarks ends;
  for (const auto& [last, span] : tree_.spans()) {
    if (span.is_held && tree_.ends_a_run(last)) ends.insert(last);
  }
  if (!ends.empty()) vouch_for_held(ends);
}

// A held run that no head is known to lead to stands for itself.
void ForkWatch::vouch_for_held(const Landmarks& ends) {
  const std::vector<Descent> found =
      headless_ends([&](const TreeSpan& span) { return span.is_held && ends.contains(span.last); });
  for (const Descent& end : found | std::views::reverse) add(head_of(end));
}

}  // namespace weir::office

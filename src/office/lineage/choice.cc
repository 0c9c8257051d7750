#include "office/lineage/choice.h"

#include <algorithm>

#include "link/format/resend_code.h"
#include "office/lineage/succession.h"

namespace weir::office {
namespace {

Descent applied_history(const OfficeStore& store) {
  const std::span<const Epoch> all = store.epochs();
  const std::span<const Epoch> listed = all.last(std::min(all.size(), kEpochsListed));
  return {store.lineage(), {listed.begin(), listed.end()}, store.applied()};
}

// What a history lacks between `after` and `last`, if it has these runs.
std::vector<Range> gaps_in(const std::vector<Range>& runs, Position after, Position last) {
  std::vector<Range> gaps;
  for (const Range& run : runs) {
    if (run.after > after && after < last) gaps.push_back({after, std::min(run.after, last)});
    after = std::max(after, run.last);
  }
  if (after < last) gaps.push_back({after, last});
  return gaps;
}

// Whether the rival has the gap, or a part of it that reaches to its end.
// Only a hash proves that, so this may be wrong until the plant has sent the gap's end.
bool may_fill(const Head& rival, const std::vector<Range>& sent, const Head& old, Range gap) {
  const auto through_the_gap = [&](const Head& head) {
    return Descent{head.manifest.lineage, head.manifest.epochs, {.position = gap.last}};
  };
  const auto has_its_end = [&](Range run) { return run.covers({gap.last - 1, gap.last}); };
  return !rival.is_off && rival.manifest.lineage == old.manifest.lineage &&
         rival.manifest.kept_after.position < gap.last && rival.tip().position > gap.last &&
         gap.last < old.tip().position &&
         !through_the_gap(rival).contradicts(through_the_gap(old)) &&
         std::ranges::none_of(sent, has_its_end);
}

// The rival's boundaries that a history which ends at `old_end` cannot go on to have.
Landmarks only_rivals(const Heads& heads, const SpanTree& tree, const Head& rival, const Head* old,
                      Position old_end) {
  const std::optional<Landmark> apart = rival.parting->apart;
  Position from = apart ? std::min(apart->position, old_end + 1) : old_end + 1;
  if (old != nullptr && old->manifest.lineage != rival.manifest.lineage) from = Position{1};
  Landmarks landmarks = tree.proved_by(landmarks_of(heads.along(rival)));
  landmarks.erase(landmarks.begin(), landmarks.lower_bound({from, 0}));
  landmarks.insert(rival.tip());
  return landmarks;
}

// What the ruling would newly set aside, of the spans that have been received.
std::optional<Range> left_out_by(const std::set<Tip>& set_aside, const Heads& heads,
                                 const SpanTree& tree, Position applied, const Head* old,
                                 const Head& rival) {
  const std::vector<const Head*> olds =
      old != nullptr ? heads.along(*old) : std::vector<const Head*>();
  std::vector<const Head*> kept = heads.along(rival);
  std::ranges::copy(olds, std::back_inserter(kept));
  const Landmarks shown = tree.proved_by(landmarks_of(kept));
  std::optional<Range> left;
  const auto add = [&](Range range) {
    left = {std::min(left.value_or(range).after, range.after),
            std::max(left.value_or(range).last, range.last)};
  };
  Landmarks claimed;
  for (const Head& head : heads.all()) {
    claimed.insert(head.landmarks.begin(), head.landmarks.end());
    if (head.is_aside || !set_aside.contains({head.epoch(), head.tip()})) continue;
    const Landmarks own = tree.proved_by(head.landmarks);
    const Position shared = head.parting.value_or(Parting{}).shared.position;
    for (const auto& [last, span] : tree.spans()) {
      if (own.contains(last) && !shown.contains(last) && last.position > shared)
        add({std::max(span.after.position, shared), last.position});
    }
  }
  claimed = tree.proved_by(std::move(claimed));
  // A span without a head may be the rival's, which sends all again. If it is the old history's and
  // lies before that one's end, then it is shown, or falls in a gap that is a risk of its own.
  const Position old_end = std::max(applied, old != nullptr ? old->tip().position : applied);
  const Landmarks rivals_next = tree.continuing(only_rivals(heads, tree, rival, old, old_end));
  const Landmarks shown_next = tree.continuing(shown);
  const std::vector<Range> old_runs = tree.ranges_of(tree.proved_by(landmarks_of(olds)));
  for (const auto& [last, span] : tree.spans()) {
    const auto covers_it = [range = span.range()](Range run) { return run.covers(range); };
    if (claimed.contains(last) || rivals_next.contains(last) ||
        (shown_next.contains(last) && std::ranges::any_of(old_runs, covers_it))) {
      continue;
    }
    if (span.is_held || last.position > old_end ||
        span.after.position > std::max(applied, rival.tip().position))
      add(span.range());
  }
  return left;
}

}  // namespace

Choice choice_of(const OfficeStore& store, const Heads& heads, const Head* chosen) {
  Choice choice{{chosen != nullptr ? descent_of(chosen->manifest) : applied_history(store)}};
  const std::vector<const Head*> along =
      chosen != nullptr ? heads.along(*chosen) : std::vector<const Head*>();
  std::vector<Epoch> own =
      chosen != nullptr && chosen->is_off ? std::vector<Epoch>() : store.epochs();
  for (const Head* head : along) std::ranges::copy(head->manifest.epochs, std::back_inserter(own));
  for (const Head& head : heads.all()) {
    const bool is_shared = head.parting && head.parting->shared == head.tip() && !head.is_aside &&
                           (chosen == nullptr || !chosen->contradicts(head));
    if (is_shared || std::ranges::count(along, &head) > 0) continue;
    if (chosen != nullptr && chosen->landmarks.contains(head.tip())) continue;
    choice.path.set_aside.insert({head.epoch(), head.tip()});
    if (head.is_off && head.parting && head.parting->apart &&
        (chosen == nullptr || !chosen->is_off)) {
      choice.path.set_aside.insert({head.epoch(), *head.parting->apart});
    }
    for (const Epoch& epoch : head.manifest.epochs) {
      // A head without epochs says nothing of whose an epoch is that began before it.
      const bool may_be_own =
          chosen != nullptr && chosen->epoch() == 0 && &epoch != &head.manifest.epochs.back();
      const bool is_forgotten =
          !own.empty() && epoch.first < std::ranges::min(own, {}, &Epoch::first).first;
      if (std::ranges::count(own, epoch) == 0 && !may_be_own && !is_forgotten) {
        choice.retired_epochs.insert(epoch.id);
      }
    }
  }
  return choice;
}

Successor successor_of_head(const OfficeStore& store, const Heads& heads, const SpanTree& tree,
                            const Head* old, const Head& rival) {
  const Landmarks proved = tree.proved_by(landmarks_of(heads.along(rival)));
  const std::vector<Range> sent = tree.ranges_of(proved);
  // The pool may have what the plant no longer does.
  Manifest manifest = rival.manifest;
  for (const Range& run : sent) {
    const Position kept_after = manifest.kept_after.position;
    if (run.after < kept_after && kept_after <= run.last) manifest.kept_after = {run.after};
  }
  // The plant's landmarks thin out, but its spans here still show the seal in which the two parted.
  Parting parting = *rival.parting;
  for (const auto& [last, span] : tree.spans()) {
    if (span.is_sealed() && proved.contains(last) && span.after.position <= parting.shared.position)
      parting.seal = std::max(parting.seal, span.after.position);
  }
  Successor successor = successor_of_fork(
      store, manifest, parting, old != nullptr ? old->manifest.epochs : std::vector<Epoch>());
  // A plant that is lost before its first seal never sends the shared ticks of that seal again.
  for (const Range& run : sent) {
    const Position shared = parting.shared.position;
    if (run.after <= shared && shared < run.last)
      successor.facts.new_after = std::max(successor.facts.new_after, run.after);
  }
  Choice choice = choice_of(store, heads, &rival);
  successor.set_aside = std::move(choice.path.set_aside);
  std::ranges::copy(choice.retired_epochs, std::back_inserter(successor.retired_epochs));
  successor.left_out =
      left_out_by(successor.set_aside, heads, tree, store.applied().position, old, rival);
  if (const std::vector<Range> lacking =
          gaps_in(sent, parting.shared.position, rival.tip().position);
      !lacking.empty())
    successor.rival_gaps = {lacking.front().after, lacking.back().last};
  if (old == nullptr) return successor;

  successor.old = descent_of(old->manifest);
  const std::vector<const Head*> along = heads.along(*old);
  const std::vector<Range> gaps =
      gaps_in(tree.ranges_of(tree.proved_by(landmarks_of(along))), store.applied().position,
              std::ranges::max(along, {}, &Head::tip)->tip().position);
  if (gaps.empty()) return successor;
  successor.old_gaps = {store.shown(gaps.front().after), store.shown(gaps.back().last)};
  std::optional<Range> fillable;
  for (const Range& gap : gaps) {
    const Range kept{std::max(gap.after, rival.manifest.kept_after.position), gap.last};
    if (may_fill(rival, sent, *old, gap)) fillable = {fillable.value_or(kept).after, gap.last};
  }
  if (fillable) successor.resend_code = resend_code(store.source(), manifest.lineage, *fillable);
  successor.plant_has_gap = fillable.has_value();
  return successor;
}

}  // namespace weir::office

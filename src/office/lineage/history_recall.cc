#include "office/lineage/history_recall.h"

#include <algorithm>

#include "office/lineage/succession.h"

namespace weir::office {

HistoryRecall::HistoryRecall(const OfficeStore& store, bool has_memory, int64_t wall_ns)
    : store_(store), blank_(!has_memory), opened_ns_(wall_ns) {
  note_what_is_held();
}

void HistoryRecall::note_what_is_held() {
  if (std::vector<Range> runs = store_.held_runs(); !runs.empty()) opening_runs_ = std::move(runs);
}

// Only before the first plant has been heard is it sure that none of the held spans are its own.
std::optional<Descent> HistoryRecall::from_held_spans(const Descent& heard) {
  if (!blank_ || first_heard_ || heard.epochs.empty()) return std::nullopt;
  first_heard_ = heard.head.position;
  if (!holds_from_before()) return std::nullopt;
  std::optional<Descent> held = store_.held_history_unlike(heard);
  blank_ = !held;
  return held;
}

std::optional<Descent> HistoryRecall::from_refusal(Range range, const Descent& own) {
  if (!blank_ || !holds_from_before() || range.after > held_at_opening() || own.epochs.empty()) {
    return std::nullopt;
  }
  // The range may also touch spans of `own`, which have been held since.
  const Position from = std::max(range.after, store_.applied().position + 1);
  if (const auto run = std::ranges::lower_bound(opening_runs_, from, {}, &Range::last);
      run != opening_runs_.end() && run->after <= range.last) {
    range.after = std::max(range.after, run->after + 1);
  }
  std::optional<Descent> held = store_.held_history_that_refused(range, own);
  blank_ = !held;
  if (held) refused_ = own;
  return held;
}

std::optional<Descent> HistoryRecall::from_witness(
    const std::vector<const ReplicaReport*>& peers) const {
  for (const ReplicaReport* peer : peers) {
    const Descent& own = peer->own;
    if (!peer->is_blank && !own.has_unseen_epoch() && own.contradicts(refused_) &&
        own.head.position >= held_at_opening() &&
        !store_.contradicts(own.lineage, own.epochs, own.head) &&
        !store_.held_history_unlike(own)) {
      return own;
    }
  }
  return std::nullopt;
}

std::optional<Descent> HistoryRecall::from_peers(const std::vector<const ReplicaReport*>& peers,
                                                 uint64_t rulings) {
  if (!blank_) return std::nullopt;
  const Descent* furthest = nullptr;
  for (const ReplicaReport* peer : peers) {
    const Descent& own = peer->own;
    if (!peer->fork || peer->fork->rulings != rulings || own.epochs.empty() ||
        (peer->is_blank && peer->fork->found_ns >= opened_ns_) ||
        store_.contradicts(own.lineage, own.epochs, own.head)) {
      continue;
    }
    if (furthest != nullptr && furthest->contradicts(own)) {
      blank_ = false;
      return std::nullopt;
    }
    if (furthest == nullptr || own.head.position > furthest->head.position) furthest = &own;
  }
  if (furthest == nullptr || (holds_from_before() && store_.held_history_unlike(*furthest))) {
    return std::nullopt;
  }
  return *furthest;
}

// Hashes run, so a plant that has one of those spans has the real history up to there.
bool HistoryRecall::is_borne_out(const Manifest& heard, const Descent& own) const {
  const auto unseen = std::ranges::find(own.epochs, kUnseenEpoch, &Epoch::id);
  if (unseen == own.epochs.end() || heard.epochs.empty()) return false;
  const auto is_held = [&](const Landmark& landmark) {
    return landmark.position > unseen->first && landmark.position <= own.head.position &&
           store_.holds_span_ending_at(landmark);
  };
  return std::ranges::any_of(landmarks_in(heard), is_held) &&
         !store_.contradicts(heard.lineage, heard.epochs, heard.head) &&
         !store_.held_history_unlike(descent_of(heard));
}

void HistoryRecall::heed_store(bool is_forked) {
  // These are copies from peers. During a fork, a peer may have strayed.
  if (blank_ && !first_heard_ && !is_forked) note_what_is_held();
  if (first_heard_ && store_.applied().position >= *first_heard_ && !holds_from_before()) {
    blank_ = false;
  }
}

}  // namespace weir::office

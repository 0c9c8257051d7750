#include "office/lineage/history_recall.h"

namespace weir::office {

HistoryRecall::HistoryRecall(const OfficeStore& store, bool has_memory, int64_t wall_ns)
    : store_(store), blank_(!has_memory), opened_ns_(wall_ns) {
  for (const Range& run : store.holdings().held) held_at_opening_ = run.last;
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
  if (!blank_ || !holds_from_before() || range.after > held_at_opening_ || own.epochs.empty()) {
    return std::nullopt;
  }
  std::optional<Descent> held = store_.held_history_that_refused(range, own);
  blank_ = !held;
  return held;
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

void HistoryRecall::heed_store() {
  if (first_heard_ && store_.applied().position >= *first_heard_ && !holds_from_before()) {
    blank_ = false;
  }
}

}  // namespace weir::office

// Across a gap, a replica takes the first history that it hears for the chain's own. One that opens
// with no memory, as an emptied, new or restored one does, may by then hear only a rival. This
// finds it a better witness: the spans that it holds, or its peers.
#pragma once

#include "office/cluster/report.h"
#include "store/office_store.h"

namespace weir::office {

class HistoryRecall {
 public:
  // `store` has just been opened.
  HistoryRecall(const OfficeStore& store, bool has_memory, int64_t wall_ns);

  // Whether the replica's choice of history is still a guess.
  bool is_blank() const { return blank_; }
  // The end of what the store held behind gaps when it opened, or copied before it heard a plant.
  // That may be from a backup, and the only copy.
  Position held_at_opening() const {
    return opening_runs_.empty() ? Position{} : opening_runs_.back().last;
  }

  // For each plant that is heard. Gives the history of those held spans, if it is another.
  std::optional<Descent> from_held_spans(const Descent& heard);
  // The same, once the store has refused what `own` has at `range`. If the two parted in a gap, and
  // no epoch began in what is held, nothing shows it sooner.
  std::optional<Descent> from_refusal(Range range, const Descent& own);
  // During a fork. Gives the history of the peers that knew the chain earlier, if they agree.
  std::optional<Descent> from_peers(const std::vector<const ReplicaReport*>& peers,
                                    uint64_t rulings);
  // After `from_refusal`: the history of a peer that has heard the plant of those spans, if any.
  std::optional<Descent> from_witness(const std::vector<const ReplicaReport*>& peers) const;
  // Whether `own` rests on kUnseenEpoch, and `heard` is the history that this stood for.
  bool is_borne_out(const Manifest& heard, const Descent& own) const;
  // Call it when the store has changed. Once that has caught up, it is the witness.
  void heed_store(bool is_forked);
  // An operator has said which history is the chain's.
  void heed_ruling() { blank_ = false; }

 private:
  void note_what_is_held();
  bool holds_from_before() const { return held_at_opening() > store_.applied().position; }

  const OfficeStore& store_;
  bool blank_;
  int64_t opened_ns_;
  std::vector<Range> opening_runs_;
  Descent refused_;                      // the plant that the held spans have refused
  std::optional<Position> first_heard_;  // the head of the first plant
};

}  // namespace weir::office

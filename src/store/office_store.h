// An office replica's store. Its spans come from the diode in any order, so it judges each one,
// holds those beyond a gap, and can go on with another lineage.
#pragma once

#include <span>

#include "store/store.h"

namespace weir {

class OfficeStore final : public Store {
 public:
  // As Store::recover, so call it before the loop starts or on a lane.
  static Result<std::unique_ptr<OfficeStore>> open(Environment environment,
                                                   const StoreOptions& options);

  // Whether a span of this range would add or repair anything. Lets a packet be dropped unread.
  bool wants(Range range, SpanKind kind) const;

  // Verifies untrusted `bytes` on a lane, judges them and stores them. After `apply`, `applied`
  // has passed the span; after `hold`, a sealed span is on disk. Errors are `corrupt`, `too_new`,
  // `invalid` (another source's), `no_space` and `io_error`. The caller bounds what is in flight.
  void offer(SharedBytes bytes, Callback<Result<Verdict>> done);

  // Whether the plant decodes each live span before it sends it (span/copy_check.h). Until this
  // says so, `offer` does.
  void expect_proofread_spans(bool proofread);

  // Whether a plant that has reached `newest` through `epochs` has a history other than the
  // applied one. `epochs` are its last few, oldest first.
  bool contradicts(uint64_t lineage, std::span<const Epoch> epochs, const Boundary& newest) const;

  // Where the nearest held sealed span begins: the first place to go on from, past a lost range.
  std::optional<Position> first_held_seal() const;

  // Forgets and removes all held spans, as when they may be from a history that was ruled out.
  void drop_held();

  // Compares a plant's row checksum with this store's own seal of the range. Empty if there is
  // none to compare (yet, or any more). A mismatch raises an alarm, and the file is not read again.
  std::optional<bool> check_seal(Range range, uint64_t row_checksum);

  // Durably ends the newest lineage at `facts.old_last`, the highest `applied` of any replica, and
  // begins the next, which inherits the sealed spans held beyond a skipped gap. Does nothing if the
  // store has more than `breaks_before` breaks, so it is safe to repeat. Peers learn of the break
  // through SpanExchange.
  void start_lineage(uint64_t breaks_before, LineageBreak facts, Callback<Status> done);
  const std::vector<LineageBreak>& breaks() const;
  // Oldest first; one more than there are breaks.
  std::vector<LineageExtent> lineages() const;

  // Walks all held spans, of which a catch-up has thousands.
  Holdings holdings() const;
  // Their `era` and `applied`, without that walk.
  EraPosition complete_through() const;
  // Whether a peer with these holdings has something that this store lacks.
  bool lacks(const Holdings& peer) const;

  // The end of a complete lineage, if proved damage reaches beyond it. No peer need have that.
  std::optional<EraPosition> damage_past_an_end() const;
  // Removes that lineage's damaged files from `from` on. Once the store is opened again they are a
  // gap, and what follows them is held.
  void give_up_damage(EraPosition from, Callback<Status> done);

  std::vector<Alarm> alarms() const override;

 private:
  OfficeStore() = default;

  std::optional<Range> mismatch_;  // the latest seal that differed from the plant's
  Lifetime lifetime_;
};

}  // namespace weir

// An office replica's store. Its spans come from the diode in any order, so it judges each one,
// holds those beyond a gap, and can go on with another lineage.
#pragma once

#include <span>

#include "store/common/descent.h"
#include "store/common/holdings.h"
#include "store/common/lineage_break.h"
#include "store/store.h"

namespace weir {

// The holes in an era that a break has ended. Reads stop at the first.
struct EarlierGap {
  uint64_t era = 0;
  uint64_t lineage = 0;
  std::vector<Gap> gaps;   // not empty; at the era's end, only the position of `last` is known
  uint64_t offset = 0;     // from its plant positions to shown ones
  Position resumes_after;  // where the nearest held sealed span begins, or else the era ends
};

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

  // Whether a plant that has reached `newest` through `epochs` has a history other than the
  // applied one. `epochs` are its last few, oldest first.
  bool contradicts(uint64_t lineage, std::span<const Epoch> epochs, const Boundary& newest) const;

  // Where the nearest held sealed span begins: the first place to go on from, past a lost range.
  std::optional<Position> first_held_seal() const;

  // The same for a span of either kind, after any that are next in line and only wait for names.
  std::optional<Position> first_held_span() const;

  // The last of them at which an applied span ends, or 0.
  Position last_end_among(std::span<const Landmark> landmarks) const;

  // Moves the newest lineage's chosen held spans, or else all, to the pool.
  void pool_held(const std::function<bool(const SpanHeader&)>& chosen = {});

  std::optional<EarlierGap> earlier_gap() const;
  // Up to here, the plant that is followed now has the history of that earlier era too.
  Position shared_with_newest(size_t era) const;
  // The damaged ranges of complete earlier eras that this plant can mend, in order.
  std::vector<Range> shared_damage() const;
  // What to remove, once the store is closed, so that this era is fetched again.
  std::vector<std::string> folders_made_from(size_t era) const;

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
  uint64_t hash_at_position() const;
  Position shown_in(size_t era, Position plant_position) const;
  // The last era that shows anything, and its last boundary.
  std::optional<std::pair<size_t, Boundary>> last_shown() const;
  // Whether a peer with these holdings has something that this store lacks.
  bool lacks(const Holdings& peer) const;

  // The end of a complete lineage, if proved damage reaches beyond it. No peer need have that.
  std::optional<EraPosition> damage_past_an_end() const;
  // Whether it stops short of a file that the disk has failed to read, and that may be sound.
  bool stops_at_unread_file() const;
  // The same for one that it could not open, for whatever reason.
  bool stops_at_lost_file() const;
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

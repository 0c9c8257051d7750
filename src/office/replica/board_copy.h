// One replica's store, as the board sees it: what it reports, and its rows at a board's point.
//
// It needs no gate. An old or empty disk just lacks the point, and one that has followed another
// history has another hash there.
#pragma once

#include <deque>
#include <map>

#include "board/report.h"
#include "store/office_store.h"

namespace weir::office {

// The board's `ruling` for a chain with so many lineage breaks, and acceptances of its clocks.
inline uint64_t board_ruling(size_t breaks, uint64_t acceptances) { return breaks + acceptances; }

// Lives on the loop, and may be destroyed at any time, but not after its store. A read that is
// under way then still ends.
class BoardCopy {
 public:
  using Send = std::function<void(board::Report)>;

  BoardCopy(Runtime& runtime, const OfficeStore& store, Send send)
      : runtime_(runtime), store_(store), send_(std::move(send)) {}

  // The chain, on the latest settled board.
  void follow(const board::Chain& chain);
  // Call it when the store has changed, and every tick. `through_ns` goes with the store's present
  // position, and is empty while it is withheld.
  void advance(uint64_t clock_acceptances, std::optional<int64_t> through_ns);

  // The rows up to exactly the point of `chain`, which is from a board that has passed the barrier.
  // After `unavailable`, another replica may have them, or this one under a later board.
  void read(const board::Chain& chain, Callback<Result<SnapshotPtr>> done);

 private:
  struct Kept {
    SnapshotPtr snapshot;
    std::vector<HiddenRows> hidden;
    Duration made_at{};
  };

  uint64_t ruling() const { return board_ruling(store_.breaks().size(), clock_acceptances_); }
  void note_tip(std::optional<int64_t> through_ns);
  bool is_wanted(Position position) const;
  board::Report make_report() const;
  bool is_news(const board::Report& report) const;
  void report();
  void look_up(Position position);

  Runtime& runtime_;
  const OfficeStore& store_;
  Send send_;
  uint64_t clock_acceptances_ = 0;
  board::Point point_;              // the board's
  std::vector<Position> wanted_;    // that, and what the board asks about
  uint64_t stood_under_ = 0;        // a ruling
  std::deque<board::Point> stood_;  // from the board's point on, and last the tip
  std::map<Position, uint64_t> passed_;
  Position floor_;
  std::optional<board::Report> sent_;
  Duration look_up_at_ = Duration::min();
  Kept kept_;  // what the last read got
  Lifetime lifetime_;
};

}  // namespace weir::office

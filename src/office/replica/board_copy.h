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

// Lives on the loop, and may be destroyed at any time, but not after its store. A read that is
// under way then still ends.
class BoardCopy {
 public:
  // How the store stands to the point of the latest board.
  enum class Stand : uint8_t {
    unknown,  // it is under another ruling, or has yet to look
    behind,
    has_it,  // or it has expired
    astray,  // it has come past that position by another history
  };

  // `changed` runs when `last_report` has news for the board.
  BoardCopy(Runtime& runtime, const OfficeStore& store, std::function<void()> changed)
      : runtime_(runtime), store_(store), changed_(std::move(changed)) {}

  // The chain, on the latest settled board.
  void follow(const board::Chain& chain);
  // Call it when the store has changed, and every tick. The store has applied `ruling`.
  // `through_ns` goes with its present position, and so does `lag`.
  void advance(uint64_t ruling, std::optional<int64_t> through_ns,
               std::optional<Duration> lag = {});
  // In place of `advance`, while the store must count for no point and serve no read.
  void withdraw();

  // Empty once it is withdrawn.
  const std::optional<board::Report>& last_report() const { return sent_; }
  Stand stand() const;
  const board::Chain& chain() const { return chain_; }
  // For how long the store has had more than that.
  Duration beyond_for(Position position) const;

  // The most that a read up to there lags, by when the store last stood there or before.
  std::optional<Duration> lag_at(Position position) const;

  // For finding a boundary, which may wait for the cold store. No read queues behind that.
  Lane look_up_lane() const { return "look-up-" + store_.source(); }

  // Why `read` would fail at once, though the replica may soon catch up.
  Status check(uint64_t ruling, const board::Point& point) const;
  // The rows up to exactly `point`. After `unavailable`, another replica may have them, or this one
  // under a later board.
  void read(uint64_t ruling, const board::Point& point, Callback<Result<SnapshotPtr>> done);

 private:
  struct Stood {
    board::Point point;
    Duration since{};
    std::optional<Duration> current_at;  // it had all that the plant had saved by then
  };
  struct Kept {
    SnapshotPtr snapshot;
    Duration made_at{};
  };

  void note_tip(uint64_t ruling, std::optional<int64_t> through_ns);
  bool is_wanted(Position position) const;
  std::optional<uint64_t> hash_at(Position position) const;
  board::Report make_report() const;
  bool is_news(const board::Report& report) const;
  void report();
  void look_up(Position position);
  void keep(SnapshotPtr snapshot);
  void drop_stale_snapshots();

  Runtime& runtime_;
  const OfficeStore& store_;
  std::function<void()> changed_;
  board::Chain chain_{.standing = board::Standing::inherited};
  std::vector<Position> wanted_;  // the board's point, and what it asks about
  uint64_t stood_under_ = 0;      // a ruling
  std::deque<Stood> stood_;       // from just before the board's point, and last the tip
  std::map<Position, uint64_t> passed_;
  Position floor_;
  std::optional<board::Report> sent_;
  Duration look_up_at_ = Duration::min();
  // While the chain is being read: its last tips, which are about to become points.
  std::deque<Kept> kept_;
  std::vector<HiddenRows> kept_hidden_;  // what those leave out
  Duration read_at_ = Duration::min();
  Lifetime lifetime_;
};

}  // namespace weir::office

// The plain model of one source's history: what clients asked for and were told, and nothing from
// inside the system. It judges whether what a reader saw can be a prefix of that history.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/ordinal.h"
#include "base/status.h"
#include "base/time.h"

namespace weir::sim {

using RequestId = uint64_t;

// A series' key, and a timestamp.
using Cell = std::pair<std::string, int64_t>;

// What one read saw. Each request leaves a trace that nothing overwrites, which gives `requests`.
struct View {
  Position position;
  std::set<RequestId> requests;
  std::map<Cell, std::string> cells;  // values as in line protocol
  // Each write also leaves a row that the office's retention may erase, each replica in its own
  // time.
  int64_t expired_rows = 0;
  std::set<Cell> conflicts;

  bool operator==(const View& other) const {
    return position == other.position && requests == other.requests && cells == other.cells &&
           conflicts == other.conflicts;
  }
};

// What a request does to each cell that it touches. No value stands for a deletion.
using Effects = std::map<Cell, std::optional<std::string>>;

// Reads that must all be prefixes of one history.
using Views = std::map<Position, View>;

// Of two plants that ran side by side, one of which a ruling has ended.
struct Overlap {
  Duration end = Duration::min();  // a request that was made before this may lose to that one's
  // When that one was last asked to change each cell. What was saved well before must lose.
  std::map<Cell, Duration> written_at;
};

// What a reader's part of the history comes on top of. By default, it is the whole history.
struct Origin {
  View base;                 // what was shown up to a lineage break
  bool skips = false;        // one stretch of requests, before all that are new, is lost
  std::set<Cell> overruled;  // after a fork: what `base` changed after the parting
  // If known: all requests up to the end of the seam. No later one may rank below `base`.
  std::optional<std::set<RequestId>> within_seam;
  Overlap overlap;
  bool lacks_some = false;  // `base` is past a lost stretch, which the new history may share
  RequestId first = 0;      // earlier requests were not read
};

// A request takes its place in the history within this long, or never
// (docs/reference/guarantees.md).
inline constexpr Duration kRequestLife = 4s;

class Ledger {
 public:
  void submitted(RequestId id, Effects effects, Duration now);
  void saved(RequestId id, Duration now, std::optional<Duration> log_time = {});
  // The answer was that it may or may not be saved.
  void failed(RequestId id, Duration now);
  // Two histories parted at `time`. The requests so far that had no answer by then may rank below
  // what the other went on to write.
  void doubt_since(Duration time);
  // This history goes on without an election, so its first new requests may do so too.
  void keep_epoch() { keeps_epoch_ = true; }
  RequestId newest() const { return requests_.empty() ? 0 : requests_.rbegin()->first; }
  Duration last_request_at() const {
    return requests_.empty() ? 0s : requests_.rbegin()->second.submitted_at;
  }
  // The cells of the requests that only `after` has.
  std::set<Cell> touched(const View& before, const View& after) const;
  // When each cell was last written by a request that `view` has, and `other` never took.
  std::map<Cell, Duration> written_apart(const Ledger& other, const View& view) const;

  // Whether `view` can be a prefix of the history, given that all of `others` are.
  Status judge(const View& view, const Views& others, const Origin& origin = {}) const;
  // Whether `view` has every request that was saved before `time`.
  Status covers(const View& view, Duration time, const Origin& origin = {}) const;
  // Whether each cell that was written since `origin` is as in `plant`, a read of the same moment,
  // or else is listed as a conflict.
  Status equals(const View& view, const View& plant, const Origin& origin = {}) const;

 private:
  struct Request {
    Effects effects;
    Duration submitted_at{};
    Duration saved_at = Duration::max();
    Duration failed_at = Duration::max();
    bool doubted = false;
    Duration log_time{};  // of its entry, at least

    // No request that was made after this can precede it.
    Duration placed_by() const {
      return doubted ? saved_at : std::min({saved_at, failed_at, submitted_at + kRequestLife});
    }
  };

  bool may_yield(RequestId id, const Origin& origin) const;
  bool must_yield(RequestId id, const Cell& cell, const Origin& origin) const;
  Status judge_step(const View& before, const View& after, const Origin& origin) const;

  std::map<RequestId, Request> requests_;
  Duration parted_at_ = Duration::max();
  bool keeps_epoch_ = false;
  Duration log_time_{};  // of the request that was saved last
};

}  // namespace weir::sim

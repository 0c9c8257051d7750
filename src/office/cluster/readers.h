// What a statement needs to know of the chains: where to read each, and up to which point.
#pragma once

#include "board/board.h"
#include "office/cluster/directory.h"
#include "office/cluster/path_watch.h"
#include "office/cluster/roster.h"
#include "query/sources.h"

namespace weir::office {

// Among sound replicas, all nodes prefer the same one, and each node is first for an equal share.
// So a scan of many chains is spread evenly. Lives on the loop, but for `published`.
class Readers {
 public:
  // `nodes` gives the addresses.
  void adopt(const Directory& directory, const std::map<NodeName, NodeRecord>& nodes);
  // Puts each chain's replicas in order. A sound node reports at least every `report_interval`. It
  // looks only at the chains that have `news`, unless a node's condition has changed.
  void rank(const Roster& roster, const PathWatch& paths, Duration report_interval,
            const std::set<std::string>& news);

  // From any thread: every source with its replicas, as of the last `rank`.
  Locations published() const { return published_; }
  // `board` has passed the barrier, and has the directory that was adopted last.
  PointsPtr points_at(const board::BoardPtr& board);

 private:
  // What a chain's fittest replica last said of it, as far as a notice needs that.
  struct Condition {
    ChainState state = ChainState::live;
    Position newest;  // only if it is not live
    std::optional<int64_t> taken_back_ns;
    TimeDoubt doubt{};

    bool operator==(const Condition&) const = default;
  };
  struct Chain {
    SourceLocation preferred;  // the order while all are sound
    bool has_breaks = false;
    std::optional<Retirement> retirement;
    Condition condition;
    size_t place = 0;  // on the last board
  };

  void rank_chain(size_t index, const Roster& roster, const PathWatch& paths, Duration late);
  static std::optional<SourceTrouble> trouble_of(const Chain& chain, const board::Point& point);

  std::vector<Chain> chains_;  // by name
  std::vector<SourceLocation> ranked_;
  bool is_published_ = false;  // `ranked_`
  std::atomic<Locations> published_ = std::make_shared<const std::vector<SourceLocation>>();
  std::map<NodeName, std::array<bool, 5>> node_faults_;  // as of the last ranking
  board::BoardPtr board_;  // of `points_`, which is null once anything else has changed
  PointsPtr points_;
};

}  // namespace weir::office

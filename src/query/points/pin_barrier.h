// A barrier made of a roll call and a pin of each wanted chain. The statements that wait for the
// same sources share one round of those, and a round serves only those that came before it began.
//
// A point's ticket names a pin at its holder. Any pin that began there later will do as well, since
// it was confirmed too. So a holder keeps just the last of each chain, for a moment.
#pragma once

#include <future>
#include <mutex>

#include "base/lane_pool.h"
#include "query/points/barrier.h"
#include "query/remote/replica_links.h"
#include "query/remote/shared_pins.h"

namespace weir {

// Has the node's list of sources confirmed, while a statement pins.
class SourcesRollCall {
 public:
  SourcesRollCall(Runtime& runtime, Sources& sources);
  // Call it once, with what the pins have heard.
  Status await(const DirectoryStates& heard);

 private:
  Runtime& runtime_;
  Sources& sources_;
  std::shared_ptr<uint64_t> number_ = std::make_shared<uint64_t>();  // only the loop uses it
  std::future<Status> outcome_;
};

class PinBarrier final : public Barrier {
 public:
  using CatalogIdOf = std::function<uint64_t(const Snapshot&)>;

  // `own_url` is this node's peer port. The barrier must outlive the loop's tasks.
  PinBarrier(Runtime& runtime, SharedPins& pins, ReplicaLinks& links, std::string own_url,
             CatalogIdOf catalog_id_of);

  void pass(const WantedSources& wanted, Callback<Result<PointsPtr>> done) override;
  bool is_stuck(const WantedSources& wanted) override;
  std::shared_ptr<const PinnedSource> snapshot_at(const ChainAt& chain) override;

  // Waits for the rounds under way. No `done` runs afterwards.
  void stop() { threads_.stop(); }

  // A holder's part of a round. Blocks.
  PointsReply pin(const PointsRequest& request);

 private:
  struct Queue {
    std::vector<Callback<Result<PointsPtr>>> waiting;
    int under_way = 0;
    Duration began_at{};  // the last round
  };
  struct Kept {
    PointTicket ticket = 0;
    Duration at{};
    std::shared_ptr<const PinnedSource> pinned;
  };

  void begin_rounds(const WantedSources& wanted, Queue& queue);
  void conduct_rounds(const WantedSources& wanted);
  Result<PointsPtr> conduct(const WantedSources& wanted);
  Points gather(const WantedSources& wanted);
  void note_stuck(const Points& points);
  void watch();

  Runtime& runtime_;
  SharedPins& pins_;
  ReplicaLinks& links_;
  const std::string own_url_;
  const CatalogIdOf catalog_id_of_;

  std::mutex mutex_;
  std::map<WantedSources, Queue> queues_;  // that have a round under way
  std::set<std::string> stuck_;            // the chains that their last round could not pin
  uint64_t conductors_ = 0;
  bool is_watching_ = false;
  // Random, so that a restarted node honours no ticket of its former life.
  const PointTicket first_ticket_;
  PointTicket last_ticket_ = first_ticket_;
  std::map<std::string, Kept> kept_;
  LanePool threads_;
};

}  // namespace weir

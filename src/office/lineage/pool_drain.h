// Moves spans between a replica's pool and its store, so that the store has the history that is
// followed, and holds no other.
#pragma once

#include "office/lineage/fork_watch.h"
#include "office/lineage/pool.h"
#include "store/seal_files.h"
#include "store/write/span_ingester.h"

namespace weir::office {

// Lives on the loop, and may be destroyed at any time.
class PoolDrain {
 public:
  // `refused` hears of a span that the store takes for a fork.
  PoolDrain(Runtime& runtime, OfficeStore& store, SealFiles& files, const Pool& pool,
            std::function<void(Range)> refused)
      : runtime_(runtime),
        store_(store),
        files_(files),
        pool_(pool),
        refused_(std::move(refused)) {}

  // Puts the held spans of other histories into the pool. With `strictly`, also those that are not
  // proved to be of the followed one. Says whether there were any.
  bool clear_store(const ForkWatch::Paths& paths, bool strictly);
  // Offers the store all that it wants of the followed history, the nearest first.
  void drain(const Landmarks& followed);
  // The same for an admitted run, if reads stop in one. Says whether they do.
  bool drain_admitted();
  bool is_admitting() const { return admitted_era() != nullptr; }
  // Offers no more of those.
  void stop() { queue_.clear(); }
  // After a ruling, the store may take what it has refused.
  void start_over() {
    stop();
    unfit_.clear();
    retry_at_.clear();
  }
  // Whether the last `drain` had nothing to offer, and nothing that is next in line is left.
  bool is_done() const { return !offering_ && queue_.empty() && !has_more_; }
  bool is_offering() const { return offering_; }
  // Where to go on past a gap: at `new_after`, or at an earlier span that the store has no room
  // for.
  Position sparing_the_pool(Position new_after, bool only_sealed) const;

  // The files that the store neither holds nor is to take.
  std::vector<storage::PoolName> left_out(const Landmarks& followed) const;

 private:
  storage::SpanIngester* admitted_era() const;
  bool wants(Range range, SpanKind kind) const;
  // Where the first of its spans that the store wants begins.
  std::optional<Position> wanted_after(const storage::PoolName& name, const Pool::File& file,
                                       const Landmarks& followed) const;
  void offer_next();
  void offer_live(const storage::PoolName& name, Callback<Result<Verdict>> done);
  void offered(const storage::PoolName& name, const Result<Verdict>& verdict);

  Runtime& runtime_;
  OfficeStore& store_;
  SealFiles& files_;
  const Pool& pool_;
  std::function<void(Range)> refused_;
  std::deque<storage::PoolName> queue_;
  Landmarks followed_;
  storage::SpanIngester* admitted_ = nullptr;  // if the queue is for that era
  std::map<storage::PoolName, Duration> retry_at_;
  std::set<storage::PoolName> unfit_;        // the store has refused them for what they are
  std::map<SpanKind, Position> beyond_gap_;  // where the first wanted spans begin
  bool offering_ = false;
  bool has_more_ = false;
  Lifetime lifetime_;
};

}  // namespace weir::office

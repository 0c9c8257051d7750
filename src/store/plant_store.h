// A plant node's store. Its spans come from its own log, which also keeps the live ones durable.
#pragma once

#include "store/store.h"
#include "store/upkeep/stranded_files.h"

namespace weir {

class PlantStore final : public Store {
 public:
  // As Store::recover, so call it before the loop starts or on a lane.
  static Result<std::unique_ptr<PlantStore>> open(Environment environment,
                                                  const StoreOptions& options);

  // The state machine adds names as it applies the log, ahead of the span that registers them.
  // Lives as long as the store and its snapshots, and may be read from any thread.
  Catalog& catalog();

  // Applies, at once, a live span that this node made. It must begin at `applied`, unless it ends
  // at or before it: then a peer's span came first, and this one is ignored.
  void append(const SpanPtr& span);

  // Each seal that this store merges then waits for `approve`. One that is refused is merged again.
  void approve_seals_with(SealApprover approve);
  // Gives up the file that ends at `last`, which is then fetched from a peer as if it were damaged.
  void discard_file(Position last);

  // Retention leaves every span that ends after `position`. Until the first call, a store without
  // a journal expires nothing.
  void pin_after(Position position);
  // The last resort on a full disk: expires the oldest files, pinned or not.
  void evict_oldest(size_t count = 1);
  // No evicted row is stamped later, but for those that Snapshot::guarded knows by their series.
  int64_t evicted_through_ns() const;

  StrandedFiles& stranded() const { return *stranded_; }

 private:
  PlantStore() = default;

  std::unique_ptr<StrandedFiles> stranded_;
};

}  // namespace weir

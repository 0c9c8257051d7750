// Decides when a store's spans are merged, and puts each result in their place. On the loop.
//
// Sealing turns live spans into a file. Bundling merges live spans in memory, for readers.
// Compaction joins files; one replica does that, and the others copy the result while they can.
// Thinning rewrites a file without the series that a rule has expired.
#pragma once

#include "base/alarm.h"
#include "store/lineage/history.h"
#include "store/upkeep/expiry.h"
#include "store/upkeep/merge_job.h"
#include "store/upkeep/read_forecast.h"
#include "store/upkeep/work_slot.h"

namespace weir::storage {

// The stages to which the floors let a file of that era be thinned.
std::set<uint64_t> stages_of_floors(const History& history, size_t era, const Stored& file);

class Merger {
 public:
  // `disk` is kept up to date by the caller.
  Merger(History& history, const DiskSpace& disk, const Expiry& expiry);
  Merger(const Merger&) = delete;

  // Begins whatever is due: the seals and bundles that a new span may call for, or all kinds.
  void begin_urgent();
  void begin_all();

  // While held, closed seals stay in memory.
  void hold_sealing(bool held);
  void approve_seals_with(SealApprover approve) { approve_ = std::move(approve); }

  // While a chain is catching up or being copied, but not for ever.
  bool compaction_is_delayed();
  // Whether files are being rewritten, or are about to be.
  bool is_tidying() const { return tidying_.busy || awaits_peer_ || delayed_since_; }

  // Raised once a merged file has failed its check.
  std::optional<Alarm> alarm() const;

 private:
  bool is_free(const WorkSlot& slot) const { return slot.is_free(context_.runtime.now()); }
  void seal();
  void bundle();
  void compact();
  void copy_compacted(size_t era, Range range);
  void thin();
  void run(WorkSlot& slot, const Lane& lane, SpanIngester& ingester, MergeJob job);
  void run_approved(WorkSlot& slot, const Lane& lane, SpanIngester& ingester, MergeJob job);
  Callback<const Result<Stored>&> then_install(WorkSlot& slot, SpanIngester& ingester);
  void note_failure(WorkSlot& slot, const Status& failure);

  History& history_;
  StoreContext& context_;
  const DiskSpace& disk_;
  const Expiry& expiry_;
  std::vector<WorkSlot> sealing_;
  SealApprover approve_;
  bool sealing_held_ = false;
  Position sealing_through_;  // the end of the newest seal being merged
  WorkSlot bundling_;
  WorkSlot tidying_;          // compaction and thinning
  ReadForecast reads_;        // bundles cost a second encoding of every row
  bool awaits_peer_ = false;  // for a compacted file
  std::optional<std::pair<size_t, Range>> not_to_be_copied_;  // the era and range just asked for
  std::optional<Duration> delayed_since_;
  Status wrong_merge_;  // the latest
  Lifetime lifetime_;
};

}  // namespace weir::storage

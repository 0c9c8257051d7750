// A store's background work: sealing, bundling, compaction, retention and the scrub. On the loop.
#pragma once

#include "store/lineage/history.h"
#include "store/upkeep/disk_trend.h"
#include "store/write/merge_plan.h"

namespace weir::storage {

class Upkeep {
 public:
  explicit Upkeep(History& history);
  Upkeep(const Upkeep&) = delete;

  void start();

  void pin_after(Position position) { pinned_after_ = position; }
  void evict_oldest();
  void hold_sealing(bool held);

  const DiskSpace& disk() const { return disk_; }
  std::optional<double> disk_days_left() const { return trend_.days_left(); }
  uint64_t scrubbed_bytes() const { return scrubbed_bytes_; }

 private:
  // One kind of work, of which one piece runs at a time.
  struct Slot {
    bool busy = false;
    Duration rest_until = Duration::min();  // after a failure
  };
  struct Merge;

  Retention retention() const { return Retention(context_.options); }
  void tick();
  void take_up_work();
  bool is_free(const Slot& slot) const;
  void seal();
  void bundle();
  void compact();
  void thin();
  void run(Slot& slot, const Lane& lane, SpanIngester& ingester, Merge merge);
  void expire();
  void keep_reserve();

  void scrub();
  void check(SpanIngester& ingester, const Stored& stored, Status (*verifier)(const Span&));
  void measure_disk();

  History& history_;
  StoreContext& context_;
  std::optional<Position> pinned_after_;
  std::vector<Slot> sealing_;
  bool sealing_held_ = false;
  Position sealing_through_;  // the end of the newest seal being merged
  Slot bundling_;
  Slot tidying_;
  Slot expiring_;
  Slot measuring_;
  Duration bundle_until_ = Duration::min();
  uint64_t reserved_bytes_ = 0;
  size_t checks_running_ = 0;
  Duration recheck_at_ = Duration::min();  // of the files that could not be read
  double scrub_credit_bytes_ = 0;
  std::optional<std::pair<size_t, Position>> scrubbed_;  // the era and end of the last file checked
  uint64_t scrubbed_bytes_ = 0;
  DiskSpace disk_;
  DiskTrend trend_;
  Lifetime lifetime_;
};

}  // namespace weir::storage

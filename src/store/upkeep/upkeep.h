// Drives a store's background work, once a second and whenever a span is applied. On the loop.
#pragma once

#include "store/upkeep/disk_trend.h"
#include "store/upkeep/expiry.h"
#include "store/upkeep/manifest_keeper.h"
#include "store/upkeep/merger.h"
#include "store/upkeep/rollup_keeper.h"
#include "store/upkeep/scrub.h"

namespace weir::storage {

// Under 1 GiB, and under 5%, free.
inline bool is_low(const DiskSpace& disk) {
  return disk.free_bytes < std::min(uint64_t{1} << 30, disk.total_bytes / 20);
}

class Upkeep {
 public:
  explicit Upkeep(History& history);
  Upkeep(const Upkeep&) = delete;

  void start();

  Expiry& expiry() { return expiry_; }
  Merger& merger() { return merger_; }
  ColdKeeper& cold() { return cold_; }
  RollupKeeper& rollups() { return rollups_; }
  const Scrub& scrub() const { return scrub_; }

  const DiskSpace& disk() const { return disk_; }
  std::optional<double> disk_days_left() const { return trend_.days_left(); }
  // Over the last week of log time. Empty until the files cover five minutes.
  std::optional<double> rows_per_second() const { return rows_per_second_; }

 private:
  void tick();
  void measure_disk();
  void measure_rate();
  void resolve_stretches();

  History& history_;
  StoreContext& context_;
  DiskSpace disk_;
  DiskTrend trend_;
  std::optional<double> rows_per_second_;
  Position rate_measured_at_;
  bool measuring_ = false;
  bool resolving_ = false;
  Expiry expiry_;
  Merger merger_;
  ColdKeeper cold_{history_, merger_};
  Scrub scrub_;
  ManifestKeeper manifests_{history_};
  RollupKeeper rollups_{history_, merger_, cold_};
  Lifetime lifetime_;
};

}  // namespace weir::storage

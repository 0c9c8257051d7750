// Which spans to merge or expire next. Pure, and the same on every replica with the same settings.
#pragma once

#include "store/common/options.h"
#include "store/write/era.h"

namespace weir::storage {

// Each of these gives adjacent spans to merge, or none.

// The first closed seal past `after` that is no file yet, or the last live spans of a complete era.
std::vector<Stored> plan_seal(const Era& era, Position after);
// The newest live spans, once there are 16 of them, and again at 256.
std::vector<Stored> plan_bundle(const Era& era);
// The files of 8, 64 or 512 seals that begin at a multiple of that count, so that whatever two
// replicas make nests or is disjoint. Files that overlap `left_alone` are in no run, and a run is
// given only if `may_merge` says so.
std::vector<Stored> plan_compaction(const Era& era, const StoreOptions& options, Range left_alone,
                                    absl::FunctionRef<bool(const std::vector<Stored>&)> may_merge);

// Answers for rows whose write is `age` old.
class Retention {
 public:
  explicit Retention(const RetentionSetting& setting);
  explicit Retention(const StoreOptions& options)
      : Retention(RetentionSetting{options.retention, options.retention_rules}) {}

  // After this, no series is kept. Empty if some are kept for ever.
  std::optional<Duration> longest() const;
  std::optional<Duration> shortest() const;
  // Longest first, without "for ever".
  std::set<Duration, std::greater<>> lengths() const;

  // Duration::max() is for ever.
  Duration keep_of(const SeriesView& name) const;
  // How long anything of it stays: its rows, or else its rollups.
  Duration keep_of_rollups(const SeriesView& name) const;
  bool expired(const SeriesView& name, Duration age) const { return age >= keep_of(name); }
  // Whether its rows have expired, but not its rollups.
  bool has_only_rollups(const SeriesView& name, Duration age) const;
  // Changes whenever `expired` may; 0 while it is false for every series.
  uint64_t stage(Duration age) const;

 private:
  std::vector<RetentionRule> rules_;  // the last one matches everything
};

}  // namespace weir::storage

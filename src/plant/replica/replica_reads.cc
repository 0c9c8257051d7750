// How a replica makes sure that a read shows all that was saved before it.
#include "plant/replica/replica.h"
#include "store/upkeep/retention_control.h"

namespace weir {
namespace {

// For a peer's report, while the log has none.
constexpr Duration kRetentionPatience = 6 * PeerReports::kInterval;
// Longer than a lease lasts.
constexpr int kLeaseOutlivedTicks = 6;

bool is_brimful(const DiskSpace& disk) {
  return disk.total_bytes > 0 && disk.free_bytes < uint64_t{16} << 10;
}

}  // namespace

bool Replica::spares_log() const {
  size_t brimful = is_brimful(store_->stats().disk) ? 1 : 0;
  size_t absent = 0;  // which take no entry either, so the brimful ones must
  for (const NodeName& peer : reports_.peers()) {
    const NodeReport* report = reports_.fresh(peer);
    if (report == nullptr) {
      absent += reports_.is_awaited(peer) ? 0 : 1;
    } else if (is_brimful(report->disk)) {
      ++brimful;
    }
  }
  return brimful > 0 && 2 * (brimful + absent) > reports_.peers().size() + 1;
}

void Replica::read(Callback<Result<SnapshotPtr>> done) {
  if (!spares_log()) return read_through_log(std::move(done));
  // A lease that holds after this wait rests on a heartbeat that was sent after the read began.
  const Duration wait = log_.holds_lease() ? kLeaseOutlivedTicks * options_.log.tick : Duration{};
  environment_.runtime.after(wait, lifetime_.guard([this, wait, done = std::move(done)]() mutable {
    if (wait == Duration{})
      return done(unavailable("the disks are full, so only the leader answers"));
    if (!failure().ok() || !shows_all_that_is_saved()) return read_through_log(std::move(done));
    give_snapshot_once_stored(std::move(done));
  }));
}

void Replica::read_through_log(Callback<Result<SnapshotPtr>> done) {
  submit(encode_entry(Tick{}), [this, done = std::move(done)](const Status& saved) mutable {
    saved.ok() ? give_snapshot_once_stored(std::move(done)) : done(saved);
  });
}

void Replica::give_snapshot_once_stored(Callback<Result<SnapshotPtr>> done) {
  when_stored([this, done = std::move(done)]() mutable {
    give_snapshot(environment_.runtime.now() + kRetentionPatience, std::move(done));
  });
}

void Replica::give_snapshot(Duration deadline, Callback<Result<SnapshotPtr>> done) {
  const RetentionControl& control = store_->retention_control();
  if (!control.logged()) heed_retention();
  if (control.may_answer()) return done(store_->snapshot());
  if (environment_.runtime.now() >= deadline) {
    return done(unavailable("the nodes have yet to agree on what has expired"));
  }
  environment_.runtime.after(PeerReports::kInterval / 20,
                             lifetime_.guard([this, deadline, done = std::move(done)]() mutable {
                               give_snapshot(deadline, std::move(done));
                             }));
}

}  // namespace weir

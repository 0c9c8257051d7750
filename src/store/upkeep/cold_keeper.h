// Decides when a store's files go to the cold store, when their objects are checked, and when
// expired ones are deleted. On the loop.
#pragma once

#include <deque>

#include "base/alarm.h"
#include "store/lineage/history.h"
#include "store/upkeep/eviction.h"
#include "store/upkeep/work_slot.h"

namespace weir::storage {

class ColdSweep;
class Merger;

// What the office lets a replica do.
struct ColdLeave {
  std::string office;         // the name under which it writes; empty while it has none
  Position evict_through;     // a shown position
  bool sweeps = false;        // one replica does, for all. It also reads each object in full
  bool may_delete = false;    // all replicas have erased the same rows
  bool is_sole_owner = true;  // no copy of the office goes by the same name
  std::set<std::pair<size_t, Position>> damaged_at_peers;  // files, by era and end
  // The erasure digests that all replicas have had lately, if not at one moment.
  std::set<uint64_t> passed_by_all;
};

class ColdKeeper {
 public:
  ColdKeeper(History& history, const Merger& merger)
      : history_(history), context_(history.context()), merger_(merger) {}
  ColdKeeper(const ColdKeeper&) = delete;

  void set_leave(ColdLeave leave);
  const ColdLeave& leave() const { return leave_; }
  // Begins whatever is due.
  void advance();
  // Has the object of the file that ends there checked.
  void check(EraPosition file, ColdCheck depth);
  // Takes a sound file of the stub's history, whose object is lost, as it takes one that is resent.
  void mend(const Stored& stub, std::shared_ptr<const File> copy, Range range,
            Callback<Status> done);

  // Equal on replicas that have erased the same rows.
  uint64_t erasure_digest() const;
  // Each with whether its object is known to be missing or damaged.
  std::vector<std::pair<Stored, bool>> stubs() const;
  size_t lost_count() const { return faults_.size(); }
  std::vector<Alarm> alarms() const;

 private:
  using Place = std::pair<size_t, Position>;

  struct Fault {
    Status cause;
    ColdCheck depth = ColdCheck::ends;
  };

  // An object that the store does not give, though it answers otherwise.
  struct Unread {
    Duration since{};
    Status cause;
    bool has_failed_again = false;
  };

  // A sweep as of a digest that the peers had yet to report.
  struct EarlySweep {
    std::shared_ptr<const ColdSweep> sweep;
    uint64_t digest = 0;
    Duration made_at{};
  };

  Duration now() const { return context_.runtime.now(); }
  Lane lane(std::string_view name) const;
  const Stored* stub_at(Place place) const;
  std::optional<Place> next_to_evict();
  void make_blanks();
  void evict_next();
  void check_all_that(absl::FunctionRef<bool(const Stored&)> needs_it, ColdCheck depth);
  void patrol();
  void check_next();
  void note_fault(Place place, const Stored& stub, Fault fault);
  void note_unread(Place place, ColdCheck depth, const Status& cause);
  void sweep();
  void begin_sweep(const std::shared_ptr<const ColdSweep>& sweep, bool is_level, bool deletes);
  void delete_needless(std::shared_ptr<const ColdSweep> sweep);
  void end_sweep(const Status& outcome);

  History& history_;
  StoreContext& context_;
  const Merger& merger_;
  ColdLeave leave_;

  size_t making_blanks_ = 0;
  WorkSlot evicting_;
  // By era: up to where all files were cold when it had had that many rewrites.
  std::map<size_t, std::pair<uint64_t, Position>> cold_through_;
  std::optional<Duration> awaiting_upload_since_;
  std::optional<std::pair<Duration, Status>> failing_;  // since when, and the latest cause

  WorkSlot checking_;
  std::deque<std::pair<Place, ColdCheck>> to_check_;
  std::map<Place, Fault> faults_;
  Duration check_faults_at_{};
  bool has_looked_for_maps_ = false;
  uint64_t failures_seen_ = 0;  // of the cold store's reads
  std::map<Place, Unread> unread_;
  std::optional<std::pair<EraPosition, Duration>>
      patrolled_;  // the last file read in full, and when

  WorkSlot sweeping_;
  std::optional<std::pair<uint64_t, bool>> swept_;  // the digest and `may_delete` of the last
  std::optional<EarlySweep> early_;
  Duration sweep_anyway_at_{};
  int failed_sweeps_ = 0;  // in a row
  Status sweep_failure_;
  Lifetime lifetime_;
};

}  // namespace weir::storage

// All that a replica has received beyond what it shows: the heads, the pool, and the way between
// the pool and the store (docs/internals/office.md).
#pragma once

#include "office/cluster/report.h"
#include "office/lineage/conflict_watch.h"
#include "office/lineage/fork_watch.h"
#include "office/lineage/pool_copier.h"
#include "office/lineage/pool_drain.h"

namespace weir::office {

// It lies in the pool's folder, and so outlasts a replica that begins again, and is backed up.
struct PoolMemory {
  static constexpr std::string_view kMagic = "WEIRHEAD";
  static std::string path_in(const std::string& store_folder);

  std::vector<SignedHead> heads;
  // How many files were left out, and the shown position at which that last rose.
  uint64_t left_count = 0;
  Position left_at;
};

// Lives on the loop, and may be destroyed at any time.
class Histories {
 public:
  struct Disk {
    Pool::Files files;
    PoolMemory memory;
  };
  // The references are the replica's own members.
  struct Parts {
    Environment environment;
    Calls& calls;
    transfer::Port& port;
    OfficeStore& store;
    SealFiles& seal_files;
    const SourceRecord& record;
    const ManifestTracker& hearing;
  };

  // Blocks.
  static Result<Disk> load(FileSystem& fs, const OfficeStore& store);
  Histories(Parts parts, Disk disk);

  // Call it once the record is there.
  void start(ForkMemory memory);
  ForkWatch& forks() { return forks_; }
  const ForkWatch& forks() const { return forks_; }
  Pool& pool() { return pool_; }
  const PoolDrain& drain() const { return drain_; }
  const PoolCopier& copier() const { return copier_; }
  // Whether a span of another history than the chain's own finds room. If not, an alarm is raised.
  bool admits_others();
  // The store has refused a span as a fork.
  void note_refused_span(const SpanId& span, const SpanOrigin& origin);
  // Whether it was refused or is overdue, and no head says whose it is. It belongs in the pool.
  bool is_stray(const SpanId& span) const { return strays_.contains(span.last()); }

  // Whether an operator has had it deleted. The pool would only delete it again.
  bool was_discarded(const SpanId& span) const;

  // Call it when the record has changed.
  void heed_rulings();
  void set_plant_silent(bool is_silent) { is_plant_silent_ = is_silent; }
  // The store takes spans from the pool unless it `is_closed`, or the chain is forked. `newest` is
  // the furthest shown position that the chain is known to have, and is empty while the replica
  // cannot tell. A replica at ease saves its heads `seldom`.
  void tick(bool is_closed, const PoolCopier::Sources& sources, std::optional<Position> newest,
            bool seldom = false);
  // Whether no span is on its way into the store, or will be before the next ruling.
  bool at_rest() const;
  bool lacks_pools() const { return lacks_pools_; }
  // As ForkWatch's, and as of a moment ago.
  const std::optional<Successor>& successor() const { return successor_; }

  // The pool's files that the chain's path leaves out.
  std::vector<storage::PoolName> left_out() const;
  std::optional<Alarm> left_out_alarm() const;
  std::optional<Alarm> conflicts_alarm() const { return conflicts_.alarm(); }
  void add_to(ReplicaReport& report, std::vector<Alarm>& alarms) const;
  PoolMemory memory() const;
  Result<PoolSurvey::Reply> answer(const PoolSurvey& survey);
  std::string path_of(const storage::PoolName& name) const { return pool_.path_of(name); }

 private:
  bool is_choosing() const { return record_.pending_break && record_.pending_break->followed; }
  uint64_t dismissals() const { return record_.rulings - record_.breaks.size(); }
  void note_refusal(Range range);
  void sort();
  Landmarks discarded_ends() const;
  void note_left_out(const ForkWatch::Paths& paths);
  void plan_admission_of(std::vector<storage::PoolName> left, const Landmarks& followed);
  bool has_unsaved(const Landmarks& followed) const;
  void note_stall();
  std::vector<storage::PoolName> shared_names(bool with_held = false) const;
  bool has_left_out() const;
  void save();

  Environment environment_;
  OfficeStore& store_;
  const SourceRecord& record_;
  PoolMemory memory_;
  Pool pool_;
  ForkWatch forks_;
  PoolDrain drain_;
  PoolCopier copier_;
  ConflictWatch conflicts_{environment_.runtime, store_};

  Landmarks strays_;
  Landmarks deleted_;  // by a discard since the start: the last boundary of each span
  std::optional<Successor> successor_;
  std::vector<Successor> further_successors_;
  std::vector<Choice> choices_;
  std::vector<LeftRun> left_;
  std::set<storage::PoolName> left_files_;
  std::vector<Admission> admissible_;
  std::vector<storage::PoolName> planned_for_;
  bool planning_ = false;
  std::optional<Duration> left_since_;
  std::optional<Duration> unapplied_since_;
  std::optional<Duration> full_at_;
  uint64_t digest_ = 0;
  uint64_t dismissals_ = 0;
  // At which the last sorting found nothing to move.
  std::optional<Position> sorted_at_position_;
  // At which the store could not take the old history's next span, though the pool has it.
  std::optional<Position> stalled_at_;
  std::optional<Position> newest_;  // these two as at the last tick
  bool is_closed_ = false;
  bool is_plant_silent_ = false;
  Duration next_sort_at_ = Duration::min();
  std::optional<Duration> saved_at_;
  bool lacks_pools_ = false;  // or did at the last sorting
  bool saving_ = false;
  std::string saved_;
  Lifetime lifetime_;
};

}  // namespace weir::office

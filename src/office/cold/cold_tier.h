// A node's part in the cold tier (docs/internals/storage.md): it watches the cold store, and says
// what each of its replicas may do there. On the loop.
//
// An office writes under its own name (identity.h), and deletes only there. An operator's
// confirmation is an object under that name. So it does not hold for another bucket, or for a
// folder whose volume is not mounted.
#pragma once

#include "office/cold/identity.h"
#include "office/cold/node_notes.h"
#include "office/control/commands.h"
#include "office/replica/replica_set.h"
#include "store/cold/cold_store.h"
#include "store/upkeep/cold_keeper.h"

namespace weir::office {

class ColdTier {
 public:
  // Gives the chains in `options` their cold store. `run` gives a command to the office.
  ColdTier(Environment environment, OfficeOptions& options, const Directory& directory,
           const Roster& roster, std::function<void(const OfficeCommand&)> run);
  ColdTier(const ColdTier&) = delete;

  // `nodes` are the directory's, at the addresses that this node uses.
  void tick(const ReplicaSet& replicas, const std::map<NodeName, NodeRecord>& nodes);

  // Null without `office.cold`.
  std::shared_ptr<ObjectStore> objects() const { return store_ ? store_->objects() : nullptr; }
  // Empty while this node may go by none.
  std::string name() const { return identity_.name(); }
  const Identity& identity() const { return identity_; }

  std::vector<Alarm> alarms() const;
  void report(Metrics& metrics) const;

 private:
  void probe();
  storage::ColdLeave leave_for(const std::string& source, const SourceRecord& record);

  Runtime& runtime_;
  NodeName self_;
  const Directory& directory_;
  const Roster& roster_;
  std::function<void(const OfficeCommand&)> run_;
  Identity identity_;
  std::shared_ptr<storage::ColdStore> store_;
  NodeNote note_;
  TwinWatch twins_{0};
  // Of each chain that this node sweeps: when each replica last reported an erasure digest.
  std::map<std::string, std::map<uint64_t, std::map<NodeName, Duration>>> digests_;
  bool is_sole_owner_ = false;
  Duration tick_at_ = Duration::min();
  Duration probe_at_ = Duration::min();
  std::optional<Duration> probing_since_;
  std::optional<Duration> failing_since_;
  std::optional<std::pair<std::string, bool>> confirmation_;  // a name, and whether it has one
  Status renewal_;                                            // of the note, lately
  Duration renewed_at_{};                                     // or since when that has failed
  bool has_cold_files_ = false;
};

}  // namespace weir::office

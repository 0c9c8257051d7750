// Makes a store follow the retention that its replicas' vote gives (retention_vote.h), and keeps
// the one in force in the store's folder, so that no restart can shorten it. On the loop.
//
// While a store follows a setting, what has expired depends on its position alone. Whenever it
// stops, it notes in the record how far it had come, and those rows stay hidden on every replica.
// It stops when the setting changes, when it no longer hears a majority, and when it is killed: the
// disk says that it was following, and the next start makes the note before it takes any span.
//
// Say 10 days are followed, and all nodes stop on day 30. One starts with 10 years, and notes day
// 20. It then catches up alone to day 50, but follows nothing, so no restart makes that day 40.
#pragma once

#include "base/runtime.h"
#include "store/common/retention_vote.h"
#include "store/upkeep/retention_file.h"

namespace weir {

namespace storage {
class History;
}

class RetentionControl {
 public:
  // Blocks on the disk, and must come before the store takes a span.
  //
  // A store with rows and no record was upgraded or restored. It erases nothing until a peer's
  // record has come, or the setting has been confirmed.
  RetentionControl(storage::History& history, const retention_file::Loaded& loaded,
                   std::string node);
  RetentionControl(const RetentionControl&) = delete;

  const storage::RetentionVote& vote() const { return vote_; }
  RetentionReport report() const;
  // Those that are or were in force.
  std::vector<RetentionSetting> settings_so_far() const;
  // As RetentionVote::count.
  void heed(const std::vector<RetentionReport>& heard, size_t replica_count);
  // The same, for a replica that calls it at least once a second. After a longer gap the node has
  // been frozen, and what it hears at first may have waited in its sockets since before a change.
  void tick(const std::vector<RetentionReport>& heard, size_t replica_count);
  // Follows nothing for as long as a report from before now can count as fresh.
  void wake(size_t replica_count);
  // The plant of the newest lineage has come to this log time. A store that has no room to follow
  // it counts that time toward its rows' age, or it would never free any.
  void hear_plant_at(Duration log_time);
  // How much older than they are here some replica takes the rows to be, for that reason.
  Duration extra_age() const { return some_are_full_ ? plant_ahead_ : Duration(); }
  // `refused` unless the replicas agree on `setting`. The caller has audited it.
  Status confirm(const RetentionSetting& setting);

  // Whether a query may read a snapshot taken now. After a start or a change, that waits until the
  // replicas that are heard hide the same rows, or one could show what another has left out.
  bool may_answer() const;

  std::vector<Alarm> alarms() const;

 private:
  void note(const std::vector<HiddenRows>& expired);
  bool is_full() const;
  ExpiryEdges edges() const;
  std::vector<HiddenRows> expired_unevenly() const;
  void follow();
  void tell_snapshots();
  retention_file::Contents to_save() const;
  void save();

  storage::History& history_;
  std::string node_;
  storage::RetentionVote vote_;
  std::optional<RetentionSetting> following_;          // the vote's, once the disk has been told
  std::optional<RetentionRecord> told_;                // to the snapshots
  std::optional<std::vector<uint64_t>> heard_hiding_;  // empty until it has been in touch
  std::vector<ExpiryEdges> heard_edges_;
  int counts_to_wait_ = 0;  // for the edges of a peer whose thinned file has come
  std::vector<HiddenRows> hidden_if_followed_;  // by release 0.2.0, as it stopped
  bool had_erased_all_ = false;  // that was due then, so it was following until a seal ago or less
  std::optional<std::pair<Duration, int64_t>> ticked_at_;  // by the monotonic and the wall clock
  Duration deaf_until_ = Duration::min();
  bool some_are_full_ = false;
  Duration plant_ahead_{};
  retention_file::Contents saved_;
  std::optional<retention_file::Contents> tried_;  // by the last save; empty while it is under way
  Duration try_again_at_ = Duration::min();
  Lifetime lifetime_;
};

}  // namespace weir

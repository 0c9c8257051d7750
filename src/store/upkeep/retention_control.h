// Makes a store follow the retention that its replicas' vote gives (retention_vote.h), and keeps
// the one in force in the store's folder, so that no restart can shorten it. On the loop.
//
// A row expires in three steps. A majority reports that it still has the setting at a log time by
// which the row is that old. A majority writes down that the setting has come so far, which makes
// that a note. A replica that has the note on disk hides the row, and may erase it. Notes pass from
// replica to replica and only grow, so neither a restart nor a longer setting brings a row back,
// and no clock plays a part.
//
// Say 10 days are followed, and this node is suspended on day 30. Its peers are given 10 years. It
// wakes on day 50 and catches up. Their last reports are of day 30, so its note stays at day 20.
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
  // The shown position up to which all rows are or were gone, also before a restore.
  Position expired_through() const;
  // As RetentionVote::count.
  void heed(const std::vector<RetentionReport>& heard, size_t replica_count);
  // Unless it is empty, this replica lets nothing more expire from the next `heed` on.
  void hold_for(std::string reason) { held_for_ = std::move(reason); }
  const std::string& held_for() const { return held_for_; }
  // The plant of the newest lineage has come to this log time. A store that has no room to follow
  // it counts that time toward its rows' age, or it would never free any.
  void hear_plant_at(Duration log_time);
  // How much older than they are here some replica takes the rows to be, for that reason.
  Duration extra_age() const { return some_are_full_ ? plant_ahead_ : Duration(); }
  // `refused` unless the replicas agree on `setting`. The caller has audited it.
  Status confirm(const RetentionSetting& setting);
  // Whether the setting in force has been written here, and a majority reports it.
  bool is_settled() const;

  // Whether a query may read a snapshot taken now. After a start, that waits for a majority.
  bool may_answer() const;

  // A read must leave out all that an earlier one did, on whichever replica. So it first hides what
  // a majority has noted, and answers once a majority has noted what it hides.
  const std::vector<HiddenRows>& noted() const;
  // The part of that which a snapshot taken now leaves out.
  const std::vector<HiddenRows>& hidden() const;
  // Notes `rows`. Returns whether they are hidden yet; the store announces a change when they are.
  bool hide(const std::vector<HiddenRows>& rows);
  // Those of `rows` that a read's second replica must note: a majority has reported the others as
  // on its disks. So a replica whose disk takes nothing can still be the second.
  std::vector<HiddenRows> for_witness(std::vector<HiddenRows> rows) const;

  std::vector<Alarm> alarms() const;

 private:
  // How far the setting that is followed has come at some time.
  struct Reach {
    EraTime time = EraTime::max();
    std::vector<HiddenRows> expired;
  };
  // What the store goes by. It changes all at once, after its record has been written.
  struct Rule {
    std::optional<RetentionRecord> record;
    std::optional<RetentionSetting> followed;
    Reach noted;
    std::optional<Reach> proposed;  // the oldest that has yet to be noted
    bool was_in_touch = false;      // at some time since the start
  };

  std::optional<RetentionSetting> followed_unless_held() const;
  bool is_full() const;
  EraTime applied_time() const;
  Reach due_under(const RetentionSetting& setting, EraTime so_far) const;
  Rule next_rule();
  Rule short_of(Rule next) const;
  void follow();
  void keep_spares();
  void put_to_use(Rule rule);
  void tell_snapshots();

  storage::History& history_;
  std::string node_;
  storage::RetentionVote vote_;
  Rule rule_;
  std::string held_for_;
  int counts_to_wait_ = 0;  // for the notes of a peer whose thinned file has come
  std::vector<HiddenRows> hidden_if_followed_;  // by release 0.2.0, as it stopped
  bool had_erased_all_ = false;  // that was due then, so it was following until a seal ago or less
  std::vector<HiddenRows> saved_by_majority_;
  bool is_shared_ = false;
  bool some_are_full_ = false;
  EraTime plant_at_;
  Duration plant_ahead_{};
  std::optional<uint64_t> saved_version_;
  bool is_saving_ = false;
  bool wants_spares_ = false;
  std::optional<Duration> save_again_at_;  // after a failure
  Lifetime lifetime_;
};

}  // namespace weir

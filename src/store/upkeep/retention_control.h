// Makes a store hide and erase by the floors that its site's log has decided, and proposes the
// log's next record (retention_vote.h). On the loop.
//
// A floor that is in the log holds for good. So a replica takes one from whoever knows it: from the
// log or a peer's report. It hides the rows at once, and needs no disk for that.
// It erases them once a majority hides them, since a peer may copy the thinned file.
//
// Until the log has a record, the replicas go by what they have **inherited**: the file `retention`
// of an earlier release or of a backup. A chain that keeps everything never needs a record.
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
  RetentionControl(storage::History& history, const retention_file::Loaded& loaded,
                   std::string node);
  RetentionControl(const RetentionControl&) = delete;

  // Before the first report: the site's log has rows that the store has yet to be given again.
  void await_earlier_rows() { awaits_earlier_rows_ = true; }

  // Takes the log's record, and hides by its floors at once.
  void apply(const RetentionRecord& record);
  const std::optional<RetentionRecord>& logged() const { return logged_; }

  RetentionReport report() const;
  // As for RetentionVote.
  void heed(std::vector<RetentionReport> heard, size_t replica_count);
  const storage::RetentionVote& vote() const { return vote_; }
  // Unless it is empty, this replica finds nothing more due.
  void hold_for(std::string reason) { held_for_ = std::move(reason); }
  const std::string& held_for() const { return held_for_; }
  // The plant of the newest lineage has come to this log time. A store that has no room to follow
  // it counts that time toward its rows' age, or it would never free any.
  void hear_plant_at(Duration log_time);
  // How much older than they are here some replica takes the rows to be, for that reason.
  Duration extra_age() const { return some_are_full_ ? plant_ahead_ : Duration(); }
  // Takes the log's standstills (lineage/standstill.h). While `is_retired`, the report has a count
  // of the present one. To be called every tick.
  void count_standstill(const std::vector<Standstill>& logged, bool is_retired);

  // Proposes `setting`, or is `refused` unless the replicas agree on it. The caller has audited it.
  Status confirm(const RetentionSetting& setting);
  // Whether the log has it in force, and a majority hides by that record's floors.
  bool is_settled(const RetentionSetting& setting) const;

  // Whether a query may read a snapshot taken now.
  bool may_answer() const;
  // The floors of such a snapshot.
  const std::vector<HiddenRows>& hidden() const { return floors_; }
  void hide(const std::vector<HiddenRows>& floors);

  // Those that are or were in force.
  std::vector<RetentionSetting> settings_so_far() const;
  // The shown position up to which all rows are or were gone, also before a restore.
  Position expired_through() const;

  std::vector<Alarm> alarms() const;

 private:
  void inherit(const retention_file::Loaded& loaded);
  bool is_full() const;
  std::vector<HiddenRows> due_under(const RetentionSetting& setting) const;
  void propose();
  void keep_outside_the_log(const RetentionRecord& record);
  void tell_store();

  storage::History& history_;
  std::string node_;
  RetentionSetting own_;
  bool has_log_;
  bool is_new_chain_;  // all replicas that it has heard began empty, and with its setting
  bool awaits_earlier_rows_ = false;
  RetentionRecord inherited_;
  std::vector<HiddenRows> hidden_if_followed_;  // by release 0.2.0, as it stopped
  bool had_erased_all_ = false;  // that was due then, so it was following until a seal ago or less
  std::optional<RetentionRecord> logged_;
  RetentionRecord in_force_;  // that one, or else the best inherited
  storage::RetentionVote vote_;
  bool was_in_touch_ = false;  // with a majority, at some time since the start
  std::vector<HiddenRows> floors_;
  std::vector<HiddenRows> erasable_;
  std::optional<RetentionSetting> confirmed_;
  std::optional<RetentionRecord> proposal_;
  std::string held_for_;
  bool some_are_full_ = false;
  Duration plant_ahead_{};
  Standstill standstill_{.at = {.era = UINT64_MAX}};
  Duration standstill_counted_at_{};
  bool is_retired_ = false;
  Lifetime lifetime_;
};

}  // namespace weir

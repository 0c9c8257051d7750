// Decides which retention a replicated chain follows. No I/O.
//
// A setting is *agreed* once a majority of the replicas has it in their settings. It comes *in
// force* at once if it keeps everything at least as long as the one in force does, or if all
// replicas say that they have no rows yet. Otherwise it is *pending* until an operator confirms it.
//
// Say 10y is in force. One node restarts with 2h: it is outvoted. A second does: 2h is agreed and
// pending, and all three go on following 10y. An operator confirms on one replica: 2h is in force
// there, in a record with a higher version, which the others adopt as soon as they hear it.
//
// A replica *follows* the setting in force, and so hides and erases by it, only while it hears a
// majority that agrees on a setting which keeps nothing longer. A replica that hears none may have
// an outdated record. What it hears may be old, too, as after a pause that no clock shows. So a
// report counts only up to the log time that its sender had reached, and rows age no further.
//
// What a setting reaches is first *proposed*, and is noted as expired once a majority has the
// proposal. The majority that ends a setting notes all of theirs. So a replica that was away then
// has nothing to add, and takes away no row that a query has shown under the new setting.
#pragma once

#include <optional>

#include "base/alarm.h"
#include "store/common/options.h"

namespace weir::storage {

// Whether each of `rows` is in `list`, up to the same position or a later one.
bool covers(const std::vector<HiddenRows>& list, const std::vector<HiddenRows>& rows);
// Makes it so.
void merge(std::vector<HiddenRows>& list, const std::vector<HiddenRows>& rows);
// Those of the record, unless they are only assumed.
const std::vector<HiddenRows>& proven_notes(const std::optional<RetentionRecord>& record);

class RetentionVote {
 public:
  // A store that has never had rows may have no record.
  RetentionVote(RetentionSetting own, std::optional<RetentionRecord> in_force)
      : own_(std::move(own)), in_force_(std::move(in_force)) {}

  const RetentionSetting& own() const { return own_; }
  const std::optional<RetentionRecord>& in_force() const { return in_force_; }
  std::optional<RetentionSetting> pending() const;
  // Whether a majority was heard at the last count. Otherwise the record may be an old disk's.
  bool is_in_touch() const { return in_touch_; }
  // What to expire by. Empty unless a setting is agreed, while the one in force is only assumed,
  // and while it would erase something that the agreed one keeps.
  std::optional<RetentionSetting> followed() const;
  // Up to here, a majority is known to have had the agreed setting.
  EraTime agreed_through() const { return agreed_through_; }

  // `heard` has the reports of those of the chain's `replica_count` replicas that are up, this
  // one's included.
  void count(const std::vector<RetentionReport>& heard, size_t replica_count);
  // `rows` are what the setting that it follows reaches by `agreed_through`.
  void propose(const std::vector<HiddenRows>& rows);
  // Adds to what stays hidden.
  void note_expired(const std::vector<HiddenRows>& rows);
  // Puts `setting` in force, and returns true, if it is the pending one or is in force already.
  bool confirm(const RetentionSetting& setting);

  // Settings that are only unproven are probably the old ones. They raise no alarm until they
  // would erase a row, which `oldest_age` tells.
  std::vector<Alarm> alarms(const std::string& source, const std::string& node,
                            Duration oldest_age) const;

 private:
  bool is_due(Duration oldest_age) const;
  void adopt(const RetentionRecord& theirs);
  void accept_proposals(const std::vector<RetentionReport>& heard, size_t replica_count);
  void put_in_force(const RetentionSetting& setting);

  RetentionSetting own_;
  std::optional<RetentionRecord> in_force_;
  std::optional<RetentionSetting> agreed_;  // at the last count
  EraTime agreed_through_;
  bool is_alone_ = false;
  bool in_touch_ = false;
  bool differs_ = false;  // from the agreed setting, or without one from any other
};

}  // namespace weir::storage

// What the log should next say of a chain's retention, given its last record and the replicas'
// reports. Pure.
//
// A setting is *agreed* once a majority of the replicas has it in their settings. It comes *in
// force* at once if it keeps everything at least as long as the one in force does, or if all
// replicas say that they have no rows yet. Otherwise it is *pending* until an operator confirms it.
//
// The setting in force is *followed* while the agreed one keeps nothing longer. Its floors then
// rise as far as a majority with the agreed setting has found due. A report says both at one
// moment, so an old one can only hold expiry back.
//
// Say 10y is in force. One node restarts with 2h: it is outvoted. A second does: 2h is agreed and
// pending, and 10y is still followed. An operator confirms, and the next record has 2h.
#pragma once

#include <optional>
#include <span>

#include "base/alarm.h"
#include "store/common/options.h"

namespace weir::storage {

// Whether each of `rows` is in `list`, up to the same position or a later one.
bool covers(const std::vector<HiddenRows>& list, const std::vector<HiddenRows>& rows);
// Makes it so.
void merge(std::vector<HiddenRows>& list, const std::vector<HiddenRows>& rows);

class RetentionVote {
 public:
  // `heard` has the reports of those of the chain's `replica_count` replicas that are up. Without a
  // `logged` record, the best that they have inherited stands in for it.
  RetentionVote(RetentionSetting own, const std::optional<RetentionRecord>& logged,
                std::vector<RetentionReport> heard, size_t replica_count);

  const RetentionSetting& own() const { return own_; }
  const RetentionRecord& in_force() const { return in_force_; }
  const std::optional<RetentionSetting>& agreed() const { return agreed_; }
  std::optional<RetentionSetting> pending() const;
  std::optional<RetentionSetting> followed() const;
  bool is_in_touch() const { return is_majority(heard_.size()); }

  // The record as it should be. Its version is still that of the one in force.
  RetentionRecord next(const std::optional<RetentionSetting>& confirmed = {}) const;
  // Those that a majority hides by.
  std::vector<HiddenRows> shared_floors() const;

  // Settings that are only unproven are probably the old ones. They raise no alarm until they
  // would erase a row, which `oldest_age` tells.
  std::vector<Alarm> alarms(const std::string& source, const std::string& node,
                            Duration oldest_age) const;

 private:
  bool is_majority(size_t count) const { return 2 * count > replica_count_; }
  bool follows(const RetentionRecord& record) const;
  std::vector<HiddenRows> of_a_majority(
      std::span<const std::vector<HiddenRows>* const> lists) const;
  bool is_due(Duration oldest_age) const;

  RetentionSetting own_;
  std::vector<RetentionReport> heard_;
  size_t replica_count_;
  RetentionRecord in_force_;
  std::optional<RetentionSetting> agreed_;
};

// How often the log notes which rows have come to this age: a 64th of it, between a second and an
// hour.
Duration pace_for(Duration age);

// For the log's leader: the proposal to append after `logged`, or null. One that only raises floors
// waits until `since_last` is their pace, unless a disk is full.
const RetentionRecord* choose_proposal(const std::optional<RetentionRecord>& logged,
                                       std::span<const RetentionReport* const> reports,
                                       Duration since_last);

}  // namespace weir::storage

#include "store/common/retention_vote.h"

#include <fmt/format.h>

#include <algorithm>

#include "store/common/retention_setting.h"

namespace weir::storage {

std::optional<RetentionSetting> RetentionVote::pending() const {
  if (!agreed_ || !in_force_ || !shortens(in_force_->setting, *agreed_)) return std::nullopt;
  return agreed_;
}

std::optional<RetentionSetting> RetentionVote::followed() const {
  if (!agreed_ || !in_force_ || in_force_->unproven || shortens(*agreed_, in_force_->setting))
    return std::nullopt;
  return in_force_->setting;
}

void RetentionVote::count(const std::vector<RetentionReport>& heard, size_t replica_count) {
  for (const RetentionReport& report : heard) {
    if (report.in_force) adopt(*report.in_force);
  }
  const auto votes_for = [&](const RetentionSetting& setting) {
    return static_cast<size_t>(std::ranges::count(heard, setting, &RetentionReport::setting));
  };
  const auto winner = std::ranges::find_if(heard, [&](const RetentionReport& report) {
    return 2 * votes_for(report.setting) > replica_count;
  });
  if (winner != heard.end()) {
    agreed_ = winner->setting;
    // A replica that was not heard may be the only one that has rows, or a record.
    const bool is_new = heard.size() >= replica_count &&
                        (!in_force_ || std::ranges::none_of(heard, &RetentionReport::has_rows));
    if (is_new || (in_force_ && !pending())) put_in_force(*agreed_);
  }
  differs_ = agreed_ ? agreed_ != own_ : votes_for(own_) < heard.size();
}

bool RetentionVote::confirm(const RetentionSetting& setting) {
  if (agreed_ != setting) return false;
  put_in_force(setting);
  return true;
}

// Of two records with one version, one that is known goes before one that is unproven. Otherwise
// the longer counts, or else for ever. So the worst that a tie can cost is another confirmation.
void RetentionVote::adopt(const RetentionRecord& theirs) {
  const auto rank = [](const RetentionRecord& record) {
    return std::pair(record.version, !record.unproven);
  };
  if (!in_force_ || rank(theirs) > rank(*in_force_)) {
    in_force_ = theirs;
  } else if (rank(theirs) == rank(*in_force_) && shortens(theirs.setting, in_force_->setting)) {
    put_in_force(shortens(in_force_->setting, theirs.setting) ? RetentionSetting{}
                                                              : theirs.setting);
  }
}

void RetentionVote::put_in_force(const RetentionSetting& setting) {
  if (!in_force_) in_force_ = RetentionRecord{.setting = setting};
  in_force_->unproven.reset();
  if (in_force_->setting == setting) return;
  ++in_force_->version;
  RetentionSetting before = std::exchange(in_force_->setting, setting);
  if (!before.rules.empty() && std::ranges::count(in_force_->earlier, before) == 0) {
    in_force_->earlier.push_back(std::move(before));
  }
}

bool RetentionVote::is_due(Duration oldest_age) const {
  if (in_force_->unproven != agreed_) return true;
  const auto has_passed = [&](Duration keep) { return keep > 0ns && keep <= oldest_age; };
  return has_passed(agreed_->keep) ||
         std::ranges::any_of(agreed_->rules, has_passed, &RetentionRule::keep);
}

std::vector<Alarm> RetentionVote::alarms(const std::string& source, const std::string& node,
                                         Duration oldest_age) const {
  std::vector<Alarm> alarms;
  if (differs_) {
    alarms.push_back(
        {"retention_differs",
         fmt::format("{} has another retention for {} than its peers, and {}", node, source,
                     agreed_ ? "follows theirs" : "expires nothing"),
         "Give all nodes the same retention settings, and restart those that you changed."});
  }
  if (in_force_ && agreed_ && pending() && is_due(oldest_age)) {
    alarms.push_back(
        {"retention_unconfirmed",
         fmt::format("the settings shorten the retention of {} from {} to {}. That erases nothing "
                     "until it is confirmed",
                     source, describe(*in_force_), describe(*agreed_)),
         fmt::format("Run `weir retention {}` to see what it would erase. Then add --confirm, or "
                     "put the settings back.",
                     source)});
  }
  return alarms;
}

}  // namespace weir::storage

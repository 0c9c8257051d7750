#include "store/common/retention_vote.h"

#include <fmt/format.h>

#include <algorithm>

#include "store/common/retention_setting.h"

namespace weir::storage {
namespace {

auto find_alike(auto& list, const HiddenRows& rows) {
  return std::ranges::find_if(list, [&](const HiddenRows& one) {
    return one.setting == rows.setting && one.age == rows.age && one.lineage == rows.lineage;
  });
}

auto end_of(const HiddenRows& rows) {
  return std::tuple(rows.through.era, rows.through.position, rows.epoch);
}

void put_in_force(const RetentionSetting& setting, RetentionRecord& record) {
  if (record.unproven) {
    std::erase_if(record.hidden, [&](const HiddenRows& rows) { return rows.setting != setting; });
  }
  record.unproven.reset();
  record.restored = false;
  RetentionSetting before = std::exchange(record.setting, setting);
  if (before != setting && !before.rules.empty() &&
      std::ranges::count(record.earlier, before) == 0) {
    record.earlier.push_back(std::move(before));
  }
}

// A new store's blank record says least. Of two with one version, one that is known goes before one
// that is unproven. Otherwise the longer counts, or else for ever. So the worst that a tie can cost
// is another confirmation.
void inherit(const RetentionRecord& theirs, RetentionRecord& record) {
  const auto rank = [](const RetentionRecord& one) {
    return std::tuple(one != RetentionRecord{}, one.version, !one.unproven);
  };
  if (rank(theirs) > rank(record)) record = theirs;
  if (rank(theirs) != rank(record)) return;
  merge(record.hidden, theirs.hidden);
  record.restored |= theirs.restored;
  record.revived_through = std::max(record.revived_through, theirs.revived_through);
  if (!shortens(theirs.setting, record.setting)) return;
  put_in_force(shortens(record.setting, theirs.setting) ? RetentionSetting{} : theirs.setting,
               record);
}

}  // namespace

bool covers(const std::vector<HiddenRows>& list, const std::vector<HiddenRows>& rows) {
  return std::ranges::all_of(rows, [&](const HiddenRows& one) {
    const auto known = find_alike(list, one);
    return known != list.end() && end_of(*known) >= end_of(one);
  });
}

void merge(std::vector<HiddenRows>& list, const std::vector<HiddenRows>& rows) {
  for (const HiddenRows& one : rows) {
    if (const auto known = find_alike(list, one); known == list.end()) {
      list.push_back(one);
    } else if (end_of(*known) < end_of(one)) {
      *known = one;
    }
  }
}

RetentionVote::RetentionVote(RetentionSetting own, const std::optional<RetentionRecord>& logged,
                             std::vector<RetentionReport> heard, size_t replica_count)
    : own_(std::move(own)),
      heard_(std::move(heard)),
      replica_count_(replica_count),
      in_force_(logged.value_or(RetentionRecord{})) {
  for (const RetentionReport& report : heard_) {
    if (!logged && report.inherited) inherit(*report.inherited, in_force_);
    if (is_majority(std::ranges::count(heard_, report.setting, &RetentionReport::setting))) {
      agreed_ = report.setting;
    }
  }
}

std::optional<RetentionSetting> RetentionVote::pending() const {
  return agreed_ && erases_more(in_force_.setting, *agreed_) ? agreed_ : std::nullopt;
}

bool RetentionVote::follows(const RetentionRecord& record) const {
  return agreed_ && !record.unproven && !erases_more(*agreed_, record.setting);
}

std::optional<RetentionSetting> RetentionVote::followed() const {
  return follows(in_force_) ? std::optional(in_force_.setting) : std::nullopt;
}

std::vector<HiddenRows> RetentionVote::of_a_majority(
    std::span<const std::vector<HiddenRows>* const> lists) const {
  std::vector<HiddenRows> floors;
  for (const std::vector<HiddenRows>* list : lists) {
    for (const HiddenRows& rows : *list) {
      const auto has_it = [&](const std::vector<HiddenRows>* other) {
        return covers(*other, {rows});
      };
      if (is_majority(std::ranges::count_if(lists, has_it))) merge(floors, {rows});
    }
  }
  return floors;
}

std::vector<HiddenRows> RetentionVote::shared_floors() const {
  std::vector<const std::vector<HiddenRows>*> lists;
  lists.reserve(heard_.size());
  for (const RetentionReport& report : heard_) lists.push_back(&report.floors);
  return of_a_majority(lists);
}

RetentionRecord RetentionVote::next(const std::optional<RetentionSetting>& confirmed) const {
  RetentionRecord record = in_force_;
  if (!agreed_) return record;
  // A replica that was not heard may be the only one that has rows.
  const bool is_new =
      heard_.size() >= replica_count_ && std::ranges::none_of(heard_, &RetentionReport::has_rows);
  if (is_new || !pending() || confirmed == agreed_) put_in_force(*agreed_, record);
  if (record.unproven) return record;
  std::vector<const std::vector<HiddenRows>*> due;
  for (const RetentionReport& report : heard_) {
    merge(record.hidden, report.floors);  // only an earlier release's are not in the log
    if (report.setting == agreed_) due.push_back(&report.due);
  }
  for (const HiddenRows& rows : of_a_majority(due)) {
    if (rows.setting == record.setting && follows(record)) merge(record.hidden, {rows});
  }
  return record;
}

Duration pace_for(Duration age) { return std::clamp<Duration>(age / 64, 1s, 1h); }

const RetentionRecord* choose_proposal(const std::optional<RetentionRecord>& logged,
                                       std::span<const RetentionReport* const> reports,
                                       Duration since_last) {
  const RetentionRecord* chosen = nullptr;
  const bool some_are_full = std::ranges::any_of(reports, &RetentionReport::is_full);
  for (const RetentionReport* report : reports) {
    const std::optional<RetentionRecord>& proposal = report->proposal;
    if (!proposal || (logged && proposal->version != logged->version + 1)) continue;
    if (!logged || proposal->setting != logged->setting) return &*proposal;
    for (const HiddenRows& rows : proposal->hidden) {
      const Duration wait = pace_for(some_are_full ? 0s : rows.age);
      if (since_last >= wait && !covers(logged->hidden, {rows})) chosen = &*proposal;
    }
  }
  return chosen;
}

bool RetentionVote::is_due(Duration oldest_age) const {
  if (in_force_.unproven != agreed_) return true;
  const auto has_passed = [&](Duration keep) { return keep > 0ns && keep <= oldest_age; };
  return has_passed(agreed_->keep) ||
         std::ranges::any_of(agreed_->rules, has_passed, &RetentionRule::keep);
}

std::vector<Alarm> RetentionVote::alarms(const std::string& source, const std::string& node,
                                         Duration oldest_age) const {
  std::vector<Alarm> alarms;
  const auto differs = [this](const RetentionReport& report) { return report.setting != own_; };
  if (agreed_ ? agreed_ != own_ : std::ranges::any_of(heard_, differs)) {
    alarms.push_back(
        {"retention_differs",
         fmt::format("{} has another retention for {} than its peers, and {}", node, source,
                     agreed_ ? "follows theirs" : "expires nothing"),
         "Give all nodes the same retention settings, and restart those that you changed."});
  }
  const bool has_rows = std::ranges::any_of(heard_, &RetentionReport::has_rows);
  if (pending() && (has_rows || in_force_ != RetentionRecord{}) && is_due(oldest_age)) {
    alarms.push_back(
        {"retention_unconfirmed",
         fmt::format("the settings shorten the retention of {} from {} to {}. That erases nothing "
                     "until it is confirmed",
                     source, describe(in_force_), describe(*agreed_)),
         fmt::format("Run `weir retention {}` to see what it would erase. Then add --confirm, or "
                     "put the settings back.",
                     source)});
  }
  return alarms;
}

}  // namespace weir::storage

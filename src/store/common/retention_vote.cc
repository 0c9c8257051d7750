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

const std::vector<HiddenRows>& proven_notes(const std::optional<RetentionRecord>& record) {
  static const std::vector<HiddenRows> kNone;
  return record && !record->unproven ? record->hidden : kNone;
}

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
  is_alone_ = replica_count == 1;
  in_touch_ = 2 * heard.size() > replica_count;
  for (const RetentionReport& report : heard) {
    if (report.in_force) adopt(*report.in_force);
  }
  accept_proposals(heard, replica_count);
  const auto votes_for = [&](const RetentionSetting& setting) {
    return static_cast<size_t>(std::ranges::count(heard, setting, &RetentionReport::setting));
  };
  const auto winner = std::ranges::find_if(heard, [&](const RetentionReport& report) {
    return 2 * votes_for(report.setting) > replica_count;
  });
  if (winner != heard.end()) {
    agreed_ = winner->setting;
    std::vector<EraTime> times;
    for (const RetentionReport& report : heard) {
      if (report.setting == agreed_) times.push_back(report.reached);
    }
    std::ranges::sort(times, std::greater());
    agreed_through_ = replica_count == 1 ? EraTime::max() : times[replica_count / 2];
    // A replica that was not heard may be the only one that has rows, or a record.
    const bool is_new = heard.size() >= replica_count &&
                        (!in_force_ || std::ranges::none_of(heard, &RetentionReport::has_rows));
    if (is_new || (in_force_ && !pending())) put_in_force(*agreed_);
  } else {
    agreed_.reset();
  }
  differs_ = agreed_ ? agreed_ != own_ : votes_for(own_) < heard.size();
}

void RetentionVote::propose(const std::vector<HiddenRows>& rows) {
  for (const HiddenRows& one : rows) {
    if (!covers(in_force_->hidden, {one}))
      merge(is_alone_ ? in_force_->hidden : in_force_->proposed, {one});
  }
}

void RetentionVote::accept_proposals(const std::vector<RetentionReport>& heard,
                                     size_t replica_count) {
  if (!in_force_) return;
  std::vector<const std::vector<HiddenRows>*> lists;
  for (const RetentionReport& report : heard) {
    if (report.in_force && report.in_force->version == in_force_->version) {
      lists.push_back(&report.in_force->proposed);
    }
  }
  for (const std::vector<HiddenRows>* list : lists) {
    for (const HiddenRows& rows : *list) {
      const size_t count =
          std::ranges::count_if(lists, [&](auto other) { return covers(*other, {rows}); });
      if (2 * count > replica_count) note_expired({rows});
    }
  }
  std::erase_if(in_force_->proposed,
                [&](const HiddenRows& rows) { return covers(in_force_->hidden, {rows}); });
}

void RetentionVote::note_expired(const std::vector<HiddenRows>& rows) {
  if (in_force_ && !in_force_->unproven) merge(in_force_->hidden, rows);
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
  if (!in_force_) in_force_ = theirs;
  // What is only assumed to have expired counts only while nothing is known.
  std::vector<HiddenRows> hidden;
  for (const RetentionRecord* record : {&std::as_const(*in_force_), &theirs}) {
    if (!record->unproven || (theirs.unproven && in_force_->unproven))
      merge(hidden, record->hidden);
  }
  if (rank(theirs) > rank(*in_force_)) in_force_ = theirs;
  in_force_->hidden = std::move(hidden);
  if (rank(theirs) != rank(*in_force_)) return;
  in_force_->restored |= theirs.restored;
  in_force_->revived_through = std::max(in_force_->revived_through, theirs.revived_through);
  merge(in_force_->proposed, theirs.proposed);
  if (shortens(theirs.setting, in_force_->setting)) {
    put_in_force(shortens(in_force_->setting, theirs.setting) ? RetentionSetting{}
                                                              : theirs.setting);
  }
}

void RetentionVote::put_in_force(const RetentionSetting& setting) {
  if (!in_force_) in_force_ = RetentionRecord{.setting = setting};
  if (in_force_->unproven) {
    std::erase_if(in_force_->hidden,
                  [&](const HiddenRows& rows) { return rows.setting != setting; });
  }
  in_force_->unproven.reset();
  in_force_->restored = false;
  if (in_force_->setting == setting) return;
  ++in_force_->version;
  note_expired(std::exchange(in_force_->proposed, {}));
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

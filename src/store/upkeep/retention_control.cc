#include "store/upkeep/retention_control.h"

#include "store/common/retention_setting.h"
#include "store/lineage/history.h"
#include "store/lineage/standstill.h"
#include "store/write/merge_plan.h"

namespace weir {

using namespace storage;

namespace {

RetentionSetting setting_of(const StoreOptions& options) {
  return with_meaning_in_force({options.retention, options.retention_rules});
}

// Spans that are held behind a gap count: their names are not in the catalog yet.
bool has_rows(const History& history) {
  return history.context().catalog->size() > 0 ||
         std::ranges::any_of(history.ingesters(), [](const auto& ingester) {
           return std::ranges::any_of(ingester->era().entries(), [](const auto& entry) {
             return entry.second.stored.header().series_after > 0;
           });
         });
}

Duration oldest_age(const History& history) {
  for (size_t era = 0; era <= history.working_era(); ++era) {
    const Era::Entries& entries = history.ingesters()[era]->era().entries();
    if (!entries.empty()) return history.age_of(era, entries.begin()->second.stored.header());
  }
  return {};
}

// Those hid nothing without rules, and did not wait for a seal to close.
std::vector<HiddenRows> hidden_by_earlier_release(const History& history,
                                                  const RetentionSetting& setting) {
  if (setting.rules.empty()) return {};
  std::vector<HiddenRows> hidden =
      history.snapshots().expired_by(setting, ExpiredRows::Reach::open_seal_too);
  history.snapshots().forget();
  return hidden;
}

}  // namespace

RetentionControl::RetentionControl(History& history, const retention_file::Loaded& loaded,
                                   std::string node)
    : history_(history),
      node_(std::move(node)),
      own_(setting_of(history.context().options)),
      has_log_(history.context().options.retention_awaited),
      is_new_chain_(!has_rows(history)),
      vote_(own_, loaded.record, {}, 1) {
  if (has_log_) {
    inherit(loaded);
    in_force_ = inherited_;
  } else {
    in_force_ = loaded.record.value_or(RetentionRecord{});
    in_force_.setting = own_;
    in_force_.unproven.reset();
    was_in_touch_ = true;
    floors_ = due_under(own_);
    history.on_change(lifetime_.guard([this] { hide(due_under(own_)); }));
  }
  tell_store();
}

// A store with rows and no record of its own was upgraded or restored. Nothing in its files can
// tell the old setting from a typo that is close to it.
void RetentionControl::inherit(const retention_file::Loaded& loaded) {
  RetentionRecord& record = inherited_ = loaded.record.value_or(RetentionRecord{});
  if (loaded.record ? record.unproven == RetentionSetting{} : !is_new_chain_)
    record.unproven = own_;
  if (record.unproven && (loaded.is_first_version || !loaded.record)) {
    record.hidden = hidden_by_earlier_release(history_, *record.unproven);
  } else if (loaded.is_first_version) {
    // Release 0.2.0 kept no floors. What it has erased is certain.
    const std::vector<HiddenRows> due = history_.snapshots().expired_by(record.setting);
    record.hidden = history_.snapshots().expired_by(record.setting, ExpiredRows::Reach::erased);
    hidden_if_followed_ = hidden_by_earlier_release(history_, record.setting);
    had_erased_all_ = record.hidden == due;
  }
  // A peer may have had a majority for them.
  merge(record.hidden, std::exchange(record.proposed, {}));
  if (!record.unproven) floors_ = record.hidden;
  if (record == loaded.record && !loaded.is_first_version) return;
  const StoreContext& context = history_.context();
  retention_file::save(context.fs, context.options.folder, record).IgnoreError();
}

void RetentionControl::apply(const RetentionRecord& record) {
  hide(record.hidden);
  if (logged_ == record) return;
  logged_ = in_force_ = record;
  proposal_.reset();
  if (confirmed_ == record.setting) confirmed_.reset();
  tell_store();
}

void RetentionControl::hide(const std::vector<HiddenRows>& floors) {
  if (covers(floors_, floors)) return;
  merge(floors_, floors);
  tell_store();
}

RetentionReport RetentionControl::report() const {
  // The first rows may come before the log's first record, and need no confirmation.
  const bool counts_rows = (logged_ || !is_new_chain_) && has_rows(history_);
  RetentionReport report{.setting = own_,
                         .has_rows = counts_rows || awaits_earlier_rows_,
                         .is_full = is_full(),
                         .floors = floors_,
                         .proposal = proposal_};
  if (!logged_ && inherited_ != RetentionRecord{}) report.inherited = inherited_;
  if (is_retired_) report.standstill = standstill_;
  if (!held_for_.empty()) return report;
  report.due = due_under(own_);
  if (in_force_.setting != own_) merge(report.due, due_under(in_force_.setting));
  std::erase_if(report.due, [this](const HiddenRows& rows) { return covers(floors_, {rows}); });
  return report;
}

// Whatever expiry frees may go to the spool, and then none of the store's own writes fails.
bool RetentionControl::is_full() const {
  const StoreContext& context = history_.context();
  return context.disk_is_low || absl::IsResourceExhausted(context.disk_failure);
}

std::vector<HiddenRows> RetentionControl::due_under(const RetentionSetting& setting) const {
  std::vector<HiddenRows> due = history_.snapshots().expired_by(setting);
  if (plant_ahead_ == 0ns || !is_full()) return due;
  // Only whole files free room without taking any.
  const std::optional<Duration> keep = Retention(setting).longest();
  if (!keep) return due;
  for (HiddenRows rows : history_.snapshots().expired_by({std::max(*keep - plant_ahead_, 1ns)})) {
    rows.setting = setting;
    rows.age = *keep;
    merge(due, {rows});
  }
  return due;
}

void RetentionControl::hear_plant_at(Duration log_time) {
  const size_t era = history_.working_era();
  // After a fork, age may stand still for a while.
  SpanHeader just_before{.last = history_.newest().era().applied().boundary};
  const Duration ahead = log_time - just_before.last.log_time;
  just_before.last.log_time -= 1ns;
  const bool is_ageing = era == history_.breaks().size() && history_.age_of(era, just_before) > 0ns;
  plant_ahead_ = is_ageing ? std::max(ahead, 0ns) : 0ns;
}

void RetentionControl::count_standstill(const std::vector<Standstill>& logged, bool is_retired) {
  StoreContext& context = history_.context();
  is_retired_ = is_retired;
  const Duration now = context.runtime.now();
  standstill_.log_time += now - std::exchange(standstill_counted_at_, now);
  const Standstill at_end = standstill_at_end(history_);
  if (!standstill_.has_place_of(at_end)) standstill_ = at_end;
  for (const Standstill& known : logged) {
    if (known.has_place_of(standstill_))
      standstill_.log_time = std::max(standstill_.log_time, known.log_time);
  }
  if (context.standstills == logged) return;
  context.standstills = logged;
  history_.snapshots().forget();
}

void RetentionControl::heed(std::vector<RetentionReport> heard, size_t replica_count) {
  for (const RetentionReport& report : heard) {
    hide(report.floors);
    is_new_chain_ = is_new_chain_ && !report.has_rows && report.setting == own_;
  }
  some_are_full_ = std::ranges::any_of(heard, &RetentionReport::is_full);
  vote_ = {own_, logged_, std::move(heard), replica_count};
  if (!vote_.is_in_touch()) return proposal_.reset();
  was_in_touch_ = true;
  for (const HiddenRows& rows : std::exchange(hidden_if_followed_, {})) {
    if (vote_.followed() == rows.setting || (vote_.followed() && had_erased_all_)) hide({rows});
  }
  const std::vector<HiddenRows> shared = vote_.shared_floors();
  if (in_force_ != vote_.in_force() || !covers(erasable_, shared)) {
    in_force_ = vote_.in_force();
    merge(erasable_, shared);
    tell_store();
  }
  if (vote_.agreed() && confirmed_ != vote_.pending()) confirmed_.reset();
  propose();
}

void RetentionControl::propose() {
  proposal_.reset();
  RetentionRecord next = vote_.next(confirmed_);
  if (!vote_.agreed() || next.unproven || next == logged_) return;
  if (!logged_ && next.setting == RetentionSetting{} && in_force_.setting == next.setting &&
      next.hidden.empty()) {
    return keep_outside_the_log(next);
  }
  next.version = logged_ ? logged_->version + 1 : 1;
  proposal_ = std::move(next);
}

// A restored office whose log went on by itself would no longer yield to a node that has survived.
void RetentionControl::keep_outside_the_log(const RetentionRecord& record) {
  if (std::exchange(inherited_, record) == record) return;
  const StoreContext& context = history_.context();
  context.runtime.on_lane(context.lanes.files, [&fs = context.fs, folder = context.options.folder,
                                                record, spans = history_.newest().folder()] {
    if (!spans->abandoned) retention_file::save(fs, folder, record).IgnoreError();
  });
}

Status RetentionControl::confirm(const RetentionSetting& setting) {
  if (vote_.agreed() != setting) return refused("the settings have just changed; look again");
  confirmed_ = setting;
  propose();
  return ok();
}

bool RetentionControl::is_settled(const RetentionSetting& setting) const {
  return logged_ && logged_->setting == setting && covers(erasable_, logged_->hidden);
}

bool RetentionControl::may_answer() const {
  if (in_force_.unproven && !floors_.empty()) return false;  // the log's record is on its way
  const bool keeps_everything = own_ == RetentionSetting{} && in_force_ == RetentionRecord{};
  return was_in_touch_ || keeps_everything || (logged_ && hidden_if_followed_.empty());
}

std::vector<Alarm> RetentionControl::alarms() const {
  return vote_.alarms(history_.context().options.source, node_, oldest_age(history_));
}

std::vector<RetentionSetting> RetentionControl::settings_so_far() const {
  std::vector<RetentionSetting> settings = in_force_.earlier;
  settings.push_back(in_force_.setting);
  return settings;
}

Position RetentionControl::expired_through() const {
  return std::max(history_.snapshot()->parts().stamp.of_all, in_force_.revived_through);
}

void RetentionControl::tell_store() {
  StoreContext& context = history_.context();
  const bool is_unproven = in_force_.unproven.has_value();
  // Readers of a doubted stretch must know the rules that have probably thinned its files.
  const RetentionSetting setting = in_force_.unproven.value_or(in_force_.setting);
  context.options.retention = setting.keep;
  context.options.retention_rules = setting.rules;
  context.options.retention_awaited = is_unproven;
  // Before the first record, files may have been thinned by this node's own settings.
  std::vector<RetentionSetting> settings = context.retention_so_far = settings_so_far();
  settings.push_back(own_);
  history_.snapshots().set_retention(
      {.so_far = std::move(settings),
       .unconfirmed = is_unproven ? std::optional(own_) : std::nullopt,
       .restored = in_force_.restored,
       .hidden = is_unproven ? in_force_.hidden : floors_,
       .erasable = has_log_ ? erasable_ : floors_,
       .revived_through = in_force_.revived_through});
  history_.snapshots().forget();
}

}  // namespace weir

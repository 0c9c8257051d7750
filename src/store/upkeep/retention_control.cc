#include "store/upkeep/retention_control.h"

#include "store/lineage/history.h"
#include "store/write/merge_plan.h"

namespace weir {

using namespace storage;

namespace {

constexpr Duration kSaveAgainAfter = 500ms;
// A peer's thinned file may overtake the report of its note. An office counts every tick, and
// partners report at least every fourth. A plant counts more often, but has no rules to thin by.
constexpr int kCountsPerReport = 5;

RetentionSetting setting_of(const StoreOptions& options) {
  return {options.retention, options.retention_rules};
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
    if (!entries.empty())
      return history.age_of(era, entries.begin()->second.stored.header(), EraTime::max());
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

// Nothing in the files can tell the old setting from a typo that is close to it.
std::optional<RetentionRecord> first_record(const History& history,
                                            const retention_file::Loaded& loaded) {
  const std::optional<RetentionRecord>& saved = loaded.record;
  const bool is_backups = saved && saved->unproven == RetentionSetting{};
  if (!saved && !has_rows(history)) return std::nullopt;
  RetentionRecord record = saved.value_or(RetentionRecord{});
  if (is_backups || !saved) record.unproven = setting_of(history.context().options);
  if (record.unproven && (loaded.is_first_version || !saved)) {
    record.hidden = hidden_by_earlier_release(history, *record.unproven);
  }
  return record;
}

}  // namespace

RetentionControl::RetentionControl(History& history, const retention_file::Loaded& loaded,
                                   std::string node)
    : history_(history),
      node_(std::move(node)),
      vote_(setting_of(history.context().options), first_record(history, loaded)) {
  StoreContext& context = history.context();
  // Release 0.2.0 made no notes. What was erased is certain, unless a plant's node has dropped it
  // for room.
  if (const std::optional<RetentionRecord>& record = loaded.record;
      record && !record->unproven && (loaded.is_first_version || context.options.journal)) {
    const std::vector<HiddenRows> erased =
        history.snapshots().expired_by(record->setting, ExpiredRows::Reach::erased);
    vote_.note_expired(erased);
    if (loaded.is_first_version) {
      hidden_if_followed_ = hidden_by_earlier_release(history, record->setting);
      had_erased_all_ = erased == history.snapshots().expired_by(record->setting);
    }
  }
  rule_.record = vote_.in_force();
  if (loaded.record) saved_version_ = loaded.record->version;
  if (rule_.record && (loaded.is_first_version || rule_.record != loaded.record) &&
      !retention_file::save_with_spares(context.fs, context.options.folder, *rule_.record).ok()) {
    save_again_at_ = Duration::min();
  }
  wants_spares_ =
      rule_.record &&
      !retention_file::make_spares(context.fs, context.options.folder, *rule_.record).ok();
  tell_snapshots();
  history.snapshots().forget();
  history.on_change(lifetime_.guard([this] {
    if (rule_.noted.time < std::min(vote_.agreed_through(), applied_time())) follow();
    keep_spares();
  }));
}

RetentionReport RetentionControl::report() const {
  std::optional<RetentionRecord> record = vote_.in_force();
  // A proposal counts once it is on disk.
  if (record) {
    const bool is_saved = rule_.record && rule_.record->version == record->version;
    record->proposed = is_saved ? rule_.record->proposed : std::vector<HiddenRows>();
  }
  const EraTime reached = std::max(applied_time(), some_are_full_ ? plant_at_ : EraTime{});
  return {vote_.own(), std::move(record), has_rows(history_),
          reached,     is_full(),         covers(hidden(), noted())};
}

EraTime RetentionControl::applied_time() const {
  const size_t era = history_.working_era();
  return {era, history_.ingesters()[era]->era().applied().boundary.log_time};
}

std::optional<RetentionSetting> RetentionControl::followed_unless_held() const {
  return held_for_.empty() ? vote_.followed() : std::nullopt;
}

// Whatever expiry frees may go to the spool, and then none of the store's own writes fails.
bool RetentionControl::is_full() const {
  const StoreContext& context = history_.context();
  return context.disk_is_low || absl::IsResourceExhausted(context.disk_failure);
}

void RetentionControl::heed(const std::vector<RetentionReport>& heard, size_t replica_count) {
  vote_.count(heard, replica_count);
  const auto has_version = [&](const RetentionReport& report) {
    return report.in_force && !report.in_force->unproven &&
           report.in_force->version >= vote_.in_force()->version;
  };
  is_shared_ = 2 * static_cast<size_t>(std::ranges::count_if(heard, has_version)) > replica_count;
  for (const RetentionReport& report : heard) {
    for (const HiddenRows& rows : proven_notes(report.in_force)) {
      const auto has_saved = [&](const RetentionReport& one) {
        return one.has_saved_notes && covers(proven_notes(one.in_force), {rows});
      };
      if (2 * static_cast<size_t>(std::ranges::count_if(heard, has_saved)) > replica_count)
        merge(saved_by_majority_, {rows});
    }
  }
  some_are_full_ = std::ranges::any_of(heard, &RetentionReport::is_full);
  const bool has_copied = std::exchange(history_.context().has_copied_thinned, false);
  counts_to_wait_ = has_copied ? kCountsPerReport : std::max(counts_to_wait_ - 1, 0);
  if (vote_.is_in_touch()) {
    for (const HiddenRows& rows : std::exchange(hidden_if_followed_, {})) {
      if (vote_.followed() == rows.setting || (vote_.followed() && had_erased_all_))
        vote_.note_expired({rows});
    }
  }
  follow();
  keep_spares();
}

bool RetentionControl::is_settled() const {
  return is_shared_ && saved_version_ == vote_.in_force()->version && rule_.record &&
         !rule_.record->unproven;
}

bool RetentionControl::may_answer() const {
  return rule_.was_in_touch && !history_.context().has_copied_thinned && counts_to_wait_ == 0;
}

const std::vector<HiddenRows>& RetentionControl::noted() const {
  return proven_notes(vote_.in_force());
}

const std::vector<HiddenRows>& RetentionControl::hidden() const {
  return proven_notes(rule_.record);
}

bool RetentionControl::hide(const std::vector<HiddenRows>& rows) {
  if (covers(hidden(), rows)) return true;
  vote_.note_expired(rows);
  follow();
  return false;
}

std::vector<HiddenRows> RetentionControl::for_witness(std::vector<HiddenRows> rows) const {
  std::erase_if(rows, [this](const HiddenRows& one) { return covers(saved_by_majority_, {one}); });
  return rows;
}

void RetentionControl::hear_plant_at(Duration log_time) {
  const size_t era = history_.working_era();
  // After a fork, age may stand still for a while.
  SpanHeader just_before{.last = history_.newest().era().applied().boundary};
  const Duration ahead = log_time - just_before.last.log_time;
  just_before.last.log_time -= 1ns;
  const bool is_ageing = era == history_.breaks().size() && history_.age_of(era, just_before) > 0ns;
  plant_ahead_ = is_ageing ? std::max(ahead, 0ns) : 0ns;
  plant_at_ = {history_.breaks().size(), log_time};
  const std::optional<RetentionSetting> followed = followed_unless_held();
  const EraTime agreed = std::min(plant_at_, vote_.agreed_through());
  if (!is_full() || !followed || plant_ahead_ == 0ns || agreed <= applied_time()) return;
  const std::optional<Duration> keep = Retention(*followed).longest();
  if (!keep) return;
  // Only whole files free room without taking any.
  const RetentionSetting sooner{std::max(*keep - (agreed.log_time - applied_time().log_time), 1ns)};
  for (HiddenRows rows :
       history_.snapshots().expired_by(sooner, ExpiredRows::Reach::whole_seals, agreed)) {
    rows.setting = *followed;
    rows.age = *keep;
    vote_.propose({rows});
  }
  follow();
}

Status RetentionControl::confirm(const RetentionSetting& setting) {
  if (!vote_.confirm(setting)) return refused("the settings have just changed; look again");
  is_shared_ = false;
  // The operator's word needs no second, and the next query should show what it has erased.
  vote_.note_expired(due_under(setting, {}).expired);
  follow();
  return ok();
}

std::vector<Alarm> RetentionControl::alarms() const {
  return vote_.alarms(history_.context().options.source, node_, oldest_age(history_));
}

RetentionControl::Reach RetentionControl::due_under(const RetentionSetting& setting,
                                                    EraTime so_far) const {
  const EraTime time = std::min(std::max(so_far, vote_.agreed_through()), applied_time());
  return {time, history_.snapshots().expired_by(setting, ExpiredRows::Reach::whole_seals, time)};
}

RetentionControl::Rule RetentionControl::next_rule() {
  Rule next{.followed = followed_unless_held(),
            .was_in_touch = rule_.was_in_touch || vote_.is_in_touch()};
  if (next.followed) {
    const bool goes_on = next.followed == rule_.followed;
    next.noted = goes_on ? rule_.noted : Reach{.time = {}};
    if (goes_on) next.proposed = rule_.proposed;
    Reach due = due_under(*next.followed, next.noted.time);
    vote_.propose(due.expired);
    if (covers(noted(), due.expired)) {
      next.noted = std::move(due);
      next.proposed.reset();
    } else if (!next.proposed || covers(noted(), next.proposed->expired)) {
      next.noted = std::exchange(next.proposed, std::move(due)).value_or(next.noted);
    }
  }
  next.record = vote_.in_force();
  return next;
}

// While `next` is not on disk, the store hides and erases no more than it did.
RetentionControl::Rule RetentionControl::short_of(Rule next) const {
  if (next.record == rule_.record) return next;
  Rule rule = next.followed == rule_.followed ? rule_ : Rule{.record = rule_.record};
  rule.was_in_touch = next.was_in_touch;
  return rule;
}

void RetentionControl::follow() {
  if (is_saving_) return;
  StoreContext& context = history_.context();
  Rule next = next_rule();
  if (save_again_at_ ? context.runtime.now() < *save_again_at_ : next.record == rule_.record) {
    return put_to_use(short_of(std::move(next)));
  }
  is_saving_ = true;
  context.runtime.offload(
      context.lanes.files,
      [&fs = context.fs, folder = context.options.folder, record = *next.record,
       spans = history_.newest().folder()] {
        const Status saved = spans->write_even_if_full(
            [&] { return retention_file::save_with_spares(fs, folder, record); });
        return std::pair(saved, saved.ok() && retention_file::make_spares(fs, folder, record).ok());
      },
      lifetime_.guard([this, &context, next](const std::pair<Status, bool>& outcome) {
        const auto& [saved, has_spares] = outcome;
        is_saving_ = false;
        wants_spares_ = !has_spares;
        if (saved.ok()) {
          saved_version_ = next.record->version;
          save_again_at_.reset();
          put_to_use(next);
        } else {
          save_again_at_ = context.runtime.now() + kSaveAgainAfter;
        }
        follow();
      }));
}

// A disk that was full at the first start has room only for moments, as when a file has expired.
void RetentionControl::keep_spares() {
  if (!rule_.record || !std::exchange(wants_spares_, false)) return;
  StoreContext& context = history_.context();
  context.runtime.offload(
      context.lanes.files,
      [&fs = context.fs, folder = context.options.folder, record = *rule_.record,
       spans = history_.newest().folder()] {
        return spans->abandoned ? unavailable("the store is closed")
                                : retention_file::make_spares(fs, folder, record);
      },
      lifetime_.guard([this](const Status& made) { wants_spares_ |= !made.ok(); }));
}

void RetentionControl::put_to_use(Rule rule) {
  const Rule before = std::exchange(rule_, std::move(rule));
  if (!rule_.record) return;
  StoreContext& context = history_.context();
  context.aged_through = rule_.noted.time;
  StoreOptions& options = context.options;
  const bool awaited = !rule_.followed;
  // Readers of a doubted stretch must know the rules that have probably thinned its files.
  const RetentionSetting setting = rule_.record->unproven.value_or(rule_.record->setting);
  if (awaited == options.retention_awaited && setting == setting_of(options) &&
      before.record == rule_.record && before.noted.expired == rule_.noted.expired) {
    return;
  }
  options.retention = setting.keep;
  options.retention_rules = setting.rules;
  options.retention_awaited = awaited;
  tell_snapshots();
  context.changed();
}

std::vector<RetentionSetting> RetentionControl::settings_so_far() const {
  const RetentionRecord record = vote_.in_force().value_or(RetentionRecord{});
  std::vector<RetentionSetting> settings = record.earlier;
  settings.push_back(record.setting);
  return settings;
}

Position RetentionControl::expired_through() const {
  return std::max(history_.snapshot()->parts().stamp.of_all,
                  rule_.record.value_or(RetentionRecord{}).revived_through);
}

// Before the first record, files may have been thinned by this node's own settings.
void RetentionControl::tell_snapshots() {
  std::vector<RetentionSetting> settings = history_.context().retention_so_far = settings_so_far();
  settings.push_back(vote_.own());
  const RetentionRecord record = rule_.record.value_or(RetentionRecord{});
  history_.snapshots().set_retention(
      {.so_far = std::move(settings),
       .unconfirmed = record.unproven ? std::optional(vote_.own()) : std::nullopt,
       .restored = record.restored,
       .hidden = record.hidden,
       .revived_through = record.revived_through});
}

}  // namespace weir

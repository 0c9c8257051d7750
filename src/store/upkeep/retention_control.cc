#include "store/upkeep/retention_control.h"

#include "base/damage.h"
#include "base/framing.h"
#include "base/log.h"
#include "base/wire.h"
#include "store/common/retention_pattern.h"
#include "store/lineage/history.h"
#include "store/write/merge_plan.h"

namespace weir {

using namespace storage;

namespace {

constexpr Framing<uint16_t> kFirstFraming{"WEIRKEEP", 1};
constexpr Framing<uint16_t> kFraming{"WEIRKEEP", 2};
constexpr Duration kSaveAgainAfter = 5s;

// Those of a RetentionRecord that version 1 lacks.
struct LaterFields {
  bool restored = false;
  bool suspended = false;
  std::vector<HiddenRows> hidden;
};

std::string path_in(const std::string& folder) {
  return folder + "/" + RetentionControl::kFileName;
}

Status write_record(FileSystem& fs, const std::string& folder, const RetentionRecord& record) {
  return publish_file(fs, path_in(folder), kFraming.wrap(wire::encode(record)));
}

RetentionRecord record_of_backup() { return {.unproven = RetentionSetting{}, .restored = true}; }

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
    if (!entries.empty()) return history.age_of(era, entries.begin()->second.stored.header());
  }
  return {};
}

// Those hid nothing without rules, and did not wait for a seal to close.
std::vector<HiddenRows> hidden_by_earlier_release(const History& history,
                                                  const RetentionSetting& setting) {
  if (setting.rules.empty()) return {};
  std::vector<HiddenRows> hidden = history.snapshots().expired_by(setting, true);
  history.snapshots().forget();
  return hidden;
}

// Nothing in the files can tell the old setting from a typo that is close to it.
std::optional<RetentionRecord> first_record(const History& history,
                                            const RetentionControl::Saved& saved) {
  const bool is_backups = saved.record && saved.record->unproven == RetentionSetting{};
  if (!saved.record && !has_rows(history)) return std::nullopt;
  RetentionRecord record = saved.record.value_or(RetentionRecord{});
  if (is_backups || !saved.record) record.unproven = setting_of(history.context().options);
  // Release 0.2.0 did not note whether it was following the setting.
  record.suspended |= saved.is_first_version;
  if (record.unproven && (saved.is_first_version || !saved.record)) {
    record.hidden = hidden_by_earlier_release(history, *record.unproven);
  }
  return record;
}

// A rule that may now pick other series than when it was put in force must be confirmed again.
RetentionRecord from_first_version(RetentionRecord record) {
  if (std::ranges::none_of(record.setting.rules, differs_by_bytes, &RetentionRule::pattern)) {
    return record;
  }
  ++record.version;
  record.earlier.push_back(record.setting);
  record.unproven = std::exchange(record.setting, {});
  return record;
}

}  // namespace

Result<RetentionControl::Saved> RetentionControl::load(FileSystem& fs, const std::string& folder) {
  const Result<std::string> bytes = read_replicated_file(fs, path_in(folder));
  if (absl::IsNotFound(bytes.status())) return Saved{};
  WEIR_TRY(bytes.status());
  if (const auto first = kFirstFraming.unwrap(*bytes, path_in(folder)); first.ok()) {
    const std::string later_fields = wire::encode(LaterFields{});
    WEIR_ASSIGN(RetentionRecord record,
                wire::decode<RetentionRecord>(std::string(*first) + later_fields));
    return Saved{from_first_version(std::move(record)), true};
  }
  const Result<std::string_view> body = kFraming.unwrap(*bytes, path_in(folder));
  if (body.ok()) {
    WEIR_ASSIGN(RetentionRecord record, wire::decode<RetentionRecord>(*body));
    return Saved{std::move(record)};
  }
  if (!absl::IsDataLoss(body.status())) return body.status();
  log::warning("{}, and must come from a peer", message_of(body.status()));
  return Saved{.is_damaged = true};
}

Status RetentionControl::remember_in_backup(FileSystem& fs, const std::string& folder,
                                            const std::vector<RetentionSetting>& settings) {
  WEIR_ASSIGN(const Saved saved, load(fs, folder));
  RetentionRecord record = saved.record.value_or(record_of_backup());
  const size_t known = record.earlier.size();
  for (const RetentionSetting& setting : settings) {
    if (setting.rules.empty() || std::ranges::count(record.earlier, setting) > 0) continue;
    record.earlier.push_back(setting);
  }
  return record.earlier.size() == known && !saved.is_damaged ? ok()
                                                             : write_record(fs, folder, record);
}

Status RetentionControl::check(FileSystem& fs, const std::string& folder) {
  WEIR_ASSIGN(const Saved saved, load(fs, folder));
  return saved.is_damaged ? corrupt("{} is damaged", path_in(folder)) : ok();
}

Status RetentionControl::note_restored(FileSystem& fs, const std::string& folder) {
  return write_record(fs, folder, record_of_backup());
}

RetentionControl::RetentionControl(History& history, const Saved& saved, std::string node)
    : history_(history),
      node_(std::move(node)),
      saved_(saved.is_first_version ? std::nullopt : saved.record),
      vote_(setting_of(history.context().options), first_record(history, saved)) {
  if (saved.record) {
    expired_at_start_ = history.snapshots().expired_by(saved.record->setting, false);
    history.snapshots().forget();
  }
  if (saved.is_first_version && saved.record && !saved.record->unproven) {
    hidden_if_followed_ = hidden_by_earlier_release(history, saved.record->setting);
  }
  tell_snapshots();
}

RetentionReport RetentionControl::report() const {
  return {vote_.own(), vote_.in_force(), has_rows(history_), expired()};
}

std::vector<HiddenRows> RetentionControl::expired() const {
  const std::optional<RetentionRecord>& record = vote_.in_force();
  if (!record || record->unproven || record->suspended) return {};
  if (vote_.followed() || record->setting == vote_.own()) {
    return history_.snapshots().expired_by(record->setting, false);
  }
  // It has started with another setting, and has hidden nothing of what it has caught up on since.
  const bool is_same =
      !expired_at_start_.empty() && expired_at_start_[0].setting == record->setting;
  return is_same ? expired_at_start_ : std::vector<HiddenRows>();
}

void RetentionControl::heed(const std::vector<RetentionReport>& heard, size_t replica_count) {
  vote_.count(heard, replica_count, expired());
  if (vote_.is_in_touch()) {
    for (const HiddenRows& rows : std::exchange(hidden_if_followed_, {})) {
      if (vote_.followed() == rows.setting) vote_.note_expired(rows);
    }
  }
  follow();
}

void RetentionControl::hear_plant_at(Duration log_time) {
  const std::optional<RetentionSetting> setting = vote_.followed();
  if (!absl::IsResourceExhausted(history_.context().disk_failure) || !setting ||
      !vote_.is_in_touch()) {
    return;
  }
  const std::optional<Duration> keep = Retention(*setting).longest();
  const size_t era = history_.working_era();
  // After a fork, age may stand still for a while.
  SpanHeader just_before{.last = history_.newest().era().applied().boundary};
  const Duration ahead = log_time - just_before.last.log_time;
  just_before.last.log_time -= 1ns;
  if (!keep || ahead <= 0ns || era != history_.breaks().size() ||
      history_.age_of(era, just_before) == 0ns) {
    return;
  }
  // Only whole files free room without taking any.
  const RetentionSetting sooner{std::max(*keep - ahead, 1ns)};
  for (const HiddenRows& rows : history_.snapshots().expired_by(sooner, false)) {
    vote_.note_expired({*setting, *keep, rows.through});
  }
  follow();
}

Status RetentionControl::confirm(const RetentionSetting& setting) {
  if (!vote_.confirm(setting)) return refused("the settings have just changed; look again");
  follow();
  return ok();
}

std::vector<Alarm> RetentionControl::alarms() const {
  return vote_.alarms(history_.context().options.source, node_, oldest_age(history_));
}

void RetentionControl::follow() {
  const std::optional<RetentionRecord>& in_force = vote_.in_force();
  if (!in_force) return;
  save();
  StoreOptions& options = history_.context().options;
  const bool awaited = !vote_.followed();
  // Readers of a doubted stretch must know the rules that have probably thinned its files.
  const RetentionSetting setting = in_force->unproven.value_or(in_force->setting);
  if (awaited == options.retention_awaited && setting == setting_of(options) && told_ == in_force) {
    return;
  }
  options.retention = setting.keep;
  options.retention_rules = setting.rules;
  options.retention_awaited = awaited;
  tell_snapshots();
  history_.context().changed();
}

std::vector<RetentionSetting> RetentionControl::settings_so_far() const {
  const RetentionRecord record = vote_.in_force().value_or(RetentionRecord{});
  std::vector<RetentionSetting> settings = record.earlier;
  settings.push_back(record.setting);
  return settings;
}

// Before the first record, files may have been thinned by this node's own settings.
void RetentionControl::tell_snapshots() {
  std::vector<RetentionSetting> settings = history_.context().retention_so_far = settings_so_far();
  settings.push_back(vote_.own());
  told_ = vote_.in_force();
  const RetentionRecord record = told_.value_or(RetentionRecord{});
  history_.snapshots().set_retention(
      {.so_far = std::move(settings),
       // This node's own settings must agree, or its record may be that of an old disk.
       .known = told_ && !record.unproven && !record.suspended && record.setting == vote_.own(),
       .unconfirmed = record.unproven ? std::optional(vote_.own()) : std::nullopt,
       .restored = record.restored,
       .hidden = record.hidden});
}

// Expiry does not wait for this, since on a full disk it must come first.
void RetentionControl::save() {
  StoreContext& context = history_.context();
  const std::optional<RetentionRecord>& record = vote_.in_force();
  if (!record || record == saved_ || context.runtime.now() < save_at_) return;
  save_at_ = Duration::max();
  context.runtime.offload(
      context.lanes.files,
      [&fs = context.fs, folder = context.options.folder, record = *record] {
        return write_record(fs, folder, record);
      },
      lifetime_.guard([this, &context, record](const Status& status) {
        if (status.ok()) saved_ = record;
        save_at_ = context.runtime.now() + (status.ok() ? 0s : kSaveAgainAfter);
      }));
}

}  // namespace weir

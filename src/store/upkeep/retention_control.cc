#include "store/upkeep/retention_control.h"

#include "base/damage.h"
#include "base/framing.h"
#include "base/log.h"
#include "base/wire.h"
#include "store/common/retention_pattern.h"
#include "store/lineage/history.h"

namespace weir {

using namespace storage;

namespace {

constexpr Framing<uint16_t> kFirstFraming{"WEIRKEEP", 1};
constexpr Framing<uint16_t> kFraming{"WEIRKEEP", 2};
constexpr Duration kSaveAgainAfter = 5s;

std::string path_in(const std::string& folder) { return folder + "/retention"; }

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

// Nothing in the files can tell the old setting from a typo that is close to it.
std::optional<RetentionRecord> first_record(const History& history,
                                            std::optional<RetentionRecord> saved) {
  const bool is_backups = saved && saved->unproven == RetentionSetting{};
  if (!is_backups && (saved || !has_rows(history))) return saved;
  RetentionRecord assumed = saved.value_or(RetentionRecord{});
  assumed.unproven = setting_of(history.context().options);
  return assumed;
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

Result<std::optional<RetentionRecord>> RetentionControl::load(FileSystem& fs,
                                                              const std::string& folder) {
  const Result<std::string> bytes = read_replicated_file(fs, path_in(folder));
  if (absl::IsNotFound(bytes.status())) return std::nullopt;
  WEIR_TRY(bytes.status());
  if (const auto first = kFirstFraming.unwrap(*bytes, path_in(folder)); first.ok()) {
    WEIR_ASSIGN(RetentionRecord record, wire::decode<RetentionRecord>(*first));
    return from_first_version(std::move(record));
  }
  const Result<std::string_view> body = kFraming.unwrap(*bytes, path_in(folder));
  if (body.ok()) return wire::decode<RetentionRecord>(*body);
  if (!absl::IsDataLoss(body.status())) return body.status();
  log::warning("{}, and must come from a peer", message_of(body.status()));
  return std::nullopt;
}

Status RetentionControl::remember_in_backup(FileSystem& fs, const std::string& folder,
                                            const std::vector<RetentionSetting>& settings) {
  WEIR_ASSIGN(const std::optional<RetentionRecord> saved, load(fs, folder));
  RetentionRecord record = saved.value_or(RetentionRecord{.unproven = RetentionSetting{}});
  const size_t known = record.earlier.size();
  for (const RetentionSetting& setting : settings) {
    if (setting.rules.empty() || std::ranges::count(record.earlier, setting) > 0) continue;
    record.earlier.push_back(setting);
  }
  if (record.earlier.size() == known) return ok();
  return publish_file(fs, path_in(folder), kFraming.wrap(wire::encode(record)));
}

RetentionControl::RetentionControl(History& history, std::optional<RetentionRecord> record,
                                   std::string node)
    : history_(history),
      node_(std::move(node)),
      saved_(std::move(record)),
      vote_(setting_of(history.context().options), first_record(history, saved_)) {
  tell_snapshots();
}

RetentionReport RetentionControl::report() const {
  return {vote_.own(), vote_.in_force(), has_rows(history_)};
}

void RetentionControl::heed(const std::vector<RetentionReport>& heard, size_t replica_count) {
  vote_.count(heard, replica_count);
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
  if (awaited == options.retention_awaited && setting == setting_of(options)) return;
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
  history_.snapshots().set_earlier_retention(std::move(settings));
  const RetentionRecord record = vote_.in_force().value_or(RetentionRecord{});
  // This node's own settings must agree, or its record may be that of an old disk.
  history_.snapshots().set_retention_known(vote_.in_force() && !record.unproven &&
                                           record.setting == vote_.own());
}

// Expiry does not wait for this, since on a full disk it must come first.
void RetentionControl::save() {
  StoreContext& context = history_.context();
  const std::optional<RetentionRecord>& record = vote_.in_force();
  if (!record || record == saved_ || context.runtime.now() < save_at_) return;
  save_at_ = Duration::max();
  context.runtime.offload(
      context.lanes.files,
      [&fs = context.fs, path = path_in(context.options.folder),
       bytes = kFraming.wrap(wire::encode(*record))] { return publish_file(fs, path, bytes); },
      lifetime_.guard([this, &context, record](const Status& status) {
        if (status.ok()) saved_ = record;
        save_at_ = context.runtime.now() + (status.ok() ? 0s : kSaveAgainAfter);
      }));
}

}  // namespace weir

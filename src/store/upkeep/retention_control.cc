#include "store/upkeep/retention_control.h"

#include "base/framing.h"
#include "base/log.h"
#include "base/wire.h"
#include "store/lineage/history.h"
#include "store/write/merge_plan.h"

namespace weir {

using namespace storage;

namespace {

constexpr Framing<uint16_t> kFraming{"WEIRKEEP", 1};
constexpr Duration kSaveAgainAfter = 5s;

std::string path_in(const std::string& folder) { return folder + "/retention"; }

RetentionSetting setting_of(const StoreOptions& options) {
  return {options.retention, options.retention_rules};
}

bool has_rows(const History& history) { return history.context().catalog->size() > 0; }

// Expiry may be late by a 64th of the age, and by a tick or two.
Duration less_slack(Duration age) { return age - age / 32 - 3s; }

// Whether the store's options would have expired or thinned some file a while ago.
bool has_overdue_file(const History& history) {
  const Retention retention(history.context().options);
  for (size_t era = 0; era <= history.working_era(); ++era) {
    const Era& spans = history.ingesters()[era]->era();
    for (const auto& [last, entry] : spans.entries()) {
      if (last > spans.sealed().position()) return false;
      const Duration age = history.age_of(era, entry.stored.header());
      const uint64_t stage_before = retention.stage(less_slack(age));
      if (stage_before == 0) return false;
      const uint64_t thinned = entry.stored.file->name().thinned;
      if (thinned != stage_before && thinned != retention.stage(age)) return true;
    }
  }
  return false;
}

struct OldestSpan {
  Duration age{};
  uint64_t thinned = 0;  // as in its file's name
};

OldestSpan oldest_span(const History& history) {
  for (size_t era = 0; era <= history.working_era(); ++era) {
    const Era::Entries& entries = history.ingesters()[era]->era().entries();
    if (entries.empty()) continue;
    const Stored& stored = entries.begin()->second.stored;
    return {history.age_of(era, stored.header()), stored.file ? stored.file->name().thinned : 0};
  }
  return {};
}

// In a store with no overdue file, each length up to this has evidently been erasing.
Duration longest_with_trace(const History& history) {
  const OldestSpan oldest = oldest_span(history);
  const bool up_to_date = oldest.thinned == Retention(history.context().options).stage(oldest.age);
  const size_t era = history.first_kept_era();
  const Era& spans = history.ingesters()[era]->era();
  const bool has_expired = spans.floor().position() > spans.origin();
  return std::max(has_expired ? history.age_of(era, {.last = spans.floor().boundary}) : 0ns,
                  up_to_date ? oldest.age : less_slack(oldest.age));
}

std::optional<RetentionRecord> infer_record(const History& history) {
  if (!has_rows(history)) return std::nullopt;
  const RetentionSetting own = setting_of(history.context().options);
  if (has_overdue_file(history)) return RetentionRecord{.unproven = own};
  RetentionRecord record{.setting = own};
  const Duration longest = longest_with_trace(history);
  if (own.keep > longest) record.setting.keep = 0ns;
  for (RetentionRule& rule : record.setting.rules) {
    if (rule.keep > longest) rule.keep = 0ns;
  }
  if (record.setting != own) record.unproven = own;
  return record;
}

}  // namespace

Result<std::optional<RetentionRecord>> RetentionControl::load(FileSystem& fs,
                                                              const std::string& folder) {
  const Result<std::string> bytes = read_file(fs, path_in(folder));
  if (absl::IsNotFound(bytes.status())) return std::nullopt;
  WEIR_TRY(bytes.status());
  const Result<std::string_view> body = kFraming.unwrap(*bytes, path_in(folder));
  if (body.ok()) return wire::decode<RetentionRecord>(*body);
  if (!absl::IsDataLoss(body.status())) return body.status();
  log::warning("{}, and must come from a peer", message_of(body.status()));
  return std::nullopt;
}

RetentionControl::RetentionControl(History& history, std::optional<RetentionRecord> record,
                                   std::string node)
    : history_(history),
      node_(std::move(node)),
      saved_(std::move(record)),
      vote_(setting_of(history.context().options), saved_ ? saved_ : infer_record(history)) {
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
  return vote_.alarms(history_.context().options.source, node_, oldest_span(history_).age);
}

void RetentionControl::follow() {
  const std::optional<RetentionRecord>& in_force = vote_.in_force();
  if (!in_force) return;
  save();
  StoreOptions& options = history_.context().options;
  const bool awaited = !vote_.followed();
  if (awaited == options.retention_awaited && in_force->setting == setting_of(options)) return;
  options.retention = in_force->setting.keep;
  options.retention_rules = in_force->setting.rules;
  options.retention_awaited = awaited;
  tell_snapshots();
  history_.context().changed();
}

// Before the first record, files may have been thinned by this node's own settings.
void RetentionControl::tell_snapshots() {
  const RetentionRecord record = vote_.in_force().value_or(RetentionRecord{});
  std::vector<RetentionSetting> settings = record.earlier;
  settings.insert(settings.end(), {record.setting, vote_.own()});
  history_.snapshots().set_earlier_retention(std::move(settings));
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

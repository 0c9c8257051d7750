#include "store/upkeep/retention_file.h"

#include "base/log.h"
#include "base/record_file.h"
#include "base/series_pattern.h"
#include "store/disk/spare_files.h"

namespace weir::retention_file {
namespace {

constexpr Framing<uint16_t> kFirstFraming{"WEIRKEEP", 1};
constexpr Framing<uint16_t> kFraming{"WEIRKEEP", 3};

std::string path_in(const std::string& folder) { return folder + "/" + kName; }

RetentionRecord record_of_backup() { return {.unproven = RetentionSetting{}, .restored = true}; }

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

Result<Loaded> load(FileSystem& fs, const std::string& folder) {
  const Result<std::string> bytes = storage::read_with_spares(fs, path_in(folder));
  if (absl::IsNotFound(bytes.status())) return Loaded{};
  WEIR_TRY(bytes.status());
  if (const auto first = kFirstFraming.unwrap(*bytes, path_in(folder)); first.ok()) {
    // It ended before `restored`.
    WEIR_ASSIGN(RetentionRecord record, (wire::decode_first<RetentionRecord, 4>(*first)));
    return Loaded{.record = from_first_version(std::move(record)), .is_first_version = true};
  }
  Result<RetentionRecord> record =
      unwrap_record<RetentionRecord>(kFraming, *bytes, path_in(folder));
  if (record.ok()) return Loaded{.record = *std::move(record)};
  if (!absl::IsDataLoss(record.status())) return record.status();
  log::warning("{}, and must come from a peer", message_of(record.status()));
  return Loaded{.is_damaged = true};
}

Status check(FileSystem& fs, const std::string& folder) {
  WEIR_ASSIGN(const Loaded loaded, load(fs, folder));
  return loaded.is_damaged ? corrupt("{} is damaged", path_in(folder)) : ok();
}

Status save(FileSystem& fs, const std::string& folder, const RetentionRecord& record) {
  return publish_file(fs, path_in(folder), wrap_record(kFraming, record));
}

Status remember_in_backup(FileSystem& fs, const std::string& folder,
                          const std::vector<RetentionSetting>& settings, Position expired_through) {
  WEIR_ASSIGN(const Loaded loaded, load(fs, folder));
  RetentionRecord record = loaded.record.value_or(record_of_backup());
  record.revived_through = std::max(record.revived_through, expired_through);
  for (const RetentionSetting& setting : settings) {
    if (setting.rules.empty() || std::ranges::count(record.earlier, setting) > 0) continue;
    record.earlier.push_back(setting);
  }
  return record == loaded.record.value_or(record_of_backup()) && !loaded.is_damaged
             ? ok()
             : save(fs, folder, record);
}

Status note_restored(FileSystem& fs, const std::string& folder) {
  RetentionRecord record = record_of_backup();
  record.revived_through = Position{UINT64_MAX};
  return save(fs, folder, record);
}

}  // namespace weir::retention_file
